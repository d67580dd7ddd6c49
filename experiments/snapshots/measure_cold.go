package main

import (
	"bytes"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// coldPlans returns a round of plans that find little in any cache, as in a
// router, whose other work comes between them. They take turns on many copies of
// s, since emptying the caches before each would cost a hundred times the plan.
func coldPlans(s *placement.Snapshot, queries []plan.Query) func() int {
	encoded := checkpoint(s)
	copies := make([]product, max(1, min(12, 1<<30/len(encoded))))
	for i := range copies {
		copies[i].Snapshot = must(placement.Read(bytes.NewReader(encoded), nil))
	}
	round := func() int {
		for i, q := range queries {
			copies[i%len(copies)].plan(q)
		}
		return len(queries)
	}
	round()
	return round
}

// newEvictor returns a function that empties the processor's caches, as other
// work on a busy machine does.
func newEvictor() func() {
	const line = 64
	filler := make([]byte, 96<<20)
	return func() {
		for at := 0; at < len(filler); at += line {
			filler[at]++
		}
	}
}
