package placement

import "container/heap"

// Survey is what [Table.Survey] learns of a filter's matches, for a query that wants only their newest or oldest rows.
// Set Oldest and Rows, and pass it to each table that the query reads.
//
// Internal use only.
type Survey struct {
	Oldest bool
	Rows   int64
	// OneEach counts each segment as one row.
	OneEach bool

	// Matched and RuledOut are as a scan's Len and RuledOut.
	Matched, RuledOut int
	// first has the fewest segments that come first and have Rows between them, once there are so many.
	first    leaders
	rows     int64 // in first
	furthest int64 // a rank
}

// leader is a segment with a closed range.
type leader struct {
	// rank is that of its last millisecond, in the survey's order. A time that comes sooner has a higher rank.
	rank int64
	rows int64
}

// Survey adds f's matches to what s knows. It reads a row or two of most leaves, and groups none.
// It gives up, and returns false, once more than limit segments are in f's range and partitions.
//
// Internal use only.
func (t *Table) Survey(f Filter, b *Batch, s *Survey, limit int, yield func()) bool {
	within := func() bool { return s.Matched+s.RuledOut+b.ruledOut <= limit }
	t.scan(f, b, s, func(*Batch) bool {
		yield()
		return within()
	})
	whole := within()
	s.RuledOut += b.ruledOut
	b.reset()
	return whole
}

// Edge returns the millisecond that a range must reach, from the end that comes first, to hold
// whole segments with Rows between them. It is false if the closed segments have too few.
func (s *Survey) Edge() (edge int64, found bool) {
	if s.rows < s.Rows {
		return 0, false
	}
	return s.timeOf(s.first[0].rank), true
}

// Furthest returns the first millisecond, in the survey's order, of the closed segments that it looked at. There must be an Edge.
func (s *Survey) Furthest() int64 { return s.timeOf(s.furthest) }

// timeOf turns a rank into its time, and back.
func (s *Survey) timeOf(rank int64) int64 {
	if s.Oldest {
		return ^rank
	}
	return rank
}

// add looks at rows [lo, hi) of a leaf, which ascend by start, from the end that comes first.
func (s *Survey) add(l *leaf, lo, hi int) {
	s.Matched += hi - lo
	for n := range hi - lo {
		i := hi - 1 - n
		if s.Oldest {
			i = lo + n
		}
		start := int64(l.value(colStart, i))
		if s.rows >= s.Rows && s.timeOf(start) <= s.first[0].rank {
			return // Neither it nor any that follows ranks higher.
		}
		end := endOf(start, l.value(colLength, i))
		if start == NoStart || end == NoEnd {
			continue
		}
		// A writer need not give the rows. The upper limit keeps their sum from overflowing.
		rows := min(max(int64(l.value(colRows, i)), 1), s.Rows)
		if s.OneEach {
			rows = 1
		}
		one, other := s.timeOf(start), s.timeOf(end-1)
		if s.rows == 0 || max(one, other) > s.furthest {
			s.furthest = max(one, other)
		}
		s.offer(leader{min(one, other), rows})
	}
}

func (s *Survey) offer(l leader) {
	s.first = append(s.first, l)
	heap.Fix(&s.first, len(s.first)-1)
	s.rows += l.rows
	for s.rows-s.first[0].rows >= s.Rows {
		s.rows -= s.first[0].rows
		heap.Pop(&s.first)
	}
}

// leaders is a heap with the lowest rank on top. Nothing passes through an interface, which would allocate.
type leaders []leader

func (h *leaders) Len() int           { return len(*h) }
func (h *leaders) Less(i, j int) bool { return (*h)[i].rank < (*h)[j].rank }
func (h *leaders) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *leaders) Push(any)           { panic("placement: leaders grow only by offer") }

func (h *leaders) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
