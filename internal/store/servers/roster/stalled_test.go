package roster

import (
	"testing"
	"time"
)

func TestATableIsBehindOnlyWhileEveryReplicaOfAStreamHasStalled(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0, 1)
		g.servers[0].stall()
		time.Sleep(2 * stalledAfter)
		if got := g.leader.Load().Stalled(); len(got) > 0 {
			t.Errorf("with one replica that reads on, it lists %+v", got)
		}
		since := time.Now().UnixMilli()
		g.servers[1].stall()
		time.Sleep(stalledAfter + time.Second)
		if got := g.leader.Load().Stalled(); len(got) != 1 || got[0].Table != table || got[0].Since != since {
			t.Errorf("with both stalled, the last since %d, it lists %+v", since, got)
		}
		g.servers[0].trail(0)
		time.Sleep(5 * time.Second)
		if got := g.leader.Load().Stalled(); len(got) > 0 {
			t.Errorf("once one has caught up, it lists %+v", got)
		}
	})
}

func TestATableIsBehindOnceEveryReplicaOfAStreamWarns(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0, 1)
		time.Sleep(time.Second + 7*time.Millisecond) // Between two reports.
		r, id := g.leader.Load(), g.segment(growing).ID
		for i := range 2 {
			r.mu.Lock()
			r.byID[i].session.warnings = map[uint64]string{id: "its producer has died"}
			r.mu.Unlock()
			if got := r.Stalled(); len(got) != i || i == 1 && got[0].Why != `stream "growing": its producer has died` {
				t.Errorf("with %d of 2 replicas warning, it lists %+v", i+1, got)
			}
		}
	})
}
