package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestALastResortGoesOfflineAsSoonAsABetterServerIsDeclaredUp(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		declare := func(state placement.State) {
			g.write(func(head *placement.Snapshot) *placement.Delta {
				s, _ := head.Server(0)
				s.Declared = state
				return &placement.Delta{Servers: []placement.Server{s}}
			})
			g.leader.Load().Reweigh(t.Context())
		}
		g.put(growing, 0, 1)
		g.servers[1].stall()
		time.Sleep(time.Minute)
		declare(placement.Down)
		g.wantPlaced(growing, "[0 1] []")
		declare(placement.Up)
		g.wantPlaced(growing, "[0] [1]")
	})
}
