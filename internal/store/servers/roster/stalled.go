package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
)

// stalledAfter is how old a stream's progress may be before operators are told. It leaves room for servers' clocks.
const stalledAfter = time.Minute

// Stalled lists the tables with a stream on which even the furthest replica's progress is old, each with its oldest such stream.
// One that no replica reports is left out, since it shows as unavailable.
func (r *Roster) Stalled() []client.Behind {
	r.mu.Lock()
	defer r.mu.Unlock()
	tables, recent := map[string]client.Behind{}, time.Now().Add(-stalledAfter).UnixMilli()
	for id, g := range r.growing {
		var furthest int64
		var warning string
		for _, replica := range g.replicas {
			if int(replica.server) >= len(r.byID) || r.byID[replica.server] == nil {
				continue
			}
			s := r.byID[replica.server]
			furthest = max(furthest, s.progress[id])
			if s.session != nil {
				warning = cmp.Or(warning, s.session.warnings[id])
			}
		}
		if furthest > 0 && furthest < cmp.Or(tables[g.table].Since, recent) {
			why := fmt.Sprintf("stream %q: %s", g.name, cmp.Or(warning, "no replica has read on, and none says why; see its servers' logs"))
			tables[g.table] = client.Behind{Table: g.table, State: client.Stalled, Since: furthest, Why: why}
		}
	}
	return slices.Collect(maps.Values(tables))
}
