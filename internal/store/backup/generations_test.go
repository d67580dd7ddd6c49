package backup

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/feed/trail"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// watched is a store of one table, and the trail of a router that has served all its versions.
type watched struct {
	head  *placement.Snapshot
	trail *trail.Trail
}

func (w *watched) apply(tables ...placement.TableDelta) {
	d := stage.Mirror(w.head, &placement.Delta{Tables: tables})
	next := testkit.Must(w.head.Seal(d))
	w.trail.Applied(w.head, d, next)
	w.trail.Served(next)
	w.head = next
}

// change makes any step of a writer, an import or a revert.
func (w *watched) change(rng *rand.Rand) {
	name, staged := string("xyz"[rng.IntN(3)]), placement.StagedName("t")
	put := []placement.Segment{{ID: uint64(name[0]), Name: name, End: 1, Content: name, URI: fmt.Sprint("uri", w.head.Version())}}
	_, shown := w.head.Table("t").Lookup(name)
	switch kind := rng.IntN(10); {
	case kind < 1:
		w.apply(placement.TableDelta{Name: "t", Put: put})
	case kind < 3 && shown:
		w.apply(placement.TableDelta{Name: "t", Remove: []string{name}})
	case kind < 4 || w.head.Staged("t") == nil:
		w.apply((&stage.Order{Work: put[0].URI}).Begin(w.head, "t"))
	case kind < 5:
		w.apply(stage.Discard("t"))
	case kind < 7:
		w.apply(placement.TableDelta{Name: "t", Take: true}, stage.Discard("t"))
	default:
		w.apply(placement.TableDelta{Name: staged, Put: put})
	}
}

func (w *watched) steps() (steps []feedwire.Step) {
	var frames bytes.Buffer
	testkit.Check(w.trail.Flush())
	testkit.Check(w.trail.WriteOrigins(&frames))
	for frames.Len() > 0 {
		steps = append(steps, testkit.Must(feedwire.ReadStep(&frames)))
	}
	return steps
}

func TestAnAbandonedImportHidesNoURIOfOneThatHasSwitched(t *testing.T) {
	for _, restores := range []bool{false, true} {
		var failed []uint64
		for seed := range uint64(500) {
			rng, w := rand.New(rand.NewPCG(seed, 0)), watched{backedUp().Snapshot, trail.New(t.TempDir())}
			passed := []*placement.Snapshot{w.head}
			for range 40 {
				if restores && rng.IntN(15) == 0 {
					w.head = passed[rng.IntN(len(passed))].WithoutStaged().WithVersion(w.head.Version() + 1e9)
				}
				w.change(rng)
				passed = append(passed, w.head)
			}
			f := newOriginFinder(w.head.WithoutOrigins(), &base{Backup: history{Snapshot: passed[0]}.backup()})
			f.trailed.add(w.steps())
			found := f.find(t.Context(), trails{}, nil)
			if !maps.Equal(history{Snapshot: found.snapshot}.uris(), history{Snapshot: w.head}.uris()) {
				failed = append(failed, seed)
			}
		}
		if len(failed) > 0 {
			t.Errorf("with restores %t, %d seeds lack URIs: %v", restores, len(failed), failed)
		}
	}
}
