package stream

// Rows go to Parquet without DuckDB, which took over fifteen times as long to read them again as text. See journal/kafka.md.

import (
	"bufio"
	"errors"
	"io"
	"math"
	"os"
	"slices"

	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/file"
	pq "github.com/apache/arrow-go/v18/parquet/schema"
)

// Row has a value for each of a header's columns.
type Row []value

// NewRow returns one to parse into, again and again.
func (h Header) NewRow() Row { return make(Row, len(h.Columns)) }

// Has is false for a NULL.
func (r Row) Has(column int) bool { return r[column].set }

// Set gives a value to a column of integers, or of times in their own unit.
func (r Row) Set(column int, n int64) { r[column] = number(n) }

// Rows are some of one header's, by column. They may share memory with their lines. The zero value has none.
type Rows struct {
	columns []column
	len     int
}

// column has a level for each row, which is 0 for a NULL, and one of the others for each value.
type column struct {
	levels []int16
	bits   []int64
	bytes  []parquet.ByteArray
}

// Len counts them.
func (r *Rows) Len() int { return r.len }

// Add copies a row. Expected is about how many there will be.
func (h Header) Add(r *Rows, row Row, expected int) {
	if r.columns == nil {
		r.columns = make([]column, len(row))
	}
	r.len++
	for i, v := range row {
		c := &r.columns[i]
		switch {
		case !v.set:
			c.levels = add(c.levels, 0, expected)
			continue
		case h.kinds[i].physical == parquet.Types.ByteArray || h.kinds[i].physical == parquet.Types.FixedLenByteArray:
			c.bytes = add(c.bytes, v.bytes, expected)
		default:
			c.bits = add(c.bits, v.bits, expected)
		}
		c.levels = add(c.levels, 1, expected)
	}
}

// mostReserved keeps a wide table's rare columns small.
const mostReserved = 16 << 10

func add[T any](list []T, entry T, expected int) []T {
	if list == nil {
		list = make([]T, 0, min(expected, mostReserved))
	}
	return append(list, entry)
}

// Save writes rows to a new Parquet file that is quick to write. It has no statistics, so none can leave out a NaN.
func (h Header) Save(path string, all ...Rows) error {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(out, 64<<10) // It keeps its first error.
	if err := errors.Join(h.write(buffered, all), buffered.Flush(), out.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func (h Header) write(out io.Writer, all []Rows) (err error) {
	fields := make(pq.FieldList, len(h.Columns))
	for i, k := range h.kinds {
		if fields[i], err = pq.NewPrimitiveNodeLogical(h.Columns[i].Name, parquet.Repetitions.Optional, k.logical, k.physical, wideBytes, -1); err != nil {
			return err
		}
	}
	root, err := pq.NewGroupNode("rows", parquet.Repetitions.Required, fields, -1)
	if err != nil {
		return err
	}
	properties := parquet.NewWriterProperties(parquet.WithDictionaryDefault(false), parquet.WithStats(false))
	w, err := file.NewParquetWriterWithError(out, root, file.WithWriterProps(properties))
	if err != nil {
		return err
	}
	if slices.ContainsFunc(all, func(r Rows) bool { return r.len > 0 }) {
		err = writeGroup(w, all)
	}
	return errors.Join(err, w.Close())
}

func writeGroup(w *file.Writer, all []Rows) error {
	group, err := w.AppendRowGroupChecked()
	if err != nil {
		return err
	}
	for i := range w.NumColumns() {
		chunk, err := group.NextColumn()
		for _, rows := range all {
			if err == nil && rows.len > 0 {
				_, err = rows.columns[i].writeTo(chunk)
			}
		}
		if err != nil {
			return err
		}
	}
	return group.Close()
}

//nolint:gosec // Each reader has checked its type's range.
func (c *column) writeTo(chunk file.ColumnChunkWriter) (int64, error) {
	switch w := chunk.(type) {
	case *file.Int64ColumnChunkWriter:
		return w.WriteBatch(c.bits, c.levels, nil)
	case *file.Int32ColumnChunkWriter:
		return w.WriteBatch(mapped(c.bits, func(n int64) int32 { return int32(n) }), c.levels, nil)
	case *file.Float64ColumnChunkWriter:
		return w.WriteBatch(mapped(c.bits, func(n int64) float64 { return math.Float64frombits(uint64(n)) }), c.levels, nil)
	case *file.BooleanColumnChunkWriter:
		return w.WriteBatch(mapped(c.bits, func(n int64) bool { return n != 0 }), c.levels, nil)
	case *file.FixedLenByteArrayColumnChunkWriter:
		return w.WriteBatch(mapped(c.bytes, func(b parquet.ByteArray) parquet.FixedLenByteArray { return []byte(b) }), c.levels, nil)
	}
	return chunk.(*file.ByteArrayColumnChunkWriter).WriteBatch(c.bytes, c.levels, nil)
}

func mapped[From, To any](list []From, convert func(From) To) []To {
	converted := make([]To, len(list))
	for i, entry := range list {
		converted[i] = convert(entry)
	}
	return converted
}
