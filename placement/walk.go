package placement

import (
	"math"
	"math/bits"
	"slices"

	"github.com/tidemark/tidemark/bounds"
)

// scanStep is about how many rows a scan looks at for each batch.
const scanStep = 4096

// scan is one search. Its methods return false once the caller has had enough.
// The caller's function is passed along, since as a field it would escape to the heap.
type scan struct {
	*Batch
	when    span
	where   []bounds.Condition
	survey  *Survey // if set, it gets the matches in place of the batch
	byID    bool
	twigged int // branches over leaves, in Batch.twigs
	queued  int // leaves in Batch.queue
	looked  int // rows, since the last batch
	visited int // partitions, once for each leaf
	taken   int // runs of rows in range
}

const anyPartition = math.MinInt32

// visit is a node to look at.
type visit struct {
	node
	wanted int32 // a partition, or anyPartition
	inside bool  // every row is in the range
	// These say that the node has no row of a lower partition than is wanted, and of a higher.
	noLower, noHigher bool
}

// walk takes the matches under a branch. It visits the leaves whose spans overlap
// the range. Within a partition such a leaf has a match, so a long range costs
// one leaf, not those between. It may leave some in the queues.
func (s *scan) walk(v visit, each func(*Batch) bool) bool {
	b := v.branch
	if b.leaves != nil {
		s.twigs[s.twigged] = v
		s.twigged++
		return s.twigged < len(s.twigs) || s.flushTwigs(each)
	}
	kids, inside, first, last := s.prune(&v)
	for ; kids != 0; kids &= kids - 1 {
		i := bits.TrailingZeros32(kids)
		if !s.walk(visit{node{branch: b.branches[i]}, v.wanted, inside>>i&1 != 0, v.noLower || i > first, v.noHigher || i < last}, each) {
			return false
		}
	}
	return true
}

// prune returns the kids of a branch to visit, those that lie inside the range,
// and the first and last that may have the partition wanted.
func (s *scan) prune(v *visit) (kids, inside kidSet, first, last int) {
	end := v.branch.size()
	if !v.noLower || !v.noHigher {
		first, end = v.branch.holding(v.wanted)
	}
	kids = kidSet(uint64(1)<<end - uint64(1)<<first)
	switch {
	case v.inside:
		inside = kids
	case end-first > 1: // or else the kid can tell as cheaply
		var overlapping kidSet
		overlapping, inside = v.branch.during(s.when)
		kids &= overlapping
	}
	return kids, inside, first, end - 1
}

// flushTwigs queues the leaves to visit under the queued branches.
func (s *scan) flushTwigs(each func(*Batch) bool) bool {
	twigs := s.twigs[:s.twigged]
	s.twigged = 0
	touchTwigs(twigs)
	more := true
	for i := range twigs {
		more = more && s.inTwig(&twigs[i], each)
		twigs[i].branch = nil
	}
	return more
}

func (s *scan) inTwig(v *visit, each func(*Batch) bool) bool {
	if v.inside && v.noLower && v.noHigher && s.takesWhole(v.branch) {
		if f := s.fragmentOf(v.branch); f != nil {
			if !s.flushLeaves(each) {
				return false
			}
			s.addFragment(f)
			s.taken += len(f.leaves)
			return s.step(f.rows(), each)
		}
	}
	for kids, inside, _, _ := s.prune(v); kids != 0; kids &= kids - 1 {
		i, next := bits.TrailingZeros32(kids), &s.queue[s.queued]
		next.leaf, next.wanted, next.inside = v.branch.leaves[i], v.wanted, inside>>i&1 != 0
		if s.queued++; s.queued == len(s.queue) && !s.flushLeaves(each) {
			return false
		}
	}
	return true
}

// takesWhole reports whether all of a branch's leaves go into the batch, given that their rows are in range.
func (s *scan) takesWhole(b *branch) bool {
	return s.survey == nil && (len(s.where) == 0 || !slices.ContainsFunc(b.leaves, (*leaf).hasBounds))
}

// flushLeaves takes the matches in the queued leaves.
func (s *scan) flushLeaves(each func(*Batch) bool) bool {
	visits := s.queue[:s.queued]
	s.queued = 0
	touchLeaves(visits)
	more := true
	for i := range visits {
		more = more && s.step(s.inLeaf(&visits[i]), each)
		visits[i].leaf = nil
	}
	return more
}

// inLeaf takes the matches in a leaf, and returns its work in rows.
func (s *scan) inLeaf(v *visit) (work int) {
	const search = 16
	l := v.leaf
	known, partitions := l.layout(), l.column(colPartition)
	if known&manyPartitions != 0 && v.wanted != anyPartition {
		lo, hi := l.partition(v.wanted)
		return search + s.inRows(v, v.wanted, lo, hi)
	}
	if known&manyPartitions != 0 && !v.inside {
		return s.inEachRow(l)
	}
	for lo, hi := 0, known.split(); lo < int(l.n); lo, hi = hi, int(l.n) {
		p := int32(partitions.at(lo))
		if lo > 0 && known&manyPartitions != 0 {
			hi = partitions.search(lo, hi, int64(p)+1)
		}
		if v.wanted == anyPartition || p == v.wanted {
			work += s.inRows(v, p, lo, hi)
		}
		work, s.visited = work+search, s.visited+1
	}
	return work
}

// inEachRow takes the matches in a leaf of many partitions. To test every row costs
// about what searching four partitions would.
func (s *scan) inEachRow(l *leaf) (work int) {
	partitions, rows := l.column(colPartition), int(l.n)
	take := func(lo, hi int) {
		for lo < hi {
			p := int32(partitions.at(lo))
			end := partitions.search(lo, hi, int64(p)+1)
			s.take(l, p, lo, end)
			lo = end
		}
	}
	if l.mayOverlap(s.when) {
		l.overlapping(s.when, take)
	}
	s.visited += int(min(partitions.at(rows-1)-partitions.at(0)+1, uint64(rows)))
	return rows
}

// inRows takes the matches among rows [lo, hi) of a leaf, which are partition
// p's. It returns how many rows it looked at.
func (s *scan) inRows(v *visit, p int32, lo, hi int) (looked int) {
	l := v.leaf
	if lo < hi && !v.inside {
		// Rows that start inside the range match. Earlier ones may reach into it.
		starts := l.column(colStart)
		hi = starts.search(lo, hi, s.when.end)
		inside := starts.search(lo, hi, s.when.start)
		if lo < inside {
			openFrom, openTo, near := l.reaching(lo, inside, s.when.start)
			if openFrom < openTo {
				s.take(l, p, s.takeReaching(l, p, openFrom, openTo), openTo)
				looked = openTo - openFrom
			}
			lo = s.takeReaching(l, p, near, inside)
			looked += lo - near
		}
	}
	s.take(l, p, lo, hi)
	return looked + hi - lo
}

// takeReaching takes the rows of [lo, hi), which start before the range, that
// reach into it, but for a run that ends at hi. It returns the start of that, or else hi.
func (s *scan) takeReaching(l *leaf, p int32, lo, hi int) int {
	for base := lo; base < hi; base += 64 {
		rows := min(64, hi-base)
		for short := ^l.endingAfter(base, rows, s.when.start) & (1<<rows - 1); short != 0; {
			first := bits.TrailingZeros64(short)
			s.take(l, p, lo, base+first)
			past := short + 1<<first // the carry clears this stretch of short rows
			lo, short = base+bits.TrailingZeros64(past), short&past
		}
	}
	return lo
}

func (s *scan) take(l *leaf, p int32, lo, hi int) {
	if lo == hi {
		return
	}
	s.taken++
	if len(s.where) > 0 && l.hasBounds() {
		s.sift(l, p, lo, hi)
	} else {
		s.keep(l, p, lo, hi)
	}
}

// keep adds some rows that match, unless the filter has ids and they are not among those.
func (s *scan) keep(l *leaf, p int32, lo, hi int) {
	if s.survey != nil {
		s.survey.add(l, lo, hi)
		return
	}
	if s.byID {
		ids := l.column(colID)
		for i := lo; i < hi; i++ {
			if !s.wanted.has(ids.at(i)) {
				if lo < i {
					s.add(l, p, lo, i)
				}
				lo = i + 1
			}
		}
	}
	if lo < hi {
		s.add(l, p, lo, hi)
	}
}

func (s *scan) step(rows int, each func(*Batch) bool) bool {
	s.looked += rows
	return s.looked < scanStep || s.deliver(each)
}

func (s *scan) deliver(each func(*Batch) bool) bool {
	if s.looked = 0; !each(s.fill()) {
		return false
	}
	s.advance()
	return true
}
