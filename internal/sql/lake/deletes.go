package lake

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/iceberg-go/table/dv"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// Delete takes rows out of a data file. Like [File], it is hashed.
type Delete struct {
	Kind deleteKind
	Path string `json:",omitempty"`
	URI  string `json:"-"`
	// Bytes is the size of its file, or of a vector in that.
	Offset, Bytes int64 `json:",omitempty"`
	// Rows counts those of a vector, and Inline is one that has no file.
	Rows   int64  `json:",omitempty"`
	Inline []byte `json:",omitempty"`
	// Equal has the ids of the columns by which it finds rows.
	Equal []int `json:",omitempty"`

	origin origin
}

type deleteKind string

const (
	byPosition deleteKind = "position"
	byValue    deleteKind = "value"
	byVector   deleteKind = "vector"
)

var positionColumns = &Columns{ByID: true, Fields: []Field{
	{ID: deletedPathID, Name: "file_path", Stored: []string{"file_path"}, Type: "VARCHAR"},
	{ID: deletedPositionID, Name: "pos", Stored: []string{"pos"}, Type: "BIGINT"},
}}

// withIDs returns some of the columns.
func (c *Columns) withIDs(ids []int) (*Columns, error) {
	some := &Columns{ByID: true}
	for _, id := range ids {
		i := slices.IndexFunc(c.Fields, func(f Field) bool { return f.ID == id && f.Nested == "" })
		if i < 0 {
			return nil, unsupported("equality deletes by a field that is nested or dropped (id %d)", id)
		}
		some.Fields = append(some.Fields, c.Fields[i])
	}
	return some, nil
}

// survival returns the conditions under which no delete takes a row. values has the SQL for each of its columns.
func (f *File) survival(ctx context.Context, s *Scratch, values map[int]string) (conditions []string, _ error) {
	// There is one subquery for each set of columns, however many files there are.
	deleted, keys := map[string][]string{}, []string(nil)
	for _, d := range f.Deletes {
		key, rows, err := f.deletedBy(ctx, s, d, values)
		if err != nil {
			return nil, err
		}
		if deleted[key] == nil {
			keys = append(keys, key)
		}
		deleted[key] = append(deleted[key], rows)
	}
	for _, key := range keys {
		conditions = append(conditions, fmt.Sprintf("NOT EXISTS (FROM (%s) deleted WHERE %s)", unionOf(deleted[key]), key))
	}
	return conditions, nil
}

// unionOf is balanced, since DuckDB bounds a statement's depth.
func unionOf(selects []string) string {
	if len(selects) == 1 {
		return selects[0]
	}
	return "(" + unionOf(selects[:len(selects)/2]) + ") UNION ALL (" + unionOf(selects[len(selects)/2:]) + ")"
}

// deletedBy returns a SELECT, and the condition under which one of its rows takes a data file's.
func (f *File) deletedBy(ctx context.Context, s *Scratch, d Delete, values map[int]string) (match, rows string, err error) {
	const samePosition = "deleted.pos = data.position"
	if d.Kind == byVector {
		path, err := f.savePositions(ctx, s, d)
		return samePosition, "FROM read_csv(" + duck.Text(path) + ", columns = {pos: 'BIGINT'}, header = true, auto_detect = false, hive_partitioning = false)", err
	}
	columns := positionColumns
	if d.Kind == byValue {
		if columns, err = f.Columns.withIDs(d.Equal); err != nil {
			return "", "", err
		}
	}
	fetched, err := s.fetch(ctx, d.URI, d.Bytes)
	if err != nil {
		return "", "", err
	}
	stored, err := openStored(fetched.Path, "stored", columns)
	if err != nil {
		return "", "", fmt.Errorf("%q: %w", d.URI, err)
	}
	var own, same []string
	for i, column := range columns.Fields {
		value, found, err := stored.column(column)
		if err != nil || !found {
			return "", "", errors.Join(fmt.Errorf("%q lacks a readable column %q", d.URI, column.Name), err)
		}
		own = append(own, value)
		same = append(same, fmt.Sprintf("deleted.key%d IS NOT DISTINCT FROM %s", i, values[column.ID]))
	}
	if d.Kind == byPosition {
		return samePosition, fmt.Sprintf("SELECT %s AS pos %s WHERE %s = %s", own[1], stored.from, own[0], duck.Text(f.Path)), nil
	}
	for i := range own {
		own[i] += fmt.Sprint(" AS key", i)
	}
	return strings.Join(same, " AND "), "SELECT " + strings.Join(own, ", ") + " " + stored.from, nil
}

// savePositions writes a vector as CSV.
func (f *File) savePositions(ctx context.Context, s *Scratch, d Delete) (path string, _ error) {
	vector, err := d.vector(ctx)
	if err != nil {
		return "", fmt.Errorf("its deletion vector %q: %w", d.URI, err)
	}
	if vector.Cardinality() != d.Rows || f.Rows >= 0 && d.Rows > f.Rows {
		return "", fmt.Errorf("its deletion vector %q has %d rows, where the log states %d of %d", d.URI, vector.Cardinality(), d.Rows, f.Rows)
	}
	text := []byte("pos\n")
	for position := range vector.Positions() {
		text = append(strconv.AppendUint(text, position, 10), '\n')
	}
	path = s.newPath()
	return path, os.WriteFile(path, text, 0o600)
}

func (d Delete) vector(ctx context.Context) (_ *dv.RoaringPositionBitmap, err error) {
	defer survive(&err)
	if d.URI == "" {
		bitmap, isPortable := strings.CutPrefix(string(d.Inline), string(binary.LittleEndian.AppendUint32(nil, dv.DVMagicNumber)))
		if !isPortable {
			return nil, unsupported("a deletion vector that is not a portable bitmap")
		}
		return dv.DeserializeRoaringPositionBitmap([]byte(bitmap))
	}
	opened, err := source.Open(ctx, d.URI)
	if err != nil {
		return nil, err
	}
	defer opened.Bytes.Close()
	if d.Offset < 0 || d.Bytes < 0 || d.Bytes > min(opened.Size-d.Offset, mostLogBytes) {
		return nil, errors.New("it is not within its file")
	}
	framed := make([]byte, d.Bytes)
	if _, err := io.ReadFull(io.NewSectionReader(opened.Bytes, d.Offset, d.Bytes), framed); err != nil {
		return nil, err
	}
	return dv.DeserializeDV(framed, -1)
}
