package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// offer sends statements in an open loop for 10 s, to a gateway that answers 5,000 a second but stands still for a while after the first.
// It returns how many were refused, and the longest that any took.
func offer(t *testing.T, client string, perSecond int, pause time.Duration) (refused int, longest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		p, core, stalls := newPlaces(256, 8), make(chan struct{}, 1), true
		var all sync.WaitGroup
		var mu sync.Mutex
		start := time.Now()
		for range 10 * perSecond {
			all.Go(func() {
				began := time.Now()
				give, refusal := p.take(t.Context(), client)
				if refusal == nil {
					core <- struct{}{}
					if stalls && time.Since(start) > time.Second {
						stalls = false
						time.Sleep(pause)
					}
					time.Sleep(time.Second / 5000)
					<-core
					give()
				}
				mu.Lock()
				defer mu.Unlock()
				if longest = max(longest, time.Since(began)); refusal != nil {
					refused++
				}
			})
			time.Sleep(time.Second / time.Duration(perSecond))
		}
		if all.Wait(); len(p.clients) > 0 {
			t.Errorf("it kept the lines of %v", p.clients)
		}
	})
	return refused, longest
}

func TestAPauseAtNineTenthsOfThePeakRefusesNothing(t *testing.T) {
	if refused, _ := offer(t, "", 4500, 150*time.Millisecond); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
	if refused, _ := offer(t, "acme", 1000, 100*time.Millisecond); refused > 0 {
		t.Errorf("%d of one tenant's were refused", refused)
	}
}

func TestAnOverloadThatLastsIsRefusedAndTheRestAreAnswered(t *testing.T) {
	refused, longest := offer(t, "", 7500, 0)
	if answered := 75_000 - refused; answered < 49_000 || refused < 15_000 || longest > burst+100*time.Millisecond {
		t.Errorf("%d were answered and %d refused, within %v", answered, refused, longest)
	}
}
