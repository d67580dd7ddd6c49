package sidecar

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/placement"
)

// failToStore has each load leave an id listed and then fail, as when the engine's disk is full.
func (r *rig) failToStore(t *testing.T, e *enginetest.Engine, id string) {
	r.intercept(t, e, "/load", func(w http.ResponseWriter, _ *http.Request) {
		e.Gain(id, "a")
		http.Error(w, "no space left on device", http.StatusInternalServerError)
	})
}

func TestACopyThatAFailedReloadHasListedIsNotConfirmed(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		e, dir := enginetest.Start(t, "s1"), t.TempDir()
		r := start(t, e, dir)
		must(t, r.load(t.Context(), 1, "a"))
		e.Lose("1")
		r.expect(t, "lost[1] resume")
		r.failToStore(t, e, "1")
		for range 2 {
			if r.load(t.Context(), 1, "a") == nil {
				t.Fatal("a load succeeded, though the engine failed each")
			}
			if restarts {
				r = r.restart(t, e, dir)
				r.failToStore(t, e, "1")
			}
			if r.check(t); r.vouches(1) {
				t.Fatalf("restarted %t: the copy counts", restarts)
			}
		}
		r = r.restart(t, e, dir)
		must(t, r.load(t.Context(), 1, "a"))
		if r = r.restart(t, e, dir); !r.vouches(1) {
			t.Error("the copy does not count after a load that succeeded")
		}
	}
}

func TestAStoredCopyIsNotUnloadedForASpareWhoseLoadFailed(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := loseFolder(t, placement.FirstUniqueID)
		if f.reload(t) == nil {
			t.Fatal("the spare took over, though it is behind")
		}
		// It is lost, and its next load fails only once it has caught up.
		f.e.Lose(f.spare)
		f.e.Stall(f.spare, 2000)
		f.intercept(t, f.e, "/load", func(w http.ResponseWriter, req *http.Request) {
			f.e.ServeHTTP(discard{w}, req)
			http.Error(w, "no space left on device", http.StatusInternalServerError)
		})
		failing := f.engine.http
		f.e.BeforeReply(func(path string) {
			if path == unloadPath {
				t.Errorf("restarted %t: the stored copy was unloaded", restarts)
			}
		})
		for range 3 {
			if f.reload(t) == nil {
				t.Fatal("a load succeeded, though the engine failed each")
			}
			if restarts {
				f.rig = f.restart(t, f.e, f.dir)
				f.engine.http = failing
				f.check(t)
			}
		}
		if len(f.e.Held()) != 2 {
			t.Errorf("the engine has %v", f.e.Held())
		}
	}
}

// discard drops a reply.
type discard struct{ http.ResponseWriter }

func (discard) WriteHeader(int)             {}
func (discard) Write(p []byte) (int, error) { return len(p), nil }

func TestASpareThatWasLoadedIsNotStartedAgainAfterARestart(t *testing.T) {
	f := loseFolder(t, placement.FirstUniqueID)
	if f.reload(t) == nil {
		t.Fatal("the spare took over, though it is behind")
	}
	f.rig = f.restart(t, f.e, f.dir)
	f.check(t)
	f.intercept(t, f.e, "/load", func(http.ResponseWriter, *http.Request) { t.Error("the engine got a load") })
	if err := f.reload(t); !errors.Is(err, errCatchingUp) {
		t.Errorf("the load gave %v", err)
	}
}

func TestAnUnloadedCopysProgressIsNotReported(t *testing.T) {
	for _, crossed := range []bool{false, true} {
		e := enginetest.Start(t, "s1")
		f := &lostFolder{rig: start(t, e, t.TempDir()), growing: segment(1, "a")}
		f.growing.Growing = true
		must(t, f.reload(t))
		f.check(t)
		if f.Progress()[1] == 0 {
			t.Fatal("the copy has no progress")
		}
		unload := func(string) {
			e.BeforeReply(nil)
			must(t, f.Unload([]uint64{1}))
		}
		if crossed { // By a listing from before the unload.
			e.BeforeReply(unload)
			f.check(t)
		} else {
			unload("")
		}
		if got := fmt.Sprint(f.Progress()); got != "map[]" {
			t.Errorf("crossed %t: progress is %s", crossed, got)
		}
	}
}
