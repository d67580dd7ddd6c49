package fleet

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/tally"
)

// troubles gathers the requests that went badly. The zero value is empty.
type troubles struct {
	all map[tally.TroubleKey]tally.Trouble
	// shown has the kinds that have an example in each second. One for each node would make a summary large.
	shown map[tally.TroubleKey]bool
}

func (ts *troubles) add(ailment tally.Ailment, node, reason string, due recording.Micros, open tally.Span, example func() string) {
	if ts.all == nil {
		ts.all, ts.shown = map[tally.TroubleKey]tally.Trouble{}, map[tally.TroubleKey]bool{}
	}
	kind := tally.TroubleKey{Ailment: ailment, Reason: reason, Second: int(due / recording.Second)}
	key := kind
	key.Node = node
	t, known := ts.all[key]
	if !known {
		t = tally.Trouble{TroubleKey: key, LastSent: open.From, FirstDone: open.To}
	}
	if !ts.shown[kind] {
		t.Example, ts.shown[kind] = fmt.Sprintf("%.400s", example()), true
	}
	t.Count++
	t.LastSent, t.FirstDone = max(t.LastSent, open.From), min(t.FirstDone, open.To)
	ts.all[key] = t
}

func (ts *troubles) list() []tally.Trouble { return slices.Collect(maps.Values(ts.all)) }
