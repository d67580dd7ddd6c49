package scatter

import (
	"time"

	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/placement"
)

// Pieces of one size cannot show whether larger ones would take as long, and a probe is no smaller than
// a piece of one segment. So where slow pieces take several rounds of a server's workers, the first is of
// double the size, and is compared with another. It runs beside two rounds of the rest, so it costs no time.

// double is the state of a query's piece of double the size.
type double struct {
	call int
	sent bool // there is one
}

// mayDouble reports whether the first of so many pieces of size segments should be doubled.
func (r *Run[R]) mayDouble(server placement.ServerID, size, pieces int) bool {
	p := &r.prices
	if r.double.sent || !p.cost.NeedsPairs(size) || pieces <= max(min(p.outlook(server).Workers, r.c.tuning.Window), 3) || 2*size > r.c.cfg.MaxSegments {
		return false
	}
	// It must not be what misses a timeout, or be taken for overdue.
	return time.Duration(p.finish(server, 2*size)) < (r.c.instant(r.deadline)-p.now)/3
}

// compareDouble follows the reply to call i. It waits until one server has answered both the double piece and the next.
func (r *Run[R]) compareDouble(now time.Time, i int) {
	if d := r.double.call; !r.double.sent || i != d && i != d+1 {
		return
	}
	large, small := &r.tree.calls[r.double.call], &r.tree.calls[r.double.call+1]
	if large.took > 0 && small.took > 0 {
		r.table.CompareDouble(r.c.instant(now), r.query.Kind, choice.Timed{Segments: len(small.ids), Took: small.took}, large.took)
	}
}
