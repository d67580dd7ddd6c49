package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestTheSearchForWhatWasUndoneEndsWithItsContext(t *testing.T) {
	backup := backedUp()
	head := backup.put("x", "bad").restoredTo(backup).put("y", "y1")
	f := newOriginFinder(head.WithoutOrigins(), &base{Backup: backup.backup()})
	f.trailed.add(head.steps)
	ctx, cancel := context.WithCancel(t.Context())
	if inexact := f.prove(ctx, map[string]reading{}); len(inexact) != 0 {
		t.Error("no reading adds up")
	}
	cancel()
	if inexact := f.prove(ctx, map[string]reading{}); len(inexact) != 1 {
		t.Error("the search went on")
	}
}

func TestASecondRestoreKeepsTheURIsThatWerePutSinceTheFirstWithheldThem(t *testing.T) {
	withContent := func(h history, uri string) history {
		s := placement.Segment{ID: 'x', Name: "x", End: 1, Content: "c", URI: uri}
		return history{Snapshot: testkit.Must(h.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{s}}}}))}
	}
	backup := withContent(history{Snapshot: placement.Empty(0)}, "x0")
	head := backup.restoredTo(withContent(backup, "")).put("y", "y1")
	restores(t, t.TempDir(), backup, head, true, head.router(t))
}

func TestARestoredURIIsRightOrAbsentWhateverTheTrailLacks(t *testing.T) {
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		passed := []history{backedUp()}
		for range 12 {
			h := passed[len(passed)-1]
			if rng.IntN(5) == 0 {
				passed = append(passed, h.restoredTo(passed[rng.IntN(len(passed))]))
			} else {
				passed = append(passed, h.put(string("xyzn"[rng.IntN(4)]), fmt.Sprint("uri", rng.IntN(3))))
			}
		}
		head, whole := passed[len(passed)-1], seed%2 == 0
		f := newOriginFinder(head.WithoutOrigins(), &base{Backup: passed[0].backup()})
		f.trailed.add(slices.DeleteFunc(slices.Clone(head.steps), func(feedwire.Step) bool { return !whole && rng.IntN(4) == 0 }))
		found, want := f.find(t.Context(), trails{}, nil), head.uris()
		for name, uri := range (history{Snapshot: found.snapshot}).uris() {
			if uri != want[name] && (uri != "" || whole || len(found.Inexact) == 0) {
				t.Fatalf("seed %d: %s has the URI %q, want %q; inexact: %v", seed, name, uri, want[name], found.Inexact)
			}
		}
	}
}

func TestAnImportThatHasNotSwitchedHidesNoURIOfOneThatHas(t *testing.T) {
	backup := backedUp()
	head := backup.put("x", "x1")
	head.steps[len(head.steps)-1].Origins[0].Staged = true
	unswitched := head.put("x", "x2").steps[len(head.steps)]
	unswitched.Origins[0].Staged, unswitched.Sums = true, nil
	head = history{head.WithVersion(unswitched.Version), append(head.steps, unswitched)}
	restores(t, t.TempDir(), backup, head, true, head.router(t))
}
