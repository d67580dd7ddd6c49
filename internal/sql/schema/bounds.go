package schema

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/sql/duck"
)

// IsNumber reports whether a type is an integer, a decimal or a float.
func IsNumber(kind string) bool {
	isDecimal := strings.HasPrefix(kind, "DECIMAL(") && strings.HasSuffix(kind, ")")
	return isDecimal || IsInteger(kind) || slices.Contains([]string{"HUGEINT", "UHUGEINT", "FLOAT", "DOUBLE"}, kind)
}

// HasBounds reports whether segments can be skipped by a column of a type.
func HasBounds(kind string) bool { return IsNumber(kind) || IsTemporal(kind) || kind == "VARCHAR" }

// ParseNumber reads a number as DuckDB writes it. DuckDB puts NaN above all others, so it is kept as the highest.
func ParseNumber(text string) (float64, error) {
	if strings.HasSuffix(text, "nan") {
		return math.Inf(1), nil
	}
	return strconv.ParseFloat(text, 64)
}

// Bounds reads the range of a file's column. That of a time is in the milliseconds of [Table.Millis].
// from and conn are as for [File.Measure].
func (f File) Bounds(ctx context.Context, conn *duck.Conn, from, column string) (bounds.Range, error) {
	value, kind := f.Value(column)
	_, inPath := f.Constant(column)
	written := func(end string) string { return end }
	switch {
	case kind == "" && !inPath: // A folder's null may be the text "null".
		return bounds.Nulls(), nil
	case !HasBounds(kind):
		return bounds.Range{}, nil
	case kind == "VARCHAR":
		written = func(end string) string { return fmt.Sprintf("left(hex(%s), %d)", end, 2*bounds.TextBytes) }
	case kind == "FLOAT":
		written = func(end string) string { return end + "::DOUBLE" }
	case IsTemporal(kind):
		written = (&Table{Columns: []duck.Column{{Name: column, Type: kind}}, Time: column}).Millis
	}
	found, err := conn.Row(ctx, fmt.Sprintf("SELECT (%s)::VARCHAR, (%s)::VARCHAR, (low IS NULL)::VARCHAR FROM (SELECT min(%s), max(%[3]s) %s) ends(low, high)",
		written("low"), written("high"), value, from))
	switch {
	case err != nil:
		return bounds.Range{}, err
	case found[2] == "true":
		return bounds.Nulls(), nil
	case kind == "VARCHAR":
		least, badLeast := hex.DecodeString(found[0])
		most, badMost := hex.DecodeString(found[1])
		return bounds.Texts(string(least), string(most)), errors.Join(badLeast, badMost)
	}
	least, badLeast := ParseNumber(found[0])
	most, badMost := ParseNumber(found[1])
	return bounds.Numbers(least, most), errors.Join(badLeast, badMost)
}
