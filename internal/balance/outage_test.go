package balance

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
)

// threeZones has twelve servers, and 1,600 segments in four partitions. Each partition is whole on one
// server of each zone. So the budget is 240 extra replicas, and 720 in an outage.
func threeZones(t *testing.T, settings string, zones ...string) *world {
	w := newWorld(t, slices.Repeat(zones, 4)...)
	w.fill("t", 1600, func(i int) []serverID {
		return []serverID{serverID(i % 4 * 3), serverID(i%4*3 + 1), serverID(i%4*3 + 2)}
	})
	w.set("t", "replicas=3 "+settings)
	return w
}

func (w *world) loseZone() {
	w.away = []serverID{0, 3, 6, 9}
	w.edit(kill, w.away...)
}

func (w *world) regainZone() {
	w.edit(revive, w.away...)
	w.away = nil
}

func TestWhileAZoneIsAwayCopiesFollowTheHeatAndNothingIsRepaired(t *testing.T) {
	for _, zones := range [][]string{{"a", "b", "c"}, plain(3)} {
		for _, settings := range []string{"", "group_size=4"} {
			t.Run(fmt.Sprint(zones, settings), func(t *testing.T) {
				t.Parallel()
				w, p := threeZones(t, settings, zones...), newPlanner()
				w.loseZone()
				// Together these want more than the budget, so each must take from the last.
				for w.hot = range 4 {
					w.endure(demand{workers: 20, newest: 100}, 40, p)
					if running := w.fewest(100) - 1; running < 5 || w.extra() <= 240 || w.extra() > 720 {
						t.Fatalf("partition %d is on %d running servers, with %d extra replicas", w.hot, running, w.extra())
					}
				}
				w.endure(demand{}, 600, p)
				w.says(fmt.Sprint("extra ", w.extra(), "."), "extra 0.")
				has := w.weights()
				w.says(fmt.Sprint(has[0], has[3], has[6], has[9]), "400 400 400 400")
			})
		}
	}
}

func TestWhenTheZoneReturnsNewHeatHasRoomWhileTheLargerBudgetIsGivenBack(t *testing.T) {
	w, p := threeZones(t, "", "a", "b", "c"), newPlanner()
	w.loseZone()
	w.endure(demand{workers: 20, newest: 100}, 40, p)
	if w.extra() <= 240 {
		t.Errorf("%d extra replicas, on a budget of 720", w.extra())
	}
	w.regainZone()
	w.hot = 1
	hot := demand{workers: 30, newest: 16}
	w.endure(hot, 2, p)
	if w.fewest(16) <= 3 {
		t.Error("the first second of new heat copied nothing")
	}
	w.endure(hot, 70, p)
	if w.extra() > 240 || w.fewest(16) < 6 {
		t.Errorf("%d extra replicas, on a budget of 240, and a hot segment has %d", w.extra(), w.fewest(16))
	}
}

func TestInAnOutageTheLastTwoRunningCopiesStayAndCountAgainstTheBudget(t *testing.T) {
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.away = []serverID{0, 1, 2, 3}
	w.edit(kill, w.away...)
	for w.hot = range 4 {
		w.endure(demand{workers: 20, newest: 250}, 20, p)
		w.endure(demand{}, 400, p)
	}
	if w.extra() == 0 || w.extra() > 720 {
		t.Errorf("%d extra replicas, on a budget of 720", w.extra())
	}
	w.regainZone()
	w.endure(demand{}, 10, p)
	w.says(fmt.Sprint("extra ", w.extra(), "."), "extra 0.")
}

func TestAServerCanBeDrainedInAnOutage(t *testing.T) {
	for _, settings := range []string{"", "group_size=4", "policy=strict_groups"} {
		w := threeZones(t, settings, "a", "b", "c")
		w.fill("all", 1, ring(12, 12))
		w.set("all", "replicas=all")
		w.loseZone()
		w.edit(drain, 1)
		w.says(w.settle(), "4 servers are down together")
		if has := w.weights(); w.added != 400 || has[1] != 0 || has[4]+has[7]+has[10] != 1603 {
			t.Errorf("with %q the servers have %v, after %d copies", settings, has, w.added)
		}
	}
}

func TestInAnOutageTheServersThatAreLeftGetOnlyTheirOwnShare(t *testing.T) {
	w, p := even(t, plain(10)...), newPlanner()
	w.edit(kill, 2, 3, 4, 5, 6, 7, 8, 9)
	w.set("t", "replicas=3")
	w.says(w.settle(p), "8 servers are down together")
	if has := w.weights(); max(has[0], has[1]) > 20 {
		t.Errorf("the servers have %v, and a share is 18", has)
	}
	w.edit(revive, 2, 3, 4, 5, 6, 7, 8, 9)
	w.says(w.settle(p), "")
	w.checkTargets()
}

// The world checks each step on the way.
func TestNoOutageCostsATargetOrLeavesAnythingBehind(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			w := threeZones(t, []string{"", "group_size=4", "policy=strict_groups", "require_zone=local"}[seed%4], "a", "b", "c")
			planners, d := []*Planner{newPlanner(), newPlanner()}, demand{}
			for range 200 {
				switch random.IntN(40) {
				case 0, 1, 2:
					w.hot, d = random.Int32N(4), demand{workers: 40 * random.Float64(), newest: 1 + random.IntN(200)}
				case 3:
					planners[random.IntN(2)] = newPlanner()
				case 4, 5:
					w.loseZone()
				case 6:
					w.regainZone()
				case 7:
					w.edit(drain, 1)
				}
				slices.Reverse(planners)
				w.endure(d, 1, planners...)
			}
			w.regainZone()
			w.endure(demand{}, 400, planners...)
			w.says(w.settle(planners...), "")
			w.checkTargets()
		})
	}
}

type nobodyThere struct{}

func (nobodyThere) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("connection refused")
}

func TestAWatchingBalancerWaitsForAStoreThatIsAwayAtItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opts := Defaults
		opts.Watch = true
		opts.Store = &client.Store{URLs: []string{"http://127.0.0.1:1"}, HTTP: &http.Client{Transport: nobodyThere{}}}
		ctx, stop := context.WithCancel(t.Context())
		time.AfterFunc(10*time.Minute, stop)
		if _, err := Run(ctx, opts); err != nil || ctx.Err() == nil {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestASingleRunDoesNotWaitForLoadsThatAnOutageHasStopped(t *testing.T) {
	for _, settings := range []string{"", "group_size=4", "policy=strict_groups", "replicas=all"} {
		w := threeZones(t, settings, "a", "b", "c")
		w.edit(drain, 0, 1)
		w.round(500, newPlanner())
		w.away = []serverID{3, 6, 9}
		w.edit(kill, w.away...)
		limits := Defaults.Limits
		limits.Once = true
		w.says(w.settle(NewPlanner(limits)), "3 servers are down together")
	}
}
