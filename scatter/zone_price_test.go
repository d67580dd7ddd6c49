package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

func TestTheLocalZoneIsLeftForALongWaitAndNotForAShortOne(t *testing.T) {
	const local, remote = 0, 1
	for wait, want := range map[time.Duration]placement.ServerID{0: local, 15 * ms: local, 100 * ms: remote} {
		m := zoned().commit(placement.TableDelta{Settings: placement.Attrs{plan.SettingPreferZone: plan.LocalZone}, Put: replicated(1, local, remote)})
		f := newFleet(t, m, scatter.Config{Zone: "east"})
		f.takes = func(placement.ServerID, int) time.Duration { return 20 * ms }
		f.learn(1)
		busy := scatter.Load{Wait: wait, Pace: 1, Workers: 4}

		// The router may learn of the wait from the request itself, or beforehand.
		request := f.ask(all).one()
		f.c.Heard(f.now, local, &busy, false)
		f.Queued(f.now, request.Ticket, wait)
		for _, moved := range f.requests() {
			request = moved
		}
		if next := f.ask(all).one(); request.Server != want || next.Server != want {
			t.Errorf("behind a wait of %v, a request ended on server %d, and the next went to %d", wait, request.Server, next.Server)
		}
	}
}
