package premise

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

func TestALastResortInAWritersVersionIsNoMove(t *testing.T) {
	type ids = []placement.ServerID
	growing := func(online, offline, disabled ids) *placement.Delta {
		s := placement.Segment{ID: 1, Name: "s", Growing: true, Online: online, Offline: offline, Disabled: disabled}
		return &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{s}}}}
	}
	lagging := growing(ids{0}, ids{1}, nil)
	for name, c := range map[string]struct {
		before, after *placement.Delta
		moves         bool
	}{
		"a last resort": {lagging, growing(ids{0, 1}, nil, nil), false},
		"a move":        {lagging, growing(ids{0, 2}, nil, nil), true},
		"switched off":  {lagging, growing(ids{0}, ids{1}, ids{1}), true},
		"switched on":   {growing(ids{0}, ids{1}, ids{1}), growing(ids{0, 1}, nil, nil), true},
	} {
		var step history.Step
		step.Before, step.Delta = c.before, c.after
		if got := slices.Contains(slices.Collect(Job("revert").Changed(step)), Replicas("t", "s", 1)); got != c.moves {
			t.Errorf("%s counts as a move: %v", name, got)
		}
	}
}
