package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

func TestAWordAllowsNoUnloadWhileARegisteredServerIsListed(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		external := copies.Vouch(placement.Server{ID: 2, Name: "external", External: true})
		list := func(online ...placement.ServerID) {
			seg := g.segment("s")
			seg.Online = online
			g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(seg) })
			time.Sleep(ample)
		}
		g.write(func(*placement.Snapshot) *placement.Delta {
			return &placement.Delta{Servers: []placement.Server{external}}
		})
		g.put("s", 0, 1)
		g.servers[1].kill()
		list(1, external.ID)
		g.servers[0].wantHolds("s")
		list(external.ID)
		g.servers[0].wantHolds("")
	})
}
