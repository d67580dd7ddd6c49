package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
)

// The rosters gather every order, as they otherwise do only in a burst.
func TestUnderRandomFaultsAnOutcomeThatStandsIsTrueAndNoTicketLeaks(t *testing.T) {
	for seed := range uint64(*schedules / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, 4, func(t *testing.T, g *rig) {
				for _, m := range g.members {
					m.loadOrders.SetBurst(0)
				}
				var writers sync.WaitGroup
				var open []*watched
				random := rand.New(rand.NewPCG(seed, 1))
				copies := make([]map[uint64]client.SegmentInfo, len(g.servers))
				stood := 0
				for i := range 150 {
					g.randomChange(random, &writers)
					servers := g.everyServer()
					random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
					open = append(open, &watched{change: g.begin(fmt.Sprint("s", i%6), servers[:1+random.IntN(3)]...)})
					if k := random.IntN(8); k < len(open) {
						open[k].Release()
						open = slices.Delete(open, k, k+1)
					}
					g.randomFault(random, copies)
					for _, pause := range []time.Duration{0, 15 * time.Millisecond, time.Duration(random.IntN(8)) * tick} {
						time.Sleep(pause)
						synctest.Wait()
						for _, c := range open {
							stood += c.checkOutcomes()
						}
						g.wantNoWaiterMissed()
					}
				}
				if stood == 0 {
					t.Error("no outcome stood")
				}
				for _, c := range open {
					c.Release()
				}
				g.mend()
				writers.Wait()
				time.Sleep(3 * ample)
				g.releaseDoubted()
				g.wantSettled()
				g.eachServer(func(s *server) {
					if len(s.pins)+len(s.waiters) > 0 || s.timed != 0 {
						t.Errorf("%s is left with %d pins and %d waiters, %d of them timed", s.name, len(s.pins), len(s.waiters), s.timed)
					}
				})
			})
		})
	}
}

// watched is a change with the outcomes that have yet to fall.
type watched struct {
	*change
	outcomes []Outcome
}

// checkOutcomes compares those that stand, and a new one, with the answers under the lock. It returns how many stood.
func (c *watched) checkOutcomes() int {
	c.outcomes = slices.DeleteFunc(c.outcomes, func(o Outcome) bool { return !o.Stands() })
	stood := len(c.outcomes)
	if o := c.Outcome(); o != nil && !slices.Contains(c.outcomes, o) {
		c.outcomes = append(c.outcomes, o)
	}
	for _, o := range c.outcomes {
		for _, id := range c.segment.Online {
			got, known := o.Of(id, c.segment.ID)
			want := Answer{c.Confirmed(id, c.segment.ID), c.member.Report(id, c.segment.ID)}
			if !known || got.Confirmed != want.Confirmed || got.Confirmed && got != want {
				c.rig.t.Errorf("of %s on server %d an outcome says %+v, and the roster %+v", c.segment.Name, id, got, want)
			}
		}
	}
	return stood
}

// wantNoWaiterMissed holds since a tick no longer checks a waiter that only its server can settle.
func (g *rig) wantNoWaiterMissed() {
	g.eachServer(func(s *server) {
		for _, w := range s.waiters {
			was := w.settled
			if w.check(); w.settled != was {
				g.t.Errorf("nothing woke a waiter of %s", s.name)
			}
		}
	})
}

// eachServer calls do under the lock, with what each member knows of each server.
func (g *rig) eachServer(do func(*server)) {
	for _, m := range g.members {
		m.mu.Lock()
		for _, s := range m.servers {
			do(s)
		}
		m.mu.Unlock()
	}
}
