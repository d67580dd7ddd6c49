package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestAConfirmationSettlesEveryTicketThatWaitsForItBeforeTheNextTick(t *testing.T) {
	for _, tickets := range []int{1, 2} {
		run(t, 1, func(t *testing.T, g *rig) {
			const load = tick / 7
			g.servers[0].delay.Store(int64(load))
			c, began := g.begin("s", 0), time.Now()
			all := []*Ticket{c.Ticket}
			for len(all) < tickets {
				all = append(all, c.member.Load([]Load{{Table: table, Segment: &c.segment}}, false))
			}
			for _, ticket := range all {
				if err := ticket.Wait(t.Context()); err != nil || time.Since(began) >= 2*load {
					t.Errorf("one of %d tickets waited %v: %v", tickets, time.Since(began), err)
				}
				ticket.Release()
			}
		})
	}
}

func TestATablesSettingsHaveOnlyItsOwnSegmentsWeighed(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0, 1)
		g.servers[1].stall()
		time.Sleep(5*time.Second + tick/2)
		g.write(func(*placement.Snapshot) *placement.Delta {
			return &placement.Delta{Tables: []placement.TableDelta{{Name: table, Settings: placement.Attrs{plan.SettingMaxLag: "2s"}}}}
		})
		g.leader.Load().Reweigh(t.Context(), "another")
		g.wantPlaced(growing, "[0 1] []")
		g.leader.Load().Reweigh(t.Context(), table)
		g.wantPlaced(growing, "[0] [1]")
	})
}

// BenchmarkConfirm takes one confirmation from a server that so many changes wait for.
func BenchmarkConfirm(b *testing.B) {
	for _, backlog := range []uint64{1, 400} {
		b.Run(fmt.Sprint(backlog), func(b *testing.B) {
			r := growingFleet(b)
			s := r.numbered(0)
			for id := range backlog {
				w := &waiter{ticket: &Ticket{roster: r, pending: 2, bulk: true}, server: s, loads: []*Load{{Segment: &placement.Segment{ID: id}}}}
				w.pins, s.waiters = s.pinAll(w), append(s.waiters, w)
			}
			for confirmation := (holdings.Message{IDs: []uint64{0}}); b.Loop(); {
				r.confirm(s.session, confirmation)
			}
		})
	}
}
