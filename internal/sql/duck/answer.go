package duck

// This file holds an answer as Export wrote it, so that its values are not copied until they are sent.

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	c "github.com/duckdb/duckdb-go-bindings"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// Rows is a queue of rows whose values are texts, or integers of up to 64 bits. The zero value is empty.
// A copy shares its memory, so use only one of them.
type Rows struct {
	chunks     []chunk
	len, bytes int
}

type chunk struct {
	size, taken int
	columns     []column
	growing     bool // by [Rows.Add]
}

// column is one vector of a chunk.
type column struct {
	width    int // of an integer, or 0 for text
	signed   bool
	validity []byte
	values   []byte
	taken    int // bytes of texts
}

// mostRowBytes bounds [Rows.Bytes].
const mostRowBytes = 256 << 20

// ErrTooLarge is for rows that are too many to hold.
var ErrTooLarge = fmt.Errorf("the answer is over the limit of %d MiB", mostRowBytes>>20)

func (r *Rows) checkSize() error {
	if r.bytes > mostRowBytes {
		return ErrTooLarge
	}
	return nil
}

// valueOverhead is what a value's length takes in PostgreSQL's protocol. It counts here, where a NULL takes only a bit.
const valueOverhead = 4

// Len counts the rows that have not been taken.
func (r *Rows) Len() int { return r.len }

// Bytes is about the most memory that the rows have needed.
func (r *Rows) Bytes() int { return r.bytes }

// These bound a chunk that Add makes, and so the cost of regrowing it.
const chunkRows, chunkBytes = 2048, 1 << 20

// Add copies a row of texts, in which nil is NULL. None may have been taken. Its error is [ErrTooLarge].
func (r *Rows) Add(row ...[]byte) error {
	if len(r.chunks) == 0 || !r.chunks[len(r.chunks)-1].growing {
		r.chunks = append(r.chunks, r.nextChunk(len(row)))
	}
	last := &r.chunks[len(r.chunks)-1]
	last.growing = last.size+1 < chunkRows
	for i, value := range row {
		col := &last.columns[i]
		if last.size%8 == 0 {
			col.validity = append(col.validity, 0)
		}
		if value != nil {
			col.validity[last.size/8] |= 1 << (last.size % 8)
			col.values = append(binary.AppendUvarint(col.values, uint64(len(value))), value...)
		}
		last.growing = last.growing && len(col.values) < chunkBytes
		r.bytes += valueOverhead + len(value)
	}
	last.size++
	r.len++
	return r.checkSize()
}

// nextChunk has a little more room than the last one used.
func (r *Rows) nextChunk(columns int) chunk {
	next := chunk{columns: make([]column, columns)}
	for i := 0; i < columns && len(r.chunks) > 0; i++ {
		next.columns[i].values = make([]byte, 0, min(len(r.chunks[len(r.chunks)-1].columns[i].values), chunkBytes)*17/16)
	}
	return next
}

// ExportTexts returns rows that [Rows.Add] made, and none of which has been taken, as Export would write them.
func (r *Rows) ExportTexts() []byte {
	b := make([]byte, 0, r.bytes)
	for _, chunk := range r.chunks {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(chunk.size)), uint64(len(chunk.columns)))
		for _, col := range chunk.columns {
			const width, hasNulls = 0, 1
			b = append(binary.AppendUvarint(b, uint64(c.TypeVarchar)), width, hasNulls)
			b = append(append(b, col.validity...), col.values...)
		}
	}
	return b
}

// signs lists the integer types, and says which are signed.
var signs = map[c.Type]bool{
	c.TypeTinyInt: true, c.TypeSmallInt: true, c.TypeInteger: true, c.TypeBigInt: true,
	c.TypeUTinyInt: false, c.TypeUSmallInt: false, c.TypeUInteger: false, c.TypeUBigInt: false,
}

// Adopt adds what Export wrote of so many columns, and keeps those bytes. Its error is [ErrRows] or [ErrTooLarge].
func (r *Rows) Adopt(exported []byte, columns int) error {
	for in := varint.NewCursor(exported); in.Len() > 0; {
		size := in.Uint()
		if size > uint64(c.VectorSize()) || in.Uint() != uint64(columns) {
			return ErrRows
		}
		next := chunk{size: int(size), columns: make([]column, columns)}
		for i := range next.columns {
			next.columns[i] = readColumn(&in, next.size)
		}
		if in.Err() != nil {
			return ErrRows
		}
		r.chunks = append(r.chunks, next)
		r.len += next.size
		r.bytes += next.size * columns * valueOverhead
	}
	r.bytes += len(exported)
	return r.checkSize()
}

func readColumn(in *varint.Cursor, size int) column {
	id := c.Type(in.Uint())
	signed, isInteger := signs[id]
	col := column{width: widths[id], signed: signed}
	if !isInteger && id != c.TypeVarchar || in.Uint() != uint64(col.width) {
		in.Fail(ErrRows)
	}
	if hasNulls := in.Uint() != 0; hasNulls {
		col.validity = in.Take((size + 7) / 8)
	}
	if isInteger {
		col.values = in.Take(size * col.width)
		return col
	}
	rest := in.Rest()
	for at := range size {
		if col.isValid(at) {
			in.Bytes()
		}
	}
	col.values = rest[:len(rest)-in.Len()]
	return col
}

func (col *column) isValid(at int) bool {
	return col.validity == nil || col.validity[at>>3]&(1<<(at&7)) != 0
}

// Cut removes at least the first n rows, or all, and returns them. They may be read while the rest are.
func (r *Rows) Cut(n int) (first Rows) {
	chunks := 0
	for ; first.len < min(n, r.len); chunks++ {
		first.len += r.chunks[chunks].size - r.chunks[chunks].taken
	}
	first.chunks, r.chunks = r.chunks[:chunks:chunks], r.chunks[chunks:]
	r.len -= first.len
	return first
}

// All is [Rows.Take] of every row, but removes none.
func (r *Rows) All() iter.Seq[[][]byte] {
	twin := r.Clone()
	return twin.Take(twin.len)
}

// Clone returns the same rows with a place of their own. It copies no value.
func (r *Rows) Clone() Rows {
	twin := *r
	twin.chunks = slices.Clone(r.chunks)
	for i := range twin.chunks {
		twin.chunks[i].columns = slices.Clone(twin.chunks[i].columns)
	}
	return twin
}

// Take removes the first n rows, and yields each as texts with nil for NULL. They last until the next.
func (r *Rows) Take(n int) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		var row [][]byte
		var digits [][20]byte
		for n = min(n, r.len); n > 0; n-- {
			for r.chunks[0].taken == r.chunks[0].size {
				r.chunks[0] = chunk{}
				r.chunks = r.chunks[1:]
			}
			first := &r.chunks[0]
			if row == nil {
				row, digits = make([][]byte, len(first.columns)), make([][20]byte, len(first.columns))
			}
			for i := range row {
				row[i] = first.columns[i].take(first.taken, digits[i][:0])
			}
			first.taken++
			r.len--
			if !yield(row) {
				return
			}
		}
	}
}

// take returns the next value, which is that of row at.
func (col *column) take(at int, room []byte) []byte {
	switch {
	case !col.isValid(at):
		return nil
	case col.width > 0:
		return col.appendInteger(room, at)
	}
	return col.takeText()
}

func (col *column) takeText() []byte {
	length, n := binary.Uvarint(col.values[col.taken:])
	start := col.taken + n
	col.taken = start + int(length)
	return col.values[start:col.taken:col.taken]
}

// appendInteger relies on each row's having its place, even if it is NULL.
func (col *column) appendInteger(text []byte, at int) []byte {
	var bits uint64
	switch value := col.values[at*col.width:]; col.width {
	case 1:
		bits = uint64(value[0])
	case 2:
		bits = uint64(binary.LittleEndian.Uint16(value))
	case 4:
		bits = uint64(binary.LittleEndian.Uint32(value))
	default:
		bits = binary.LittleEndian.Uint64(value)
	}
	if spare := 64 - 8*col.width; col.signed {
		return AppendInt(text, int64(bits<<spare)>>spare)
	}
	return appendUint(text, bits)
}
