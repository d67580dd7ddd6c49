package roster

import (
	"maps"
	"testing"
	"time"
)

// A bubble cannot pause one member, so this sets up what a pause leaves: no tick for a while,
// and one server's waiting reports read before another's.
func TestASequencerDoesNotTakeItsOwnPauseForAReplicasLag(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		const pause = 20 * time.Second
		g.put(growing, 0, 1)
		time.Sleep(time.Minute)
		v, m := g.version(), g.leader.Load()
		m.mu.Lock()
		m.lead.ticked = m.lead.ticked.Add(-pause)
		unread := m.numbered(1)
		unread.progress = maps.Clone(unread.progress)
		unread.progress[g.segment(growing).ID] -= pause.Milliseconds()
		m.mu.Unlock()
		m.Reweigh(t.Context())
		time.Sleep(time.Minute)
		g.wantAlways(v, "[0 1] []")

		g.servers[1].stall()
		time.Sleep(time.Minute)
		g.wantPlaced(growing, "[0] [1]")
	})
}
