package placement

import (
	"encoding/binary"
	"math"
)

// Size returns the Rows and Bytes of the segment behind IDs[i]. It decodes no
// name and allocates nothing, so it suits a pass over a whole table.
func (b *Batch) Size(i int) (rows, bytes int64) {
	l, row, _ := b.locate(i)
	rows, _ = unpackRows(int64(l.value(colRows, row)))
	return rows, int64(l.column(colBytes).at(row))
}

// Span returns the Start and End of the segment behind IDs[i], as cheaply as [Batch.Size].
func (b *Batch) Span(i int) (start, end int64) {
	l, row, _ := b.locate(i)
	start = int64(l.value(colStart, row))
	return start, endOf(start, l.value(colLength, row))
}

// hasSizes reports whether a checkpoint of t needs [formatSizes].
func (t *Table) hasSizes() bool {
	return t.HasGrowing() || !t.root.eachLeaf(func(l *leaf) bool { return l.offset.width(colBytes) == 0 })
}

// hasSizes reports whether td needs [formatSizes].
func (td *TableDelta) hasSizes() bool {
	for s := range td.eachPut {
		if s.Bytes != 0 || s.Growing {
			return true
		}
	}
	return false
}

// appendSizes appends what [formatSizes] adds to a table's delta.
func (td *TableDelta) appendSizes(b []byte) []byte {
	for s := range td.eachPut {
		b = appendSize(b, s)
	}
	return b
}

func appendSize(b []byte, s *Segment) []byte { return binary.AppendUvarint(b, uint64(s.Bytes)) }

func (d *decoder) sizes(td *TableDelta) {
	for i := range td.Put {
		d.size(&td.Put[i])
	}
}

func (d *decoder) size(s *Segment) { s.Bytes = int64(d.uint(math.MaxInt64)) }
