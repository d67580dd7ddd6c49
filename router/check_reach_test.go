package router

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/readiness"
	"github.com/tidemark/tidemark/placement"
)

// wentOut has two routers check one server for 20 s, the second starting later, and says when each first went out, if it did.
func wentOut(t *testing.T, later time.Duration, dial func(ctx context.Context, router int, since time.Duration) bool) (after [2]time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		server, began := readiness.Replicas{1}, time.Now()
		var panels [2]readiness.Panel
		var routers sync.WaitGroup
		for i := range panels {
			routers.Go(func() {
				var own reach
				for time.Sleep(time.Duration(i) * later); time.Since(began) < 20*time.Second; time.Sleep(checkGap) {
					reached, steady := own.round(t.Context(), server, func(ctx context.Context, _ placement.ServerID) bool { return dial(ctx, i, time.Since(began)) })
					found := readiness.Findings{Reached: steady}
					if len(reached) == 0 {
						found.Unreached = []readiness.Replicas{server}
					}
					panels[i].Checked(time.Now(), found)
					standing := panels[i].Standing(time.Now())
					panels[1-i].Hear(time.Now(), readiness.Word{Findings: found, Blamed: standing.Blamed})
					if standing.Out && after[i] == 0 {
						after[i] = time.Since(began)
					}
				}
			})
		}
		routers.Wait()
	})
	return after
}

func TestAServerThatRunsOnlyForMomentsTakesNoRouterOut(t *testing.T) {
	const ms = time.Millisecond
	for _, runs := range []time.Duration{2 * ms, 50 * ms, 200 * ms} {
		for pause := 300 * ms; pause <= 2*time.Second; pause += 50 * ms {
			for later := 7 * ms; later < checkGap+checkTimeout; later += 60 * ms {
				after := wentOut(t, later, func(ctx context.Context, _ int, since time.Duration) bool {
					stalled := pause - since%(pause+runs)
					if stalled <= 0 { // A timer that is due at once can crash the race detector in a bubble.
						return true
					}
					select {
					case <-time.After(stalled):
						return true
					case <-ctx.Done():
						return false
					}
				})
				if after != [2]time.Duration{} {
					t.Fatalf("it runs for %v after each %v, and routers %v apart went out after %v", runs, pause, later, after)
				}
			}
		}
	}
}

func TestARouterThatAloneMissesAServerGoesOutAfterTwoRounds(t *testing.T) {
	after := wentOut(t, checkTimeout, func(ctx context.Context, router int, _ time.Duration) bool {
		if router == 0 {
			<-ctx.Done()
		}
		return router != 0
	})
	if after != [2]time.Duration{2*checkTimeout + checkGap} {
		t.Errorf("they went out after %v", after)
	}
}
