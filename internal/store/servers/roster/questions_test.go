package roster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// holdBack has server 0 ask about a replica, and keeps the question from being answered.
func (g *rig) holdBack(replica holdings.Segment) ask {
	r := g.leader.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.numbered(0)
	return ask{s.session, []holdings.Segment{replica}, s.link.Now(), s.link.Now()}
}

// replace gives a name other data on server 0, so many times.
func (g *rig) replace(name string, times int) {
	for range times {
		c := g.begin(name)
		c.segment.ID, c.segment.Online = g.nextID.Add(1), []placement.ServerID{0}
		c.Ticket = c.member.Load([]Load{{Table: table, Segment: &c.segment}}, false)
		if err := c.wait().commit(); err != nil {
			g.t.Fatal(err)
		}
	}
	synctest.Wait()
}

func TestARoundWeighsEachSuccessorOnce(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		r := g.leader.Load()
		g.put("a", 0)
		first := describe(table, new(g.segment("a")))
		g.replace("a", 300)

		var current round
		answer := func() { r.answerIn(&current, g.holdBack(first)) }
		alone := testing.AllocsPerRun(1, func() { current = round{}; answer() })
		if later := testing.AllocsPerRun(1, answer); later > alone/10 {
			t.Errorf("a round's first answer made %v allocations, and a later one %v", alone, later)
		}
		time.Sleep(ample)
		g.servers[0].wantHolds("a")
	})
}

func TestALateAnswerDoesNotUnloadACopyThatWasListedMeanwhile(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		r := g.leader.Load()
		g.put("a", 0)
		g.put("a", 1)
		replica := describe(table, new(g.segment("a")))
		var early round
		r.answerIn(&early, g.holdBack(holdings.Segment{Table: table, Name: "other", ID: replica.ID + 1}))
		held := g.holdBack(replica)

		g.put("a", 0)
		testkit.Must(r.Lease(t.Context(), client.LeaseRequest{Version: g.version()}, Replaced{At: time.Now()}))
		g.put("a", 1)
		time.Sleep(ample)
		r.answerIn(&early, held)
		time.Sleep(ample)
		g.servers[0].wantHolds("a")
	})
}

func TestARoundForgetsItsVerdictsWhenAServerGoes(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		r := g.leader.Load()
		g.put("a", 0)
		replica := describe(table, new(g.segment("a")))
		g.succeed("a", "b")
		var early round
		r.answerIn(&early, g.holdBack(replica)) // The server ignores it, within the grace period.
		held := g.holdBack(replica)

		g.servers[1].kill()
		time.Sleep(ample)
		r.answerIn(&early, held)
		time.Sleep(ample)
		g.servers[0].wantHolds("a")
	})
}
