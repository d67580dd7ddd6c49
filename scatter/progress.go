package scatter

import (
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// ProgressOf returns the least progress of the replies that count for the query's
// table, or for one half of a hybrid table. It is 0 if none had any.
func (r *Run[R]) ProgressOf(table string) (progress int64) {
	for i := range r.tree.calls {
		if c := &r.tree.calls[i]; c.state == replied && c.progress > 0 && r.parts[c.part].Table == table {
			progress = leastProgress(progress, c.progress)
		}
	}
	return progress
}

// progress returns that of the whole answer. There is none if the query reaches below a
// boundary, since a row of that time may have entered the stream and not be in the history.
func (r *Run[R]) progress() (progress int64, _ Hybrid) {
	for i := range r.parts {
		progress = leastProgress(progress, r.ProgressOf(r.parts[i].Table))
	}
	boundary, bounded := r.Boundary()
	if !bounded {
		return progress, Hybrid{}
	}
	if r.parts[0].Start < boundary {
		progress = 0
	}
	_, live, _ := plan.HalvesOf(r.snapshot.Table(r.query.Table).Settings())
	return progress, Hybrid{Bounded: true, Boundary: boundary, LiveProgress: r.ProgressOf(live)}
}

// Boundary returns the declared boundary of the query's table, if it has one.
func (r *Run[R]) Boundary() (boundary int64, bounded bool) {
	if len(r.parts) == 0 || r.parts[0].Table == r.query.Table || plan.HandoverOf(r.snapshot.Table(r.query.Table).Settings()) != plan.ByTime {
		return 0, false
	}
	boundary, err := plan.Boundary(r.snapshot, r.query.Table)
	return boundary, err == nil && boundary != placement.NoStart
}

// leastProgress takes 0 for none.
func leastProgress(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
