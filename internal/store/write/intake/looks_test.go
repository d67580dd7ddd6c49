package intake

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/store/consensus/peers"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
)

// newcomer is others, and a router far behind that connects to one member.
type newcomer struct {
	others
	at     atomic.Value // The member's name.
	first  atomic.Bool  // Another is far behind, at "self".
	paused atomic.Bool  // "ready" takes calls and answers none.
}

func (o *newcomer) rear(member string) (rear hub.Rear) {
	if o.at.Load() == member || member == "self" && o.first.Load() {
		rear.Delayed = hub.Straggler{Present: true, Name: "slow"}
	}
	return rear
}

func (o *newcomer) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(r.URL.Path, RearPath) {
		return o.others.RoundTrip(r)
	}
	if r.URL.Host == "ready" && o.paused.Load() {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(o.rear(r.URL.Host))
	time.Sleep(3 * time.Millisecond) // The answer is old when it arrives.
	return w.Result(), err
}

// leading runs a test on the intake of a member that has been watching the others for a while.
func (o *newcomer) leading(t *testing.T, test func(context.Context, *Intake)) {
	synctest.Test(t, func(t *testing.T) {
		p := peers.New(peers.Config{Self: "self", Members: []string{"self", "loading", "ready"}, Seats: o, HTTP: &http.Client{Transport: o}})
		in := New(Config{Self: "self", Peers: p, QuorumHead: noQuorum, Rear: func(string, uint64) hub.Rear { return o.rear("self") }})
		ctx, stop := context.WithTimeout(t.Context(), 4*time.Second)
		defer func() { stop(); time.Sleep(time.Second) }()
		go p.Run(ctx)
		go in.Run(ctx)
		time.Sleep(time.Second)
		test(ctx, in)
	})
}

func TestAWriterWaitsForARouterThatConnectedJustBeforeItsChange(t *testing.T) {
	for _, member := range []string{"self", "ready"} {
		for phase := time.Duration(0); phase < 60*time.Millisecond; phase += 7 * time.Millisecond {
			o := new(newcomer)
			o.leading(t, func(ctx context.Context, in *Intake) {
				time.Sleep(phase)
				o.at.Store(member)
				ctx, giveUp := context.WithTimeout(ctx, 2*wordLasts)
				defer giveUp()
				if in.awaitServed(ctx, othersHead) == nil {
					t.Errorf("at %v: acknowledged, and a router of %q lacks the version", phase, member)
				}
			})
		}
	}
}

func TestAWriterDoesNotWaitForTheNextRegularLook(t *testing.T) {
	new(newcomer).leading(t, func(ctx context.Context, in *Intake) {
		for range 100 {
			began := time.Now()
			if err := in.awaitServed(ctx, othersHead); err != nil || time.Since(began) > 10*time.Millisecond {
				t.Errorf("got %v after %v", err, time.Since(began))
			}
		}
	})
}

func TestAPausedMemberHoldsUpWritersOnceAndBriefly(t *testing.T) {
	o := new(newcomer)
	o.leading(t, func(ctx context.Context, in *Intake) {
		o.paused.Store(true)
		for _, limit := range []time.Duration{wordLasts, 10 * time.Millisecond} {
			began := time.Now()
			if err := in.awaitServed(ctx, othersHead); err != nil || time.Since(began) > limit {
				t.Errorf("got %v after %v, want at most %v", err, time.Since(began), limit)
			}
		}
	})
}

func TestAWriterWaitsForARouterThatConnectedWhileItWaitedForAnother(t *testing.T) {
	for phase := time.Duration(0); phase < 60*time.Millisecond; phase += 7 * time.Millisecond {
		o := new(newcomer)
		o.leading(t, func(ctx context.Context, in *Intake) {
			o.first.Store(true)
			go func() {
				time.Sleep(100*time.Millisecond + phase)
				o.at.Store("ready")
				time.Sleep(10 * time.Millisecond)
				o.first.Store(false)
			}()
			ctx, giveUp := context.WithTimeout(ctx, 2*wordLasts)
			defer giveUp()
			if in.awaitServed(ctx, othersHead) == nil {
				t.Errorf("at %v: acknowledged, and a router lacks the version", phase)
			}
		})
	}
}
