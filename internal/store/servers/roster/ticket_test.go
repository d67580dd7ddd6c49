package roster

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestATickReadsNoWaiterThatOnlyItsServerCanSettle(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		picked := g.leader.Load().Load([]Load{{Table: table, Segment: &placement.Segment{ID: 1000, Name: "picked"}, Picked: true}}, false)
		picked.Release()
		c := g.begin("s", 0).wait()
		defer c.Release()
		r := c.member.Roster
		r.mu.Lock()
		defer r.mu.Unlock()
		s := r.numbered(0)
		waiters := s.waiters
		defer func() { s.waiters = waiters }()
		s.waiters = []*waiter{nil} // To read it panics.
		r.passOverdue(r.lead)
		if heard := r.listenForProgress(); len(heard) != 1 {
			t.Errorf("%d servers were heard", len(heard))
		}
	})
}

func TestABusyRosterReleasesATicketWithoutHoldingUpItsChange(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		r := g.leader.Load()
		r.loadOrders.ReserveN(time.Now(), promptLoads)
		r.loadOrders.ReserveN(time.Now(), promptLoads)
		c := g.begin("s", 0).wait()
		r.mu.Lock()
		c.Release()
		r.mu.Unlock()
		synctest.Wait()
		time.Sleep(time.Second)
		g.servers[0].wantReleased(1)
	})
}

// Its waiters can still be settled, which reads the ticket. The race detector sees that too.
func TestABusyRosterIsDoneWithAnAbandonedTicketOnceItIsReleased(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		r := g.leader.Load()
		r.loadOrders.ReserveN(time.Now(), promptLoads)
		r.loadOrders.ReserveN(time.Now(), promptLoads)
		c := g.begin("s", 0) // Its order waits to share a write.
		var released atomic.Bool
		r.mu.Lock()
		go func() {
			c.Release()
			released.Store(true)
		}()
		for range 1000 {
			runtime.Gosched()
		}
		s := r.numbered(0)
		s.lost = true
		r.hangUp(s)
		if released.Load() {
			t.Error("it was released while it still waited for a server")
		}
		r.mu.Unlock()
		synctest.Wait()
		if !released.Load() {
			t.Error("it was never released")
		}
	})
}
