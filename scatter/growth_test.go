package scatter_test

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

func TestAShortQueueHalvesThePiecesOnlyIfOtherServersHaveOneToo(t *testing.T) {
	pieces := func(queued func(placement.ServerID) bool) int {
		f := newFleet(t, source(replicated(1000, 0)...), noHedges).learn(1000)
		for id := range placement.ServerID(64) {
			if queued(id) {
				f.c.Heard(f.now, id, &scatter.Load{Wait: 4 * ms, Pace: 1, Workers: 4}, false)
			}
		}
		f.run(firstOf(400))
		return f.wantAll(400).Requests
	}
	none := pieces(func(placement.ServerID) bool { return false })
	own := pieces(func(id placement.ServerID) bool { return id == 0 })
	every := pieces(func(placement.ServerID) bool { return true })
	if none < 8 || own != none || every > none/2+1 || every < none/2-1 {
		t.Errorf("a query has %d pieces on an idle fleet, %d behind its own server's queue, and %d if every server has one", none, own, every)
	}
}
