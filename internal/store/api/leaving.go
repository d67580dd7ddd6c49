package api

import (
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// leavingCopies returns what the ledger has under a name.
func leavingCopies(snapshot *placement.Snapshot, ref history.Ref) (all []client.LeavingCopy) {
	scales := ledger.NewScales(snapshot, ledger.Listed(copies.FleetOf(snapshot)))
	leases := ledger.LeasesOf(snapshot)
	for e := range ledger.Named(snapshot, ref.Table, ref.Name) {
		if len(e.Servers) == 0 {
			continue
		}
		leaving := client.LeavingCopy{ID: e.ID}
		if v := scales.Weakest(e); !v.Safe() {
			leaving.AwaitsTable, leaving.AwaitsSegment = v.Table, v.Name
		}
		for _, id := range e.Servers {
			if server, exists := snapshot.Server(id); exists {
				leaving.Server, leaving.Orphan, leaving.Growing = lines.Server(server), e.IsOrphan(id), e.MayBeAhead(id)
				leaving.Leased = scales.LeasedUpTo(leases, id, e.Ref) != 0
				all = append(all, leaving)
			}
		}
	}
	return all
}
