package backup

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// history is a placement of one table, and the steps that a router saw on its way there.
type history struct {
	*placement.Snapshot
	steps []feedwire.Step
}

// contentOf gives a content to each segment that has a source, since no other keeps its id when its URI is replaced.
func contentOf(name, uri string) string {
	if uri == "" {
		return ""
	}
	return name
}

// put gives a URI to the segment whose name is one letter.
func (h history) put(name, uri string) history {
	s := placement.Segment{ID: uint64(name[0]), Name: name, End: 1, Content: contentOf(name, uri), URI: uri}
	next := testkit.Must(h.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{s}}}}))
	step := feedwire.Step{Version: next.Version(), Digest: next.Digest(), Origins: []feedwire.Origin{{ID: s.ID, Name: name, Content: s.Content, URI: uri}}}
	step.Sums = []feedwire.Sum{{Table: "t", Was: h.Table("t").OriginsDigest(), Is: next.Table("t").OriginsDigest()}}
	return history{next, append(slices.Clip(h.steps), step)}
}

// restoredTo starts a new epoch from an earlier placement.
func (h history) restoredTo(earlier history) history {
	return history{earlier.WithVersion(h.Version() + 1e9), h.steps}
}

// since is the history as a router has it that began at an earlier placement.
func (h history) since(earlier history) history {
	steps := []feedwire.Step{{Version: earlier.Version(), Digest: earlier.Digest()}}
	return history{h.Snapshot, append(steps, h.steps[len(earlier.steps):]...)}
}

func (h history) uris() map[string]string {
	uris := map[string]string{}
	for s := range h.Table("t").All() {
		uris[s.Name] = s.URI
	}
	return uris
}

func (h history) backup() Backup {
	return Backup{Header{Identity: "store", Version: h.Version()}, h.Snapshot}
}

func serve(t *testing.T, h http.HandlerFunc) (url string) {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

func (h history) router(t *testing.T) (url string) {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/status":
			fmt.Fprintf(w, `{"name":"router","identity":"store","version":%d}`, h.Version())
		case feedwire.CheckpointPath:
			_ = feedwire.WriteCheckpoint(w, feedwire.Label{Identity: "store", Position: logentry.Position{Version: h.Version()}}, h.WithoutOrigins())
		default:
			for _, step := range h.steps {
				_, _ = w.Write(feedwire.EncodeStep(step))
			}
		}
	})
}

// restoreIn returns the report, and the URIs that were found. Those of an inexact table must be in the report, and not in the seed.
func restoreIn(t *testing.T, dir string, from history, o Options) (*Report, map[string]string, error) {
	at := testkit.Must(consensus.OpenOffline(dir, "member", "store"))
	defer at.Close()
	o.Network, o.Above = new(netx.Network), 1e12 // Above every history here.
	r, err := Restore(t.Context(), at, from.backup(), o)
	if err != nil {
		return nil, nil, err
	}
	seed, _ := at.OwnSeed()
	file := testkit.Must(os.Open(seed.Path))
	defer file.Close()
	uris := history{Snapshot: testkit.Must(placement.Read(file, nil))}.uris()
	for name, uri := range uris {
		if uri != "" && len(r.Inexact) > 0 {
			t.Errorf("%s has the URI %q, though its table is inexact", name, uri)
		}
	}
	for _, line := range r.Withheld {
		uris[line.Name] = line.URI
	}
	return r, uris, nil
}

func restores(t *testing.T, dir string, from, want history, exact bool, routers ...string) {
	t.Helper()
	r, got, err := restoreIn(t, dir, from, Options{Routers: routers})
	if err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(got, want.uris()) || (len(r.Inexact) == 0) != exact {
		t.Errorf("the URIs are %v, want %v; the inexact tables are %v", got, want.uris(), r.Inexact)
	}
}

func backedUp() history {
	return history{Snapshot: placement.Empty(0)}.put("x", "x0").put("y", "y0").put("z", "z0")
}

func TestARestoreBringsBackNoURIThatAnEarlierOneUndid(t *testing.T) {
	backup := backedUp()
	newer := backup.put("z", "z1").put("n", "n0")
	undone := backup.put("x", "bad").restoredTo(backup).put("y", "y1")
	kept := backup.put("x", "x1")
	kept = kept.restoredTo(kept).put("y", "y1")
	for name, h := range map[string]history{
		"it went back to the same backup": undone,
		"it went back to a newer backup":  newer.put("x", "bad").put("n", "bad").restoredTo(newer).put("y", "y1"),
		"it undid nothing":                kept,
		"two undid something":             undone.put("z", "bad").restoredTo(undone).put("n", "n0"),
		"only the second undid something": kept.put("z", "bad").restoredTo(kept).put("n", "n0"),
	} {
		t.Run(name, func(t *testing.T) { restores(t, t.TempDir(), backup, h, true, h.router(t)) })
	}
	t.Run("the trail has a gap too", func(t *testing.T) {
		h := history{undone.put("z", "unseen").Snapshot, undone.steps}
		restores(t, t.TempDir(), backup, undone, false, h.router(t))
	})
}

func TestARepeatedRestoreReadsTheTrailOfARouterThatHasReturned(t *testing.T) {
	backup := backedUp()
	corrected := backup.put("x", "x1").put("y", "y1")
	head := corrected.put("y", "y2")
	for name, c := range map[string]struct {
		returned, want history
		exact          bool
	}{
		"it has every change":    {head, head, true},
		"it is behind":           {corrected, head, true},
		"it lacks another":       {head.since(backup.put("x", "x1")), backup.put("y", "y2"), false},
		"it has one of two lost": {history{head.Snapshot, slices.Delete(slices.Clone(head.steps), 4, 5)}, head, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			restores(t, dir, backup, backup.put("y", "y2"), false, head.since(corrected).router(t))
			restores(t, dir, backup, c.want, c.exact, c.returned.router(t))
			restores(t, dir, backup, c.want, c.exact)
		})
	}
	t.Run("the table stays inexact", func(t *testing.T) {
		dir, unseen := t.TempDir(), backup.put("z", "unseen")
		head := unseen.put("x", "x1")
		restores(t, dir, backup, backup, false, head.since(head).router(t))
		restores(t, dir, backup, backup.put("x", "x1"), false, head.since(unseen).router(t))
	})
	t.Run("the seed has no URI at all", func(t *testing.T) {
		dir, backup := t.TempDir(), history{Snapshot: placement.Empty(0)}.put("x", "")
		head := backup.put("x", "x1")
		restores(t, dir, backup, backup, false, head.since(head).router(t))
		restores(t, dir, backup, head, true, head.router(t))
	})
}

func TestARepeatedRestoreNamesTheSegmentsThatStillHaveNoSource(t *testing.T) {
	dir, backup := t.TempDir(), backedUp().put("e", "")
	head := backup.put("n", "n0")
	later := head.put("x", "x1")
	for i, c := range []struct {
		routers []string
		want    string
	}{
		{[]string{head.since(head).router(t)}, "[t/n]"},
		{nil, "[t/n]"},
		{[]string{later.since(head).router(t)}, "[t/n]"},
		{[]string{later.router(t)}, "[]"},
	} {
		if r, _, err := restoreIn(t, dir, backup, Options{Routers: c.routers}); err != nil || fmt.Sprint(r.Sourceless) != c.want {
			t.Errorf("run %d gave %+v, %v", i+1, r, err)
		}
	}
}

func TestOneOfManyRoutersIsEnoughToHaveATrail(t *testing.T) {
	backup := backedUp()
	corrected := backup.put("x", "x1")
	head := corrected.put("y", "y1")
	routers := []string{corrected.router(t)}
	for range 12 {
		routers = append(routers, head.since(corrected).router(t))
	}
	restores(t, t.TempDir(), backup, head, true, routers...)
}

func TestARestorePassesOverOnlyARouterThatIsSilentOrOfAnotherStore(t *testing.T) {
	hangsUp := serve(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	withMember := func(url string) string {
		return serve(t, func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]any{"identity": "store", "feed": map[string]any{"members": []any{map[string]string{"url": url}}}})
		})
	}
	for name, c := range map[string]struct {
		url     string
		refused bool
	}{
		"nothing listens":   {"http://127.0.0.1:0", false},
		"of another store":  {serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"identity":"other"}`) }), false},
		"likewise, refused": {serve(t, func(w http.ResponseWriter, r *http.Request) { feedwire.CheckIdentity(w, r, "other") }), false},
		"it hangs up":       {hangsUp, true},
		"it has no TLS":     {strings.Replace(hangsUp, "http", "https", 1), true},
		"it is too busy":    {serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }), true},
	} {
		if _, _, err := restoreIn(t, t.TempDir(), backedUp(), Options{Routers: []string{c.url}}); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
		if _, _, err := restoreIn(t, t.TempDir(), backedUp(), Options{Routers: []string{c.url}, Overrule: true}); err != nil {
			t.Errorf("%s, overruled: %v", name, err)
		}
		// A router's address for a member may be a proxy's.
		if r, _, err := restoreIn(t, t.TempDir(), backedUp(), Options{Routers: []string{withMember(c.url)}}); err != nil || (r.Unasked[c.url] != "") != c.refused {
			t.Errorf("%s, as a router's member: %+v, %v", name, r, err)
		}
	}
}
