package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// travel has a round trip to each server end, which spent so long on its link.
func (f *fleet) travel(transit time.Duration, servers ...placement.ServerID) {
	for _, server := range servers {
		f.c.Heard(f.now, server, &f.load, true)
		f.c.RoundTrip(f.now, server, transit, &scatter.Report{Load: f.load})
	}
}

// Results come faster than the link can carry them, so each waits longer than the last.
func TestALinkThatIsTooNarrowForItsResultsIsAvoided(t *testing.T) {
	f := newFleet(t, source(replicated(1, 0, 2, 4)...), scatter.Config{}).learn(1)
	// One is asked for each 10 ms, and takes 100 ms to cross.
	for transit := 100 * ms; transit < 900*ms; transit += 90 * ms {
		f.now = f.now.Add(100 * ms)
		f.travel(transit, 0)
		f.travel(0, 2, 4)
	}
	asked := 0
	for range 100 {
		f.run(firstOf(1))
		f.wantAll(1)
		if f.asked[0].Server == 0 {
			asked++
		}
	}
	if asked > 1 {
		t.Errorf("%d queries of 100 used the link on which results queue up", asked)
	}
}

func TestALastResortIsAskedThoughOtherReplicasQueueForEver(t *testing.T) {
	const segments, plans = 71, 5000 // About one plan in 150 shows it.
	refused := false
	for i := 0; i < plans && !refused; i++ {
		f := newFleet(t, source(replicated(segments, 0, 2, 4)...), scatter.Config{}).learn(segments)
		q := firstOf(segments)
		q.Timeout = 5 * time.Second
		broke := false
		for f.ask(q); !f.Done(); {
			requests := f.requests()
			for _, request := range requests {
				switch {
				case request.Server != 0:
					f.Queued(f.now, request.Ticket, q.Timeout)
				case broke:
					f.answer(request, linear(0, len(request.IDs)))
				default:
					broke = true
					f.Broke(f.now, request.Ticket)
				}
			}
			if len(requests) == 0 {
				f.now = f.Wake()
				f.beat(0, 2, 4)
				f.Tick(f.now)
			}
		}
		refused = f.Outcome().Status != scatter.Complete
	}
	if refused {
		t.Error("queues on other replicas left no time for a server whose old connection broke")
	}
}

// With many servers, each is asked so seldom that every request tries its link.
func TestHedgesKeepToTheirBudgetWhenEveryServerIsFarAway(t *testing.T) {
	const learning, queries, transit = 200, 6000, 30 * ms
	f := newFleet(t, source(replicated(1, 0, 2, 4)...), scatter.Config{})
	hedges := 0
	for i := -learning; i < queries; i++ {
		if i == 0 {
			hedges = 0 // The router has only now learnt how long the way is.
		}
		f.now = f.now.Add(time.Second)
		f.ask(firstOf(1))
		request, report := f.one(), scatter.Report{Load: idle, Ran: ms}
		if i > 0 && i%2 == 1 {
			report.Queued = 60 * ms
		}
		due := f.now.Add(transit + report.Queued + report.Ran)
		for f.Wake().Before(due) {
			f.now = f.Wake()
			f.Tick(f.now)
			hedges += len(f.requests())
		}
		f.now = due
		f.travel(transit, request.Server)
		f.Reported(f.now, request.Ticket, request.IDs, nil, &report)
		f.wantAll(1)
	}
	if most := 200 + queries*4/100; hedges == 0 || hedges > most {
		t.Errorf("%d hedges, want up to %d", hedges, most)
	}
	t.Log(hedges, "hedges")
}
