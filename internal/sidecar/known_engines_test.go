package sidecar

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnUnloadThatWaitsInTheEngineDeletesNothingOnceItsLeaveHasLapsed(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	var lapsed atomic.Bool
	r.intercept(t, e, unloadPath, func(w http.ResponseWriter, req *http.Request) {
		lapsed.Store(true) // The stand-in is lost while the order waits for its turn.
		e.ServeHTTP(w, req)
	})
	err := r.UnloadIf([]uint64{1}, func() error {
		if lapsed.Load() {
			return errors.New("lapsed")
		}
		return nil
	})
	if !lapsed.Load() {
		t.Fatalf("the unload was never sent: %v", err)
	}
	testkit.KnownBug(t, "an engine deletes a copy after the leave to unload it has lapsed", len(e.Held()) == 0)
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
		testkit.KnownBug(t, "a listing of over 11 s is too old as it arrives, so its copies stand in for none", !vouches(12*time.Second))
	})
}
