package placement

import (
	"slices"
	"unsafe"

	"github.com/tidemark/tidemark/bounds"
)

// A leaf keeps its rows' bounds behind its replicas, so a leaf with none has not even a field for them:
//
//	replicas: slots | padding | bounds.Block
//
// A leaf with bounds is never spliced, but packed afresh. See journal/avoiding-work.md.

// slotBytes is the length of the leaf's replicas, without what follows them.
func (l *leaf) slotBytes() int { return int(l.n) * l.replicaBytes() }

func (l *leaf) hasBounds() bool { return len(l.replicas) > l.slotBytes()+padding }

func (l *leaf) bounds() bounds.Block {
	block := l.replicas[l.slotBytes()+padding:]
	return bounds.Block(unsafe.String(unsafe.SliceData(block), len(block))) //nolint:gosec // A leaf never changes.
}

// attachBounds ends the building of a leaf that has its replicas.
func (l *leaf) attachBounds(block []byte) {
	if len(block) > 0 {
		l.replicas = slices.Concat(l.replicas, block)
	}
}

func (e *editor) packBounds(l *leaf, rows []row) {
	for i := range rows {
		if rows[i].bounds != "" {
			e.records = appendBlock(e.records[:0], len(rows), func(i int) bounds.Set { return rows[i].bounds })
			l.attachBounds(e.records)
			return
		}
	}
}

func appendBlock(dst []byte, rows int, at func(int) bounds.Set) []byte {
	sets := make([]bounds.Set, rows)
	for i := range sets {
		sets[i] = at(i)
	}
	return bounds.AppendBlock(dst, sets)
}

// soundBounds reports whether the leaf's block is the one that its rows give. No row's hash covers its hull.
func (l *leaf) soundBounds() bool {
	return !l.hasBounds() || bounds.Block(appendBlock(nil, int(l.n), l.bounds().At)) == l.bounds()
}

// Bounds returns those of the segment behind IDs[i], and decodes no name.
func (b *Batch) Bounds(i int) bounds.Set {
	l, row, _ := b.locate(i)
	return l.bounds().At(row)
}

// RuledOut counts the segments that the scan has so far left out for its [Filter.Where] alone.
func (b *Batch) RuledOut() int { return b.ruledOut }

// sift takes those of a leaf's rows that the scan's conditions do not rule out.
func (s *scan) sift(l *leaf, p int32, lo, hi int) {
	s.ruledOut += hi - lo
	l.bounds().Sift(s.where, lo, hi, func(lo, hi int) {
		s.ruledOut -= hi - lo
		s.keep(l, p, lo, hi)
	})
}

// hasBounds reports whether a checkpoint of t needs [formatBounds].
func (t *Table) hasBounds() bool {
	return !t.root.eachLeaf(func(l *leaf) bool { return !l.hasBounds() })
}

// hasBounds reports whether td needs [formatBounds].
func (td *TableDelta) hasBounds() bool {
	for s := range td.eachPut {
		if s.Bounds != "" {
			return true
		}
	}
	return false
}

// appendBounds appends what [formatBounds] adds to a table's delta.
func (td *TableDelta) appendBounds(b []byte) []byte {
	for s := range td.eachPut {
		b = appendString(b, string(s.Bounds))
	}
	return b
}

func (d *decoder) allBounds(td *TableDelta) {
	for i := range td.Put {
		d.bounds(&td.Put[i])
	}
}

func (d *decoder) bounds(s *Segment) { s.Bounds = bounds.Set(d.Text()) }

// ToMeasure returns the columns that a table with these settings wants bounds of, unless the segment has those or is growing.
//
// Internal use only.
func (s *Segment) ToMeasure(settings Attrs) string {
	if columns := settings[bounds.Setting]; !s.Growing && s.Bounds.Columns() != columns {
		return columns
	}
	return ""
}
