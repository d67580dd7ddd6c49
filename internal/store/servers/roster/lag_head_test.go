package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A writer's change may share a write with an amendment, which then builds on a version that the roster has not applied.

func TestLagHeedsADeclarationThatIsNotYetApplied(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put(growing, 0, 1)
		time.Sleep(time.Minute)
		v := g.version()
		g.servers[1].stall()
		time.Sleep(plan.DefaultMaxLag - time.Second)
		s, _ := g.head.Load().Server(0)
		s.Declared = placement.Down
		g.ahead.Store(&placement.Delta{Servers: []placement.Server{s}})
		time.Sleep(5 * time.Second)
		g.wantAheadCommitted()
		g.wantAlways(v, "[0 1] []")
	})
}

func TestLagHeedsAChangeToTheRestOfAStrictPartitionThatIsNotYetApplied(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put(growing, 0, 1)
		g.put("growing too", 0, 1)
		g.strictPartition(growing, "growing too")
		time.Sleep(time.Minute)
		v := g.version()
		g.servers[1].stall()
		time.Sleep(plan.DefaultMaxLag - time.Second)
		seg := g.segment("growing too")
		seg.Online = []placement.ServerID{1}
		g.ahead.Store(putDelta(seg))
		time.Sleep(5 * time.Second)
		g.wantAheadCommitted()
		g.wantAlways(v, "[0 1] []")
	})
}

func (g *rig) wantAheadCommitted() {
	g.t.Helper()
	if g.ahead.Load() != nil {
		g.t.Fatal("no amendment was built")
	}
}
