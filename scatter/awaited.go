package scatter

import (
	"github.com/tidemark/tidemark/placement"
)

// Lack is a segment that a query has had no reply for.
//
// Internal use only.
type Lack struct {
	Snapshot *placement.Snapshot
	Table    *placement.Table
	// Start and End are the query's range in that table.
	Start, End int64
	Segment    placement.SegmentID
}

// Lacks returns one segment that has no reply, and was last asked of a server that is silent.
//
// Internal use only.
func (r *Run[R]) Lacks(silent func(placement.ServerID) bool) (Lack, bool) {
	if r.tree.open+r.tree.short == 0 {
		return Lack{}, false
	}
	for i := range r.tree.calls {
		c := &r.tree.calls[i]
		if ids, _ := c.uncovered(); len(ids) > 0 && !c.probe && !c.sentAt.IsZero() && silent(c.server) {
			part := &r.parts[c.part]
			return Lack{r.snapshot, part.table, part.Start, part.End, r.kept.Unpack(ids[:1])[0]}, true
		}
	}
	return Lack{}, false
}
