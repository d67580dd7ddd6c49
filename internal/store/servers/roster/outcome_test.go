package roster

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

func TestAConfirmedTicketAnswersWhileTheLockIsHeld(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		for _, s := range g.servers {
			s.digest.Store(new("rows"))
		}
		c := g.begin("s", 0, 1).wait()
		defer c.Release()
		c.member.mu.Lock()
		defer c.member.mu.Unlock()
		if c.Standing() == nil {
			t.Fatal("its outcome does not stand")
		}
		if got, _ := c.Outcome().Of(1, c.segment.ID); !got.Confirmed || got.DataDigest != holdings.HashData("rows") {
			t.Errorf("the answer is %+v", got)
		}
	})
}

func (c *change) wantConfirmed(o Outcome, want ...bool) {
	c.rig.t.Helper()
	if o == nil {
		c.rig.t.Fatal("there is no outcome")
	}
	for i, id := range c.segment.Online {
		if got, known := o.Of(id, c.segment.ID); !known || got.Confirmed != want[i] {
			c.rig.t.Errorf("of server %d it says %+v, and knows: %v", id, got, known)
		}
	}
}

func TestAnOutcomeOutlastsOtherServersRestarts(t *testing.T) {
	run(t, 3, func(t *testing.T, g *rig) {
		c := g.begin("s", 0, 1).wait()
		defer c.Release()
		g.servers[2].restartWith(nil)
		time.Sleep(time.Second)
		c.wantConfirmed(c.Standing(), true, true)
	})
}

func TestAnOutcomeStandsWhileAServerIsAwayAndFallsAsItReturns(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.servers[1].kill()
		time.Sleep(deadAfter)
		c := g.begin("s", 0, 1).wait()
		defer c.Release()
		first := c.Standing()
		c.wantConfirmed(first, true, false)

		g.servers[1].start()
		time.Sleep(time.Second)
		c.wantConfirmed(c.Outcome(), true, true)
		if first.Stands() {
			t.Error("the first still stands")
		}
	})
}

func TestNoOutcomeStandsWhileAServerMayYetConfirm(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		r := g.leader.Load()
		r.loadOrders.ReserveN(time.Now(), promptLoads) // The order then waits to share a write.
		c := g.begin("s", 0)
		defer c.Release()
		early := c.Outcome()
		c.wantConfirmed(early, false)
		if early.Stands() {
			t.Error("it stands")
		}
		c.wait()
		c.wantConfirmed(c.Standing(), true)
	})
}

func TestAnOutcomeFallsWithAnyConfirmationInIt(t *testing.T) {
	for name, event := range map[string]func(*rig, *change){
		"its server dies":     func(g *rig, _ *change) { g.servers[1].kill() },
		"its server restarts": func(g *rig, _ *change) { g.servers[1].restartWith(nil) },
		"the term ends":       func(g *rig, _ *change) { g.elect(1) },
		"its server reports other data": func(g *rig, c *change) {
			g.servers[1].digest.Store(new("other rows"))
			again := c.member.Load([]Load{{Server: 1, Table: table, Segment: &c.segment}}, false)
			synctest.Wait()
			again.Release()
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, g *rig) {
				c := g.begin("s", 0, 1).wait()
				defer c.Release()
				outcome := c.Standing()
				if outcome == nil {
					t.Fatal("it never stood")
				}
				event(g, c)
				synctest.Wait()
				if outcome.Stands() || c.Standing() != nil {
					t.Error("it still stands")
				}
			})
		})
	}
}

func TestAnOutcomeFallsWithItsTermBeforeTheRosterHasNoticed(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		c := g.begin("s", 0).wait()
		defer c.Release()
		c.wantConfirmed(c.Standing(), true)
		c.member.mu.Lock()
		defer c.member.mu.Unlock()
		c.member.depose()
		if c.Standing() != nil {
			t.Error("it still stands")
		}
	})
}

func TestOrdersPastTheAllowanceShareABatchAndAreNotLate(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		const changes = 10
		s := &quickStorage{dataServer: g.servers[0]}
		s.kill()
		cfg := s.config()
		cfg.Storage, cfg.Batch = s, changes
		_, stop := g.runHolder(cfg)
		defer stop()
		time.Sleep(2*time.Second + 10*time.Millisecond)

		r, began := g.leader.Load(), time.Now()
		r.loadOrders.ReserveN(began, promptLoads)
		r.loadOrders.ReserveN(began, promptLoads)
		var tickets []*Ticket
		for i := range placement.SegmentID(changes) {
			tickets = append(tickets, r.Load([]Load{{Table: table, Segment: &placement.Segment{ID: 1000 + i, Name: fmt.Sprint("s", i)}}}, false))
			synctest.Wait()
		}
		for _, ticket := range tickets {
			if err := ticket.Wait(t.Context()); err != nil || !ticket.AllConfirmed() {
				t.Errorf("a ticket is not confirmed: %v", err)
			}
			ticket.Release()
		}
		if took := time.Since(began); took > holdings.Soon || s.largest.Load() != changes {
			t.Errorf("they took %v, and the largest batch had %d", took, s.largest.Load())
		}
	})
}
