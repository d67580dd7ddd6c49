package sidecar

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

// A refusal of a second request would say nothing of the first, which the engine may still be running.
func TestAnUnloadWhoseConnectionBreaksIsNotTakenForRefused(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	var unloads atomic.Int32
	r.intercept(t, e, "/unload", func(w http.ResponseWriter, req *http.Request) {
		if unloads.Add(1) == 1 {
			hangUp(w, req)
		}
		http.Error(w, "no backend", http.StatusServiceUnavailable)
	})
	must(t, r.load(t.Context(), 1, "a")) // It leaves a connection open.
	if r.Unload([]uint64{1}) == nil {
		t.Fatal("the unload succeeded")
	}
	r.check(t)
	if r.vouches(1) || unloads.Load() != 1 {
		t.Fatalf("after %d requests, the copy counts: %t", unloads.Load(), r.vouches(1))
	}
}
