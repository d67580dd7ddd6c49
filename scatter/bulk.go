package scatter

import (
	"time"

	"github.com/tidemark/tidemark/plan"
)

// A result is often as large for half of the segments as for all, as that of a GROUP BY is.
// Each further request is then one more result to send, keep and merge.
const (
	// mostBulk is how many bytes of results a query may come to by being split.
	mostBulk = 16 << 20
	// leastBulk is the size below which a result is not worth noting.
	leastBulk = 4 << 10
)

// Sized reports how many bytes one of the query's results has. It is optional. Later queries
// of the same Kind are split only so far as their results stay small.
func (r *Run[R]) Sized(size int) {
	if r.phase == scattering && (size >= leastBulk || r.prices.cost.Result >= leastBulk) {
		r.table.SawResult(r.query.Kind, size)
		r.prices.cost.Result = max(r.prices.cost.Result, float32(size))
	}
}

// ExpectedBytes estimates the results of the requests planned so far, by what Sized has said of this Kind. It is 0 if they are small.
func (r *Run[R]) ExpectedBytes() int { return int(r.prices.cost.Result) * len(r.tree.calls) }

// Unsplit is for a query, under way or Done, whose results are more than the caller can take.
// If it has made more requests than it had to, it begins again with as few as it can, within
// its timeout and with no result kept. That happens once. Otherwise Unsplit returns false.
func (r *Run[R]) Unsplit(now time.Time) bool {
	if r.unsplit || r.snapshot == nil || r.refusal != "" || len(r.tree.calls) <= r.assignments || !now.Before(r.deadline) {
		return false
	}
	r.unsplit = true
	r.effort.Restarts++
	r.again(now)
	return true
}

// mostResults is how many requests one assignment of the first plan may become, short of a failure.
func (r *Run[R]) mostResults() int {
	if r.unsplit {
		return 1
	}
	return max(int(mostBulk/(max(r.prices.cost.Result, 1)*float32(r.assignments))), 1)
}

// multipliesResults reports whether p would replace one request by more than is affordable.
func (r *Run[R]) multipliesResults(p *plan.Plan) bool { return len(p.Assignments) > r.mostResults() }
