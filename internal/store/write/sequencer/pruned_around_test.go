package sequencer_test

import (
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAPruneRefusesAGuardedAddOnlyAtATimeThatItRebuilt(t *testing.T) {
	for name, c := range map[string]struct {
		last    write
		refused bool
	}{
		"its day":            {guarded(add("t", "pm", 1)), true},
		"the days around it": {guarded(add("t", "before", 0), add("t", "after", 2)), false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t, change(add("t", "am", 1)))
			testkit.Check(importOf(prune, line("t", "day", 1))(s, "a"))
			if err := c.last(s, "a"); (err != nil) != c.refused || err != nil && !refusedFor(err, refusal.Changed, "rebuilt that time") {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}
