package sidecar

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnUnloadThatEndsAtAnyLaterTimeTakesNoConfirmedCopy(t *testing.T) {
	endings := map[string]http.HandlerFunc{
		"a broken connection": hangUp,
		"a 200 with an error": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"error":"slow"}`) },
	}
	for _, status := range []int{202, 400, 408, 500, 503, 504} {
		endings[fmt.Sprint(status)] = func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }
	}
	for name, ending := range endings {
		for _, then := range []string{"nothing", "a restart", "the id is hidden"} {
			t.Run(name+", then "+then, func(t *testing.T) {
				e, dir := enginetest.Start(t, "s1"), t.TempDir()
				r := start(t, e, dir)
				must(t, r.load(t.Context(), 1, "a"))
				var running []string
				for range 2 {
					running = slices.AppendSeq(running, maps.Keys(e.Held()))
					r.intercept(t, e, "/unload", ending)
					if r.Unload([]uint64{1}) == nil {
						t.Fatal("the unload succeeded")
					}
					r.engine.http = engineAt(t, e.URL).http
					switch then {
					case "a restart":
						r = r.restart(t, e, dir)
					case "the id is hidden":
						e.Lose(running...)
					}
					r.check(t)
					if r.vouches(1) {
						t.Fatal("the copy counts, while the engine may be deleting it")
					}
					must(t, r.load(t.Context(), 1, "a"))
				}

				e.Lose(running...)
				r = r.restart(t, e, dir)
				r.expect(t, "resume")
				if got := outcome(r.query(t.Context(), nil, request(1))); !r.vouches(1) || got != `[{"n":1,"segment":"a"}] []` {
					t.Fatalf("a query gave %s, and the engine has %v", got, e.Held())
				}
				must(t, r.Unload([]uint64{1}))
				if len(e.Held()) > 0 {
					t.Errorf("the engine is left with %v", e.Held())
				}
			})
		}
	}
}

func TestACopyUnderAnAliasGivesItsProgressAndIsMissedUnderItsOwnID(t *testing.T) {
	e := enginetest.Start(t, "s1")
	r := start(t, e, t.TempDir())
	r.engine.aliases.renew(1, r.identity)
	growing := []client.SegmentInfo{segment(1, "a")}
	growing[0].Growing = true
	must(t, r.Load(t.Context(), growing))
	must(t, r.Record(growing))
	alias := fmt.Sprint(r.engine.aliases.engineID(1))
	e.Stall(alias, 77)
	r.expect(t, "resume")
	if got := r.Progress(); !maps.Equal(got, map[uint64]int64{1: 77}) {
		t.Errorf("the progress is %v", got)
	}

	e.Lose(alias)
	e.Gain("1", "what an unload left")
	if got := testkit.Must(r.query(t.Context(), nil, request(1))); !slices.Equal(got.Missing, []uint64{1}) {
		t.Errorf("a query gave %s, and missed %v", got.Body, got.Missing)
	}
	r.expect(t, "lost[1]")
}
