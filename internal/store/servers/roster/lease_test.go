package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Weighing tens of thousands again at every question would keep other unloads waiting.
func TestALeasedCopyIsNotWeighedAgainUntilItsLeaseEnds(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		r := g.leader.Load()
		g.put("a", 0)
		testkit.Must(r.Lease(t.Context(), client.LeaseRequest{Version: g.version()}, Replaced{At: time.Now()}))
		g.put("a", 1)
		time.Sleep(ample)
		g.servers[0].wantHolds("a")

		leased := g.segment("a").ID
		r.mu.Lock()
		weighed := r.numbered(0).session.withoutSpared(ledger.LeasesOf(r.snapshot), []holdings.Segment{{ID: leased, Table: table}, {ID: leased + 1, Table: table}})
		r.mu.Unlock()
		if len(weighed) != 1 || weighed[0].ID == leased {
			t.Errorf("of the leased copy %d and another, it would weigh %v", leased, weighed)
		}

		time.Sleep(DefaultLease)
		g.servers[0].wantHolds("")
	})
}
