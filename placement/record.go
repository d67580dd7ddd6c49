package placement

import "slices"

// AppendRecord is [Delta.AppendBinary] for a delta that need not be sealed,
// being a record of servers and segments and not a change. [DecodeDelta] reads
// it, but it has no digests, so no snapshot will apply it.
//
// Internal use only.
func (d *Delta) AppendRecord(b []byte) ([]byte, error) {
	record := *d
	record.sealed = true
	room := 0
	for i := range d.Tables {
		room += d.Tables[i].recordedSize()
	}
	return record.AppendBinary(slices.Grow(b, room))
}

// RecordAll makes td's record put every segment of t, in place of Put.
// They are encoded straight from t, since a list of them is ten times as large as the table.
//
// Internal use only.
func (td *TableDelta) RecordAll(t *Table) { td.recorded = t }

// eachPut yields the segments that td's encoding puts. Each is valid only until the next.
func (td *TableDelta) eachPut(yield func(*Segment) bool) {
	if td.recorded != nil {
		var s Segment
		for s = range td.recorded.All() {
			if !yield(&s) {
				return
			}
		}
		return
	}
	for i := range td.Put {
		if !yield(&td.Put[i]) {
			return
		}
	}
}

func (td *TableDelta) putCount() int {
	if td.recorded != nil {
		return td.recorded.Len()
	}
	return len(td.Put)
}

// recordedSize is a little more than a recorded table's encoding takes.
// A buffer that grew by itself would leave four times as much garbage.
func (td *TableDelta) recordedSize() (size int) {
	if td.recorded == nil {
		return 0
	}
	var b, before, packed []byte
	for s := range td.eachPut {
		packed = appendOrigin(packed[:0], s)
		b = appendSize(appendShared(appendPut(b[:0], s), before, packed), s)
		before, packed = packed, before
		size += len(b) + 1 + len(s.Bounds)
	}
	return size + size/64 // For the rest of the record.
}
