package sidecar

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnUnloadChecksItsLeaveAfterItsLastWait(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	lapsed := errors.New("lapsed")
	err := r.UnloadWithin([]uint64{1}, func() (bootclock.Instant, error) {
		if r.engine.unloading.TryLock() {
			r.engine.unloading.Unlock()
			t.Error("it has yet to wait for other unloads")
		}
		return 0, lapsed
	})
	if !errors.Is(err, lapsed) || e.Held()["1"] != "a" || !r.vouches(1) {
		t.Errorf("the unload gave %v, and left %v, which counts: %t", err, e.Held(), r.vouches(1))
	}
}

func TestAnIDThatAQueryFindsMissingPutsTheListingInDoubt(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	r.expect(t, "resume")
	for _, held := range []bool{true, false} {
		_, err := r.query(t.Context(), nil, &dataserver.Request{IDs: []uint64{1}})
		if must(t, err); r.Vouches() != held {
			t.Errorf("the engine has the id: %t, and the sidecar vouches: %t", held, r.Vouches())
		}
		e.Lose("1")
	}
	if r.expect(t, "lost[1]"); !r.Vouches() {
		t.Error("a new listing did not end the doubt")
	}
}

func TestAnEngineWhoseListingHangsStandsInForNone(t *testing.T) {
	t.Parallel()
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	r.expect(t, "resume")
	hung, release := context.WithTimeout(t.Context(), time.Minute)
	e.BeforeReply(func(string) { <-hung.Done() })
	var listing sync.WaitGroup
	defer listing.Wait()
	defer release()
	listing.Go(func() { r.check(t) })
	for r.Vouches() {
		if !backoff.Sleep(hung, 10*time.Millisecond) {
			t.Fatal("the sidecar still vouches for it")
		}
	}
}

func TestAnEngineThatIsAlwaysSlowStandsInUntilItsListingIsTooOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s storage
		asked := s.assurance.inquire()
		time.Sleep(5 * time.Second)
		s.assurance.settle(asked)
		for _, want := range []bool{true, false} {
			time.Sleep(engineSilence)
			if s.assurance.lapse(); s.Vouches() != want {
				t.Errorf("it vouches: %t", !want)
			}
		}
	})
}

func TestAnEngineWhoseListingsTakeTwelveSecondsCanStandIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vouches := func(listing time.Duration) bool {
			var s storage
			for range 3 {
				asked := s.assurance.inquire()
				time.Sleep(listing)
				s.assurance.settle(asked)
			}
			s.assurance.lapse()
			return s.Vouches()
		}
		if !vouches(10 * time.Second) {
			t.Fatal("a listing of 10 s does not count as it arrives")
		}
		testkit.KnownBug(t, "a listing of 12 s is too old as it arrives, so no drain that counts on the engine passes", !vouches(12*time.Second))
	})
}

func TestAListingThatHungDoesNotCountAfterOneThatWasOnlyLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s storage
		vouchesAfter := func(listing time.Duration) bool {
			asked := s.assurance.inquire()
			time.Sleep(listing)
			s.assurance.settle(asked)
			return s.Vouches()
		}
		if !vouchesAfter(4*time.Second) || vouchesAfter(25*time.Second) {
			t.Error("want it to vouch after the first listing alone")
		}
	})
}

func TestNoListingCountsLongAfterItWasMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s storage
		for range 2 {
			asked := s.assurance.inquire()
			time.Sleep(25 * time.Second) // The reply is held up, and a copy that it names is lost.
			s.assurance.settle(asked)
		}
		if s.Vouches() {
			t.Error("the second of two listings that were held up for 25 s lets other copies be unloaded")
		}
	})
}
