package main

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// About one story in 1,000 shows this, and which do changes with the router's code. To find others, run
// [TestEverySeededTroubleIsOverWithinTwoSecondsOfItsEnd] with -first-story.
func TestNoRareTroubleLeavesQueriesSlowTwoSecondsAfterItsEnd(t *testing.T) {
	sc := storyScene()
	fleet, slow := testkit.Must(newFleet(sc.spec("groups"), 0)), false
	for _, seed := range []int{20035, 21142} {
		calm := newStory(sc, fleet, seed%traffics)
		queries := sc.queries(fleet, seed%traffics, calmRate)
		asked := testkit.Must(sc.demand(fleet, calm.model, queries))
		usual := judge(calm.run(queries, asked))
		troubled := newStory(sc, fleet, seed)
		names := troubled.drawTroubles(queries)
		after := judge(troubled.run(queries, asked))
		t.Logf("seed %d, %s: %v; with no trouble: %v", seed, names, after, usual)
		slow = slow || after.p99 > 2*usual.p99
	}
	testkit.IntermittentBug(t, "queries are over twice as slow as usual 2 s after a trouble has ended", slow)
}
