package plan

import (
	"cmp"
	"math"
	"runtime"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// First says that a query wants only so many rows: the newest, or else the oldest. The zero value wants every row.
type First struct {
	Rows   int64
	Oldest bool
}

// Narrowing lets a query for its [First] rows leave segments unread. The query is run on the newest
// part of its range. If that gives enough rows, all with times in that part, then every other row is older than they are.
//
//	try 1                        ├──┤   segments that have enough rows, if all pass the filter
//	try 2                  ├────────┤   as far as the first try's rows suggest
//	last   ├────────────────────────┤
//
// Each try is an ordinary query, so it reads growing segments and all that reach into its range. Set First, and
// then call [Planner.Narrow] and [Narrowing.Enough] in turn. See journal/avoiding-work.md.
type Narrowing struct {
	First

	tries int // that were not enough
	// The next try reaches a time if reaches is set, or else a number of segments.
	reaches  bool
	time     int64
	segments int64

	// These are of the latest try.
	matched int
	// The last row must have a time in [from, to).
	from, to int64
}

const (
	// mostTries come before the whole range, and each reads at most one in leastGain of its segments.
	// So at worst a query reads half as much again as it would have.
	mostTries, leastGain = 2, 4
	// mostFirst keeps sums of rows from overflowing.
	mostFirst = 1 << 30
)

// Narrow returns the next try of q, and counts the segments in q's range and partitions that it leaves
// unread. If there are none, the try is q itself. It uses the memory of scratch, and overwrites that plan.
func (p *Planner) Narrow(s *placement.Snapshot, q Query, n *Narrowing, scratch *Plan) (try Query, unread int, err error) {
	if n.Rows <= 0 || n.Rows > mostFirst || n.tries >= mostTries {
		return q, 0, nil
	}
	scratch.reset()
	all := placement.Survey{Oldest: n.Oldest, Rows: cmp.Or(n.segments, n.Rows), OneEach: n.segments > 0}
	if err := p.survey(s, &q, &all, scratch); err != nil {
		return q, 0, err
	}
	edge, found := all.Edge()
	if n.reaches {
		edge, found = n.time, true
	}
	try = q
	if q.Start == 0 && q.End == 0 {
		try.Start, try.End = placement.NoStart, placement.NoEnd
	}
	if !found || edge < try.Start || edge >= try.End {
		return q, 0, nil
	}
	if n.Oldest {
		try.End, n.from, n.to = edge+1, all.Furthest(), edge+1
	} else {
		try.Start, n.from, n.to = edge, edge, all.Furthest()+1
	}
	part := placement.Survey{Oldest: n.Oldest, Rows: 1}
	if err := p.survey(s, &try, &part, scratch); err != nil || part.Matched*leastGain > all.Matched {
		return q, 0, err
	}
	n.matched = part.Matched
	return try, all.Matched + all.RuledOut - part.Matched - part.RuledOut, nil
}

// Enough reports whether a try that left segments unread has the query's answer. It gave so many rows. The last
// of the wanted ones is in the millisecond last, which is placement.NoStart if that row has no time.
//
// A time beyond every closed segment, and for the newest rows a day beyond now, may be in another unit than theirs. It proves nothing.
func (n *Narrowing) Enough(now time.Time, rows, last int64) bool {
	plausible := last != placement.NoStart && (n.Oldest && last >= n.from || !n.Oldest && last < max(n.to, now.Add(day).UnixMilli()))
	inside := n.Oldest && last < n.to || !n.Oldest && last >= n.from
	switch {
	case rows >= n.Rows && plausible && inside:
		return true
	case rows >= n.Rows && plausible: // Its segments have rows outside its range.
		n.reaches, n.time = true, last
	case rows > 0 && rows < n.Rows: // Twice what the rate so far calls for.
		n.segments = min(2*int64(max(n.matched, 1))*n.Rows/rows, mostFirst)
	default:
		n.tries = mostTries
	}
	n.tries++
	return false
}

func (p *Planner) survey(s *placement.Snapshot, q *Query, into *placement.Survey, scratch *Plan) error {
	yield := p.Yield
	if yield == nil {
		yield = runtime.Gosched
	}
	return q.eachTable(s, func(table *placement.Table, filter placement.Filter) error {
		if !table.Survey(filter, &scratch.work.batch, into, cmp.Or(max(q.Limit, 0), math.MaxInt), yield) {
			return ErrTooLarge
		}
		return nil
	})
}

// eachTable visits q's table, or each half of a hybrid one that q reaches, with what q selects there.
func (q *Query) eachTable(s *placement.Snapshot, visit func(*placement.Table, placement.Filter) error) error {
	table, err := q.resolve(s)
	if err != nil {
		return err
	}
	parts := []Query{*q}
	if _, _, hybrid := HalvesOf(table.Settings()); hybrid {
		if parts, err = q.split(s, table, new([2]Query)); err != nil {
			return err
		}
	}
	for _, part := range parts {
		table := s.Table(part.Table)
		filter, err := part.filter(table, new([]int32))
		if err == nil {
			err = visit(table, filter)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Unread calls visit with the table and name of each segment that [Planner.Narrow] counted as unread by a try of q, until that returns false.
func Unread(s *placement.Snapshot, q, try Query, visit func(table, name string) bool) error {
	q.Where, try.Where = nil, nil
	read, more := map[placement.SegmentID]bool{}, true
	each := func(q *Query, see func(table string, b *placement.Batch, i int)) error {
		return q.eachTable(s, func(table *placement.Table, filter placement.Filter) error {
			table.Scan(filter, new(placement.Batch), func(b *placement.Batch) bool {
				for i := 0; i < len(b.IDs) && more; i++ {
					see(table.Name(), b, i)
				}
				return more
			})
			return nil
		})
	}
	return cmp.Or(
		each(&try, func(_ string, b *placement.Batch, i int) { read[b.IDs[i]] = true }),
		each(&q, func(table string, b *placement.Batch, i int) { more = read[b.IDs[i]] || visit(table, b.Name(i)) }),
	)
}
