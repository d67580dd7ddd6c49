package roster

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
)

// stalledAfter is how old a stream's progress may be before operators are told. It leaves room for servers' clocks.
const stalledAfter = time.Minute

// Stalled lists the tables that are behind one of their streams, each with its worst. Only what holds for all
// of a stream's replicas counts, since lag takes a single one out of the answers.
func (r *Roster) Stalled() []client.Behind {
	r.mu.Lock()
	defer r.mu.Unlock()
	tables := map[string]client.Behind{}
	for _, g := range r.growing {
		next, behind := r.behindOn(g)
		if worst, listed := tables[g.table]; behind && (!listed || compareStreams(next, worst) < 0) {
			tables[g.table] = next
		}
	}
	return slices.Collect(maps.Values(tables))
}

// compareStreams puts the longest stalled first. It has no ties, so a table's cause does not change from one look to the next.
func compareStreams(a, b client.Behind) int {
	return cmp.Or(cmp.Compare(cmp.Or(a.Since, math.MaxInt64), cmp.Or(b.Since, math.MaxInt64)), cmp.Compare(a.Why, b.Why))
}

// behindOn is false for a stream that no replica reports, which shows as unavailable.
func (r *Roster) behindOn(g *growth) (_ client.Behind, behind bool) {
	var furthest int64
	var warning string
	anyQuiet := false
	for _, replica := range g.replicas {
		if int(replica.server) >= len(r.byID) || r.byID[replica.server] == nil {
			continue
		}
		s := r.byID[replica.server]
		furthest = max(furthest, s.progress[g.id])
		if s.session != nil && s.progress[g.id] > 0 {
			warning = cmp.Or(warning, s.session.warnings[g.id])
			anyQuiet = anyQuiet || s.session.warnings[g.id] == ""
		}
	}
	why := fmt.Sprintf("stream %q: %s", g.name, cmp.Or(warning, "no replica has read on, and none says why; see its servers' logs"))
	if furthest > 0 && r.Date().Sub(time.UnixMilli(furthest)) > stalledAfter {
		return client.Behind{Table: g.table, State: client.Stalled, Since: furthest, Why: why}, true
	}
	// Progress says how far servers have read. Only they know that a producer has died, or that rows lose fields.
	return client.Behind{Table: g.table, State: client.Warned, Why: why}, warning != "" && !anyQuiet
}
