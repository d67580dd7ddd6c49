package placement

import "slices"

// A growing segment's row holds the complement of its Rows, which is negative. So
// the flag takes no column, and the digests and both encodings cover it as they are.
// Its range is all time, so scans need not know of it. See journal/growing-segments.md.

func (s *Segment) packedRows() int64 {
	if s.Growing {
		return ^s.Rows
	}
	return s.Rows
}

func unpackRows(packed int64) (rows int64, growing bool) {
	if packed < 0 {
		return ^packed, true
	}
	return packed, false
}

// growing counts r if it is a growing segment's. An index's row, whose rows is a
// partition, has no name.
func (r *row) growing() int {
	if r != nil && r.rows < 0 && len(r.name) > 0 {
		return 1
	}
	return 0
}

// HasGrowing reports whether any segment of the table is growing, in constant time.
func (t *Table) HasGrowing() bool { return t != nil && t.growing > 0 }

// AllGrowing reports whether the table has no segment that is not growing.
func (t *Table) AllGrowing() bool { return t == nil || t.growing == t.count }

// IsGrowing reports whether id is a growing segment of the table. The first call on a version finds them all.
func (t *Table) IsGrowing(id SegmentID) bool {
	if !t.HasGrowing() {
		return false
	}
	ids := t.growingIDs.Load()
	if ids == nil {
		ids = new([]SegmentID)
		t.Scan(Filter{Start: NoEnd - 1, End: NoEnd}, new(Batch), func(b *Batch) bool {
			for i, id := range b.IDs {
				if b.Growing(i) {
					*ids = append(*ids, id)
				}
			}
			return true
		})
		slices.Sort(*ids)
		t.growingIDs.Store(ids)
	}
	_, found := slices.BinarySearch(*ids, id)
	return found
}

// Growing reports whether the segment behind IDs[i] is growing, as cheaply as [Batch.Size].
func (b *Batch) Growing(i int) bool {
	l, row, _ := b.locate(i)
	return int64(l.value(colRows, row)) < 0
}
