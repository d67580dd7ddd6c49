package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// succeed drops a segment for a new one on server 1.
func (g *rig) succeed(old, name string) {
	c := g.begin(name, 1).wait()
	c.segment.Online = []placement.ServerID{1}
	g.write(func(*placement.Snapshot) *placement.Delta {
		return &placement.Delta{Tables: []placement.TableDelta{{Name: table, Remove: []string{old}, Put: []placement.Segment{c.segment}}}}
	})
	c.Release()
}

// A question that waited for a slow storage can come after its replica has moved back and away again.
func TestALateAnswerDoesNotUnloadACopyThatWasLeasedMeanwhile(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		r := g.leader.Load()
		g.put("a", 0)
		listing := g.version()
		g.put("a", 1)
		held := g.holdBack(describe(table, new(g.segment("a"))))
		early := g.begunRound()

		testkit.Must(r.Lease(t.Context(), client.LeaseRequest{Version: listing}, Replaced{At: time.Now()}))
		time.Sleep(ample)
		g.servers[0].wantHolds("a")
		r.answerIn(early, held)
		time.Sleep(ample)
		g.servers[0].wantHolds("a")
	})
}

func TestARoundForgetsItsVerdictsWhenARunningServerLosesASuccessor(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		r := g.leader.Load()
		g.put("a", 0)
		replica := describe(table, new(g.segment("a")))
		g.succeed("a", "b")
		var early round
		r.answerIn(&early, g.holdBack(replica)) // The server ignores it, within the grace period.
		held := g.holdBack(replica)

		s := g.servers[1]
		s.broken.Store(true)
		s.mu.Lock()
		clear(s.disk)
		s.mu.Unlock()
		s.holder.Lost(g.segment("b").ID)
		time.Sleep(ample)
		r.answerIn(&early, held)
		time.Sleep(ample)
		g.servers[0].wantHolds("a")
	})
}
