package placement

import "math"

// separators are the keys of a branch. Key i is above every row of kid i-1, and
// no row of kid i is below it. It need not be a row's key, so copies of a branch
// share them until a kid splits or merges. Key 0 bounds nothing.
//
// Partitions are apart because most searches read nothing else.
type separators struct {
	partitions [mostKids]int32 // the greatest there is, past the last kid
	rest       [mostKids]struct {
		start int64
		id    SegmentID
	}
}

func newSeparators(kids []child) *separators {
	s := new(separators)
	for i := range s.partitions {
		s.partitions[i] = math.MaxInt32
	}
	for i, kid := range kids {
		s.partitions[i], s.rest[i].start, s.rest[i].id = kid.key.partition, kid.key.start, kid.key.id
	}
	return s
}

func (s *separators) at(i int) key { return key{s.rest[i].start, s.rest[i].id, s.partitions[i]} }

// holding returns the kids [first, end) that may have rows of partition p.
func (b *branch) holding(p int32) (first, end int) {
	partitions := &b.keys.partitions
	for step := mostKids / 2; step > 0; step /= 2 { // with no branch to guess wrong
		first += step & int((int64(partitions[(first+step)%mostKids])-int64(p))>>63)
	}
	if end = b.size(); partitions[(end-1)%mostKids] > p {
		for end = first + 1; end < b.size() && partitions[end%mostKids] <= p; {
			end++
		}
	}
	return first, end
}

// route returns the kid that holds k, if any does.
func (b *branch) route(k key) int {
	lo, hi := b.holding(k.partition)
	for lo++; lo < hi; {
		mid := int(uint(lo+hi) >> 1)
		if at := &b.keys.rest[mid%mostKids]; k.start < at.start || k.start == at.start && k.id < at.id {
			hi = mid
		} else {
			lo = mid + 1
		}
	}
	return lo - 1
}
