package main

import (
	"testing"

	"github.com/tidemark/tidemark/internal/balance"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// ponderer takes over two rounds of CPU time for a step on each of two segments.
type ponderer struct{ fixed }

func (ponderer) Next(int) []balance.Step {
	for spent := round / 100; spent < 5*round/2; {
		spent += cpuTime(func() {
			for range 1_000_000 {
			}
		})
	}
	return []balance.Step{{Table: "t", Segment: "changed"}, {Table: "t", Segment: "kept"}}
}

func TestAThinkersStepsComeLateAndOnlyForSegmentsThatHaveNotChanged(t *testing.T) {
	f := &fleet{snapshot: placement.Empty(0)}
	put := func(segments ...placement.Segment) {
		f.snapshot = testkit.Must(f.snapshot.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: segments}}}))
	}
	put(placement.Segment{ID: 1, Name: "changed", End: 1}, placement.Segment{ID: 2, Name: "kept", End: 1})
	slow := &thinker{rule: ponderer{}, fleet: f}
	steps, rounds := slow.Next(1), 1
	put(placement.Segment{ID: 3, Name: "changed", End: 2})
	for ; steps == nil; rounds++ {
		steps = slow.Next(1)
	}
	if rounds < 3 || len(steps) != 1 || steps[0].Segment != "kept" {
		t.Errorf("after %d rounds it gave %+v", rounds, steps)
	}
}
