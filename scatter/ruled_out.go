package scatter

import (
	"time"

	"github.com/tidemark/tidemark/plan"
)

// RuledOut counts the segments in a query's range and partitions that could not change its answer, and were not asked for.
type RuledOut struct {
	// ByOrder are outside the range from Start to End, in which the query found its First rows.
	ByOrder    int
	Start, End int64
	// ByBounds are the others, which the query's Where left out.
	ByBounds int
}

// tries is the state of a query for its First rows. Run.query has the range of the latest try.
type tries struct {
	plan.Narrowing
	start, end int64 // of the query itself
	unread     int   // segments that the latest try leaves out
	enough     bool  // its rows show that those cannot matter
	widened    int
}

// narrow gives the query the range of its next try.
func (r *Run[R]) narrow(now time.Time) error {
	if r.query.First.Rows == 0 || r.query.PlanOnly || r.query.Retry != nil {
		return nil
	}
	if r.query.AllowPartial && !now.Before(r.halfTime()) {
		r.tries.Narrowing = plan.Narrowing{} // That wants every row.
	}
	whole, planner := r.whole(), plan.Planner{Yield: r.Yield}
	whole.Limit = r.limit
	try, unread, err := planner.Narrow(r.view.Snapshot(), whole, &r.tries.Narrowing, r.Scratch)
	r.query.Start, r.query.End = try.Start, try.End
	r.tries.unread, r.tries.enough = unread, false
	return err
}

func (r *Run[R]) halfTime() time.Time { return r.began.Add(r.deadline.Sub(r.began) / 2) }

// tryEnds returns when the query stops waiting for its latest try. One silent server can hold up a try for good, and a partial
// answer would then lack every unread segment too. So a query that allows one keeps half its time for the whole range.
func (r *Run[R]) tryEnds() time.Time {
	if r.tries.unread > 0 && r.query.AllowPartial {
		return r.halfTime()
	}
	return r.deadline
}

// widen drops the latest try, and begins the next.
func (r *Run[R]) widen(now time.Time) {
	r.tries.widened++
	r.again(now)
}

// whole returns the query as it was asked.
func (r *Run[R]) whole() plan.Query {
	q := r.query.Query
	q.Start, q.End = r.tries.start, r.tries.end
	return q
}

// Enough is for a query with a First, once it is Done and its results have been merged. Those gave so many of the wanted rows, and the last
// is in the millisecond last, or has no time if that is placement.NoStart. If it returns false the query has begun again on a wider range.
//
// Until it is called, the segments left unread count as missing.
func (r *Run[R]) Enough(now time.Time, rows, last int64) bool {
	if r.tries.unread == 0 || !r.Answerable() {
		return true
	}
	r.tries.enough = r.tries.Enough(now, rows, last)
	if !r.tries.enough {
		r.widen(now) // Even with no time left: its results lack their segments' rows outside its range.
	}
	return r.tries.enough
}

// account puts each segment that the query did not ask for among the Outcome's RuledOut or its Missing.
func (r *Run[R]) account(o *Outcome) {
	for i := range r.parts {
		o.RuledOut.ByBounds += r.parts[i].ruledOut
	}
	if r.tries.unread == 0 {
		return
	}
	if r.tries.enough {
		o.RuledOut.ByOrder, o.RuledOut.Start, o.RuledOut.End = r.tries.unread, r.query.Start, r.query.End
		return
	}
	if o.Missing.Count > 0 && !r.query.AllowPartial {
		return // The query is refused for those, and nothing is wrong with the unread ones.
	}
	o.Missing.Count += r.tries.unread
	// The query has been planned, so there is no error.
	_ = plan.Unread(r.snapshot, r.whole(), r.query.Query, func(table, name string) bool {
		if len(o.Missing.Segments) == MaxNamed {
			return false
		}
		if table == r.query.Table { // Only a half is named.
			table = ""
		}
		o.Missing.Segments = append(o.Missing.Segments, MissingSegment{Name: name, Table: table, Reason: Timeout})
		return true
	})
}
