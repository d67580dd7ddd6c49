package bounds

import (
	"encoding/binary"
)

// Block packs the sets of a leaf's segments. It spells the columns' names once, and leads with the
// sets' [Hull], so that one test can rule out all of them. The zero value stands for segments with no bounds.
//
//	block = offset:u32… hull record…      one offset for each of those, and one for the end
//
// A record is a [Set], which has no names if they are the hull's.
//
// Internal use only.
type Block string

const offsetBytes = 4

// AppendBlock appends the block of some sets, which is empty if they all are.
//
// Internal use only.
func AppendBlock(dst []byte, sets []Set) []byte {
	hull := Hull(sets)
	if hull == "" {
		return dst
	}
	base, noted := len(dst), 0
	dst = append(dst, make([]byte, offsetBytes*(len(sets)+2))...)
	noteOffset := func() {
		binary.LittleEndian.PutUint32(dst[base+offsetBytes*noted:], uint32(len(dst)-base))
		noted++
	}
	noteOffset()
	dst = append(dst, hull...)
	for _, s := range sets {
		noteOffset()
		if list, ranges := s.split(); list == hull.Columns() {
			dst = append(append(dst, 0), ranges...)
		} else {
			dst = append(dst, s...)
		}
	}
	noteOffset()
	return dst
}

// entry 0 is the hull. A damaged one reads as no bounds.
func (b Block) entry(i int) Set {
	if offsetBytes*(i+2) > len(b) {
		return ""
	}
	offsets := binary.LittleEndian.Uint64([]byte(b[offsetBytes*i:][:2*offsetBytes]))
	from, to := offsets&(1<<32-1), offsets>>32
	if from > to || to > uint64(len(b)) {
		return ""
	}
	return Set(b[from:to])
}

// At returns a copy of the set of segment i.
func (b Block) At(i int) Set {
	record := b.entry(i + 1)
	list, ranges := record.split()
	if record == "" {
		return ""
	} else if list == "" {
		list = b.entry(0).Columns()
	}
	return Set(string([]byte{byte(len(list))}) + list + ranges)
}

// Sift calls keep with each run of the segments [lo, hi) that the conditions do not rule out.
func (b Block) Sift(where []Condition, lo, hi int, keep func(lo, hi int)) {
	hull := b.entry(0)
	if hull.RulesOut(where) {
		return
	}
	places := make([]int, 0, MaxColumns)
	for i := range where {
		places = append(places, placeOf(hull.Columns(), where[i].column))
	}
	for i := lo; i < hi; i++ {
		if !b.entry(i+1).rulesOutAt(where, places) {
			continue
		}
		if lo < i {
			keep(lo, i)
		}
		lo = i + 1
	}
	if lo < hi {
		keep(lo, hi)
	}
}

// rulesOutAt is RulesOut for a block's record, given where the hull has each condition's column.
func (s Set) rulesOutAt(where []Condition, places []int) bool {
	list, ranges := s.split()
	if list != "" {
		return s.RulesOut(where)
	}
	for i, place := range places {
		if where[i].rulesOut(rangeAt(ranges, place)) {
			return true
		}
	}
	return false
}
