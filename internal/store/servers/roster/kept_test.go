package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestAWordAllowsNoUnloadWhileARegisteredServerIsListed(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		list := func(online ...placement.ServerID) {
			seg := g.segment("s")
			seg.Online = online
			g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(seg) })
			time.Sleep(ample)
		}
		g.declare(external)
		g.force.Store(true)
		g.put("s", 0, 1)
		g.servers[1].kill()
		list(1, external.ID)
		g.servers[0].wantHolds("s")
		list(external.ID)
		g.servers[0].wantHolds("")
	})
}
