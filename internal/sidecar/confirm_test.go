package sidecar

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// vouches reports whether the holder would confirm an id without a load.
func (r *rig) vouches(id uint64) bool {
	_, held := r.Lookup(id)
	return held && !r.NeedsLoad(id)
}

// intercept has the rig's requests to one path go to handler, and not to the engine. Unloads of no ids still go there.
func (r *rig) intercept(t *testing.T, e *enginetest.Engine, path string, handler http.HandlerFunc) {
	r.interceptIf(t, e, handler, func(req *http.Request) bool {
		return req.URL.Path == path && (path != unloadPath || enginetest.UnloadsIDs(req))
	})
}

func (r *rig) interceptIf(t *testing.T, e *enginetest.Engine, handler http.HandlerFunc, takes func(*http.Request) bool) {
	proxy := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(e.URL)))
	r.engine.http = engineAt(t, serve(t, func(w http.ResponseWriter, req *http.Request) {
		if takes(req) {
			handler(w, req)
		} else {
			proxy.ServeHTTP(w, req)
		}
	})).http
}

func (r *rig) restart(t *testing.T, e *enginetest.Engine, dir string) *rig {
	must(t, r.catalog.close())
	return start(t, e, dir)
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestAnOrderSucceedsOnlyWithAWholeObjectInReply(t *testing.T) {
	for reply, succeeds := range map[string]bool{``: false, `{`: false, `<html>It works!</html>`: false, `{}{`: false, `{}`: true, `{"took":3}` + "\n": true} {
		e := engineAt(t, replying(t, replyHead+reply))
		for _, err := range []error{e.load(t.Context(), []client.SegmentInfo{{ID: 1}}), e.order(t.Context(), unloadPath, formatUnload("", []uint64{1}, "f", nil))} {
			if (err == nil) != succeeds {
				t.Errorf("%q: got %v", reply, err)
			}
		}
	}
}

func TestALoadThatNoListingShowsIsNotHeld(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	r.intercept(t, e, "/load", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{}`) })
	if err := r.load(t.Context(), 1, "a"); err == nil || r.vouches(1) {
		t.Errorf("the load gave %v, and is held: %t", err, r.vouches(1))
	}
}

func TestACopyWhoseUnloadMayBeRunningIsNeverConfirmed(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		e, dir := enginetest.Start(t, "s1"), t.TempDir()
		r := start(t, e, dir)
		must(t, r.load(t.Context(), 1, "a"))
		r.intercept(t, e, "/unload", hangUp)
		if r.Unload([]uint64{1}) == nil {
			t.Fatal("the unload succeeded")
		}
		if restarts {
			r = r.restart(t, e, dir)
			r.intercept(t, e, "/unload", hangUp)
		}
		r.expect(t, "found[1] resume") // So the store is asked again whether it may go.
		if r.vouches(1) || slices.Contains(slices.Collect(r.IDs()), 1) || r.load(t.Context(), 1, "a") == nil {
			t.Fatalf("restarted %t: the copy counts, while the engine may be deleting it", restarts)
		}

		// The engine takes unloads again. The copy is kept until another has been loaded.
		r.engine.http = engineAt(t, e.URL).http
		e.FailLoads(true)
		if err := r.load(t.Context(), 1, "a"); err == nil || e.Held()["1"] != "a" {
			t.Fatalf("a load with no source gave %v, and left %v", err, e.Held())
		}
		e.FailLoads(false)
		must(t, r.load(t.Context(), 1, "a"))
		if r = r.restart(t, e, dir); !r.vouches(1) || !maps.Equal(e.Held(), map[string]string{fmt.Sprint(r.engine.aliases.get(1)): "a"}) {
			t.Errorf("after a new load, held: %t; the engine has %v", r.vouches(1), e.Held())
		}
	}
}

func TestACopyWhoseUnloadWasNeverSentCountsOnceItIsListed(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	must(t, r.load(t.Context(), 1, "a"))
	e.Stop()
	if err := r.unload(t.Context(), []uint64{1}); err == nil || r.vouches(1) {
		t.Fatalf("the unload gave %v, and it is held with no listing: %t", err, r.vouches(1))
	}
	e.Restart(t)
	r.expect(t, "found[1] resume")
	if !r.vouches(1) {
		t.Error("the copy does not count")
	}
}

func TestACopyThatReturnsToTheListingIsHeldAgainWithoutItsSource(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		e, dir := enginetest.Start(t, "s1"), t.TempDir()
		r := start(t, e, dir)
		must(t, r.load(t.Context(), 1, "a"))
		e.LoseSource()
		e.Lose("1")
		if restarts {
			r = r.restart(t, e, dir)
		}
		r.expect(t, "lost[1] resume")
		if r.load(t.Context(), 1, "a") == nil {
			t.Fatal("loaded with no source")
		}
		e.Gain("1", "a")
		r.expect(t, "found[1]")
		must(t, r.load(t.Context(), 1, "a"))
	}
}

func TestLoadsThatRestartsCutShortDoNotDisownTheEngine(t *testing.T) {
	e, dir := enginetest.Start(t, "s1"), t.TempDir()
	r := start(t, e, dir)
	must(t, r.load(t.Context(), 1, "last copy"))
	must(t, r.load(t.Context(), 9, "unloaded"))
	must(t, r.Unload([]uint64{9}))
	for id := uint64(2); id <= 4; id++ {
		ctx, stop := context.WithCancel(t.Context())
		r.intercept(t, e, "/load", func(http.ResponseWriter, *http.Request) { stop() })
		_ = r.Load(ctx, []client.SegmentInfo{segment(id, "slow")})
		switch id {
		case 3:
			e.Gain("2", "slow") // The first load ends.
		case 4:
			e.Gain("9", "unloaded") // A power loss undoes an unload.
		}
		r = r.restart(t, e, dir)
		r.check(t)
		if !r.vouches(1) {
			t.Fatalf("the restart during load %d forgot a copy that the engine still has", id)
		}
	}
	if _, described := r.Lookup(2); !described || r.vouches(2) {
		t.Errorf("a load that nobody saw end can be released: %t, and confirmed: %t", described, r.vouches(2))
	}
}

func TestAGrowingCopyGoesOnlyForOneThatHasCaughtUp(t *testing.T) {
	growing := []client.SegmentInfo{segment(1, "a")}
	growing[0].Growing = true
	load := func(r *rig) error {
		if err := r.Load(t.Context(), growing); err != nil {
			return err
		}
		return r.Record(growing)
	}
	e := enginetest.Start(t, "s1")
	must(t, load(start(t, e, t.TempDir())))
	r := start(t, e, t.TempDir()) // The first folder is lost.
	r.expect(t, "resume")
	r.Recognize(growing)
	spare := fmt.Sprint(r.spareID(growing[0]))
	e.Stall("1", 1000)
	e.Stall(spare, 1)
	var orders []string
	e.BeforeReply(func(path string) {
		if path != "/segments" {
			orders = append(orders, path)
		}
		if path == "/unload" {
			e.Stall("1", 1) // Loaded afresh, it starts from the beginning.
		}
	})
	expect := func(succeeds bool, copies int, want string) {
		t.Helper()
		for range 2 { // A second try must not start a copy again.
			if err := load(r); (err == nil) != succeeds || r.vouches(1) != succeeds || len(e.Held()) != copies || fmt.Sprint(orders) != want {
				t.Fatalf("got %v after %v, and the engine has %v; want %s", err, orders, e.Held(), want)
			}
		}
	}
	expect(false, 2, "[/load]")
	e.Stall(spare, 1000)
	expect(false, 2, "[/load /unload /load]")
	e.Stall("1", 1000)
	expect(true, 1, "[/load /unload /load /unload]")
}

func TestALoadMayHaveAnyNumberOfInterimReplies(t *testing.T) {
	e := engineAt(t, replying(t, strings.Repeat("HTTP/1.1 102 Processing\r\n\r\n", 50_000)+replyHead+"{}"))
	must(t, e.load(t.Context(), []client.SegmentInfo{{ID: 1}}))
}
