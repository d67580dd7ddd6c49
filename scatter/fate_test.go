package scatter_test

import (
	"slices"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/scatter"
)

// fates watches a run as a caller that merges early would, for TestEverySegmentIsCountedOnceOrNamedThroughEveryEvent.
type fates struct {
	known    map[scatter.Ticket]scatter.Fate
	restarts int
}

// look checks that no decided fate has changed but by a restart, and at the end that the counted requests are those with results.
func (e *fates) look(t *rapid.T, f *fleet, requests []scatter.Request) {
	now, counted := map[scatter.Ticket]scatter.Fate{}, 0
	for _, request := range requests {
		fate := f.Fate(request.Ticket)
		want, seen := e.known[request.Ticket]
		if seen && f.Restarts() != e.restarts {
			want = scatter.Discarded
		}
		if want != scatter.Undecided && fate != want || f.Done() && fate == scatter.Undecided {
			t.Fatalf("the fate of the request for %v went from %d to %d", request.IDs, want, fate)
		}
		if now[request.Ticket] = fate; fate == scatter.Counted {
			counted++
		}
	}
	e.known, e.restarts = now, f.Restarts()
	if results := len(slices.Collect(f.Results())); f.Done() && f.Answerable() && results != counted {
		t.Fatalf("%d requests are counted, and %d results", counted, results)
	}
}
