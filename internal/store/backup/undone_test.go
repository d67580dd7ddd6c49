package backup

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/internal/feed/trail"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// witness is a router with a real trail.
type witness struct {
	history
	trail *trail.Trail
}

// sees gives a URI to a segment, by a delta, and returns the result.
func (w *witness) sees(name, uri string) history {
	d := &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{{ID: uint64(name[0]), Name: name, End: 1, Content: name, URI: uri}}}}}
	next := testkit.Must(w.Seal(d))
	w.trail.Applied(w.Snapshot, d, next)
	return w.comesTo(history{Snapshot: next})
}

func (w *witness) comesTo(h history) history {
	w.history = h
	w.trail.Served(h.Snapshot)
	return h
}

func (w *witness) misses(name, uri string) { w.comesTo(w.put(name, uri)) }

func (w *witness) goesBackTo(earlier history) { w.comesTo(w.restoredTo(earlier)) }

func (w *witness) router(t *testing.T) (url string) {
	var digests, origins bytes.Buffer
	testkit.Check(w.trail.Flush())
	testkit.Check(w.trail.WriteDigests(&digests))
	testkit.Check(w.trail.WriteOrigins(&origins))
	return altered(t, w.history.router(t), map[string]http.HandlerFunc{feedwire.DigestsPath: says("%s", &digests), feedwire.OriginsPath: says("%s", &origins)})
}

func TestAnInexactTableReportsAURIFromBeforeARecoveryThatUndidNothing(t *testing.T) {
	backup := backedUp()
	for name, c := range map[string]struct {
		happens func(w *witness)
		x       string
	}{
		"it undid nothing": {func(w *witness) { w.goesBackTo(w.sees("x", "x1")) }, "x1"},
		"nor did a second": {func(w *witness) {
			w.goesBackTo(w.sees("x", "x1"))
			w.goesBackTo(w.history)
		}, "x1"},
		"the gap came before it": {func(w *witness) {
			w.sees("x", "x1")
			w.misses("z", "unseen too")
			w.goesBackTo(w.history)
		}, "x0"},
		"there was only a long run of other versions": {func(w *witness) {
			w.sees("x", "x1")
			later := w.WithVersion(w.Version() + 1<<18)
			w.trail.Applied(w.Snapshot, new(placement.Delta), later)
			w.comesTo(history{Snapshot: later})
		}, "x1"},
		"a restore undid the change": {func(w *witness) {
			w.sees("x", "bad")
			w.goesBackTo(backup)
		}, "x0"},
		"a restore undid only a later one": {func(w *witness) {
			kept := w.sees("x", "x1")
			w.sees("x", "bad")
			w.goesBackTo(kept)
		}, "x1"},
		"a restore undid what a recovery had kept": {func(w *witness) {
			w.goesBackTo(w.sees("x", "bad"))
			w.goesBackTo(backup)
		}, "x0"},
		"a recovery kept what a restore had left": {func(w *witness) {
			w.sees("x", "bad")
			w.goesBackTo(backup)
			w.goesBackTo(w.history)
		}, "x0"},
		"a restore went back past another": {func(w *witness) {
			kept := w.sees("x", "x1")
			w.goesBackTo(backup)
			w.sees("x", "bad")
			w.goesBackTo(kept)
		}, "x1"},
		"the router missed how the epoch began": {func(w *witness) {
			w.sees("x", "bad")
			w.comesTo(w.restoredTo(backup).put("z", "unseen too"))
		}, "x0"},
	} {
		t.Run(name, func(t *testing.T) {
			w := &witness{backup, trail.New(t.TempDir())}
			c.happens(w)
			w.sees("y", "y1")
			w.misses("z", "unseen")
			dir, want := t.TempDir(), backup.put("x", c.x).put("y", "y1")
			restores(t, dir, backup, want, false, w.router(t))
			restores(t, dir, backup, want, false, w.router(t))
			restores(t, dir, backup, want, false)
		})
	}
}

func TestARestoreFindsWhatAnEarlierOneUndidInTheMiddleOfALongEpoch(t *testing.T) {
	backup := backedUp()
	w := &witness{backup, trail.New(t.TempDir())}
	var kept history
	for i := range 512 {
		if h := w.sees("x", fmt.Sprint("x", i+1)); i == 256 {
			kept = h
		}
	}
	w.goesBackTo(kept)
	restores(t, t.TempDir(), backup, w.sees("y", "y1"), true, w.router(t))
}
