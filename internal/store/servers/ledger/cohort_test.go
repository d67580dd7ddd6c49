package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestARangeFindsTheEndsThatAScanOfEveryEntryFinds(t *testing.T) {
	defer func(was int) { maxNamed = was }(maxNamed)
	maxNamed = 2
	found := 0
	for seed := range uint64(*seeds) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
		for range 40 {
			w.randomVersion(random, true)
		}
		all, scales := slices.Collect(All(w.head)), w.scales()
		for range 200 {
			first, since := random.Uint64N(w.nextID), random.Uint64N(w.head.Version())
			ref := Ref{Table: "t", ID: first, Last: first + random.Uint64N(8)}
			var want []placement.Version
			for _, e := range all {
				if e.Version >= since && e.overlaps(ref) {
					want = append(want, e.Ends...)
				}
			}
			slices.Sort(want)
			if got := scales.ends(ref, since); !slices.Equal(got, slices.Compact(want)) {
				t.Fatalf("seed %d: %+v has the ends %v since version %d, want %v", seed, ref, got, since, want)
			}
			found += len(want)
		}
	}
	if found == 0 {
		t.Error("no range had an end")
	}
}

// The range has the ids of only some of the segments that one version replaces, and not the first or the last.
func TestARangeOfSuccessorsTakesInWhatReplacedAnyOneOfThem(t *testing.T) {
	defer func(was int) { maxNamed = was }(maxNamed)
	maxNamed = 3
	w := newAccountedWorld(t)
	old := w.fresh("t", "old", 0)
	w.put("t", nil, old, w.fresh("t", "before", 1))
	var parts []placement.Segment
	for i := range maxNamed + 1 {
		parts = append(parts, w.fresh("t", fmt.Sprint("part", i), 1))
	}
	w.put("t", []string{"old"}, parts...)
	w.put("t", nil, w.fresh("t", "after", 1))
	merged := w.fresh("t", "merged", 2)
	w.put("t", []string{"before", "part1", "after"}, merged)
	w.revise(func(e *Entry) { e.Remove(1) })

	if !w.mayUnload(0, RefOf("t", &old)) {
		t.Errorf("the copy is kept, though every segment is confirmed: %v", w.facts())
	}
	merged.Online, merged.Offline = nil, merged.Online
	if w.put("t", nil, merged); w.mayUnload(0, RefOf("t", &old)) {
		t.Errorf("the copy may go, though what has its rows is lost: %v", w.facts())
	}
}
