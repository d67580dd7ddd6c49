package sidecar

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnUnloadThatWaitsInTheEngineDeletesNothingOnceItsLeaveHasLapsed(t *testing.T) {
	for name, c := range map[string]struct{ plain, renewed bool }{
		"the engine has a clock":           {},
		"it has none":                      {plain: true},
		"it has one, and leave is renewed": {renewed: true},
		"it has none, and it is renewed":   {plain: true, renewed: true},
	} {
		t.Run(name, func(t *testing.T) {
			const life = 20 * time.Millisecond
			e := enginetest.Start(t, "s1")
			if c.plain {
				e.UsePlainFence()
			}
			r := start(t, e, t.TempDir())
			must(t, r.load(t.Context(), 1, "a"))
			var sent atomic.Bool
			others := make(chan struct{}, 2)
			r.interceptIf(t, e, func(w http.ResponseWriter, req *http.Request) {
				if !enginetest.UnloadsIDs(req) {
					e.ServeHTTP(w, req)
					signal(others)
					return
				}
				sent.Store(true)
				time.Sleep(2 * life)
				for i := 0; i < 2 && c.plain && !c.renewed; i++ { // One read the fence, and one overtakes this.
					select {
					case <-others:
					case <-req.Context().Done():
					}
				}
				e.ServeHTTP(w, req)
			}, func(req *http.Request) bool { return req.URL.Path == unloadPath })

			asked := 0
			err := r.UnloadWithin([]uint64{1}, func() (bootclock.Instant, error) {
				if asked++; asked == 1 {
					return bootclock.Now().Add(life), nil
				} else if c.renewed {
					return always()
				}
				return 0, errors.New("the stand-in is lost")
			})
			kept := !c.renewed
			if !sent.Load() || (err != nil) != kept || (len(e.Held()) == 1) != kept || r.vouches(1) != kept {
				t.Errorf("the unload was sent: %t, gave %v, and left %v, which counts: %t", sent.Load(), err, e.Held(), r.vouches(1))
			}
		})
	}
}

func TestAPausedEngineWithNoClockDeletesNothingOnceItsLeaveHasLapsed(t *testing.T) {
	e := enginetest.Start(t, "s1")
	e.UsePlainFence()
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	var asked atomic.Int32
	lapsed, served := make(chan struct{}), make(chan struct{})
	r.interceptIf(t, e, func(w http.ResponseWriter, req *http.Request) {
		if enginetest.UnloadsIDs(req) {
			defer close(served)
			<-lapsed
		} else {
			<-served // It takes requests in the order in which they were sent.
		}
		e.ServeHTTP(w, req)
	}, func(*http.Request) bool { return asked.Load() > 0 })
	t.Log(r.UnloadWithin([]uint64{1}, func() (bootclock.Instant, error) {
		if asked.Add(1) == 1 {
			return bootclock.Now(), nil
		}
		close(lapsed)
		return 0, errors.New("the stand-in is lost")
	}))
	testkit.KnownBug(t, "an engine that checks no deadline deletes a copy after its leave has lapsed", len(e.Held()) == 0)
}

func TestAnEngineThatAlwaysChecksAnUnloadLateStillUnloads(t *testing.T) {
	const life = 20 * time.Millisecond
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	var sent atomic.Int32
	r.interceptIf(t, e, func(w http.ResponseWriter, req *http.Request) {
		if enginetest.UnloadsIDs(req) {
			sent.Add(1)
			time.Sleep(2 * life)
		}
		e.ServeHTTP(w, req)
	}, func(req *http.Request) bool { return req.URL.Path == unloadPath })
	t.Log(r.UnloadWithin([]uint64{1}, func() (bootclock.Instant, error) {
		if sent.Load() >= 5 {
			return 0, errors.New("five leaves have lapsed")
		}
		return bootclock.Now().Add(life), nil
	}))
	if sent.Load() == 0 {
		t.Fatal("no unload was sent")
	}
	testkit.KnownBug(t, "an engine that outwaits every leave never unloads", len(e.Held()) == 1)
}
