package router

import (
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// allowHalves takes a query from the quota of each half of a hybrid table, so that
// the joint name is no way around them. It allows a query on any other table.
func (q *quotas) allowHalves(now time.Time, snapshot *placement.Snapshot, table *placement.Table) bool {
	history, live, hybrid := plan.HalvesOf(table.Settings())
	return !hybrid || q.allow(now, snapshot.Table(history)) && q.allow(now, snapshot.Table(live))
}

// writeHalves writes how a query on a hybrid table was split, and for a route each
// half's plan. It reports whether the table is hybrid.
func (j *job) writeHalves(w *jx.Writer) bool {
	halves := j.run.Halves()
	if len(halves) == 0 {
		return false
	}
	w.RawStr(`,"halves":[`)
	for n, half := range halves {
		comma(w, n)
		w.RawStr(`{"table":`)
		w.Str(half.Table)
		if half.Start != placement.NoStart {
			w.RawStr(`,"start":`)
			w.Int64(half.Start)
		}
		if half.End != placement.NoEnd {
			w.RawStr(`,"end":`)
			w.Int64(half.End)
		}
		if j.request.route {
			j.writeAssignments(w, half.Plan)
		}
		w.ObjEnd()
	}
	w.ArrEnd()
	return true
}
