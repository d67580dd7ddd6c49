package kafka

// A table's columns may not fit in a uri, and its settings change. So each set of them is a file beside the sealed ones.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/sql/stream"
)

// TimeColumn has each record's time by Kafka.
const TimeColumn = "_kafka_time"

// OwnColumns begin every topic's table.
var OwnColumns = []duck.Column{{Name: "_kafka_partition", Type: "INTEGER"}, {Name: "_kafka_offset", Type: "BIGINT"}, {Name: TimeColumn, Type: schema.Instant}}

// MostColumns bounds what a producer that puts data in its fields' names can do to a table.
const MostColumns = 500

// IsFull reports whether a table can gain no column, for their number or for the length of their names.
func IsFull(columns []duck.Column) bool { return len(columns) >= MostColumns || schema.IsFull(columns) }

// HeaderOf refuses columns that no topic's table can have.
func HeaderOf(columns []duck.Column) (stream.Header, error) {
	return parseHeader(stream.Header{Columns: columns}.Line())
}

func parseHeader(line []byte) (stream.Header, error) {
	h, err := stream.ParseHeader(line)
	if err == nil && !slices.Equal(h.Columns[:min(len(h.Columns), len(OwnColumns))], OwnColumns) {
		err = fmt.Errorf("the columns of a topic's table must begin with %v", OwnColumns)
	}
	return h.WithAnyText(), err
}

// ColumnsFolder has those files.
const ColumnsFolder = "_columns"

// ColumnsName is that of the file for a header.
func ColumnsName(h stream.Header) string {
	sum := sha256.Sum256(h.Line())
	return fmt.Sprintf("%s/%x.json", ColumnsFolder, sum[:16])
}

// SaveColumns writes the file that a rule names.
func (r Rule) SaveColumns(ctx context.Context, h stream.Header) error {
	line := h.Line()
	return source.Save(ctx, r.Columns, bytes.NewReader(line), int64(len(line)))
}

// ReadColumns reads that file. It quotes none of a file that is something else.
func (r Rule) ReadColumns(ctx context.Context) (stream.Header, error) {
	file, err := source.Open(ctx, r.Columns)
	if err != nil {
		return stream.Header{}, fmt.Errorf("cannot read its columns, %q: %w", r.Columns, err)
	}
	defer file.Bytes.Close()
	line, err := io.ReadAll(io.LimitReader(file.Bytes, 1<<20))
	h, bad := parseHeader(line)
	if err != nil || bad != nil || !strings.HasSuffix(r.Columns, ColumnsName(h)) {
		return stream.Header{}, errors.Join(fmt.Errorf("%q does not have the columns that its name stands for", r.Columns), err)
	}
	return h.WithOrigins(r.Origins), nil
}
