package sequencer_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/partition"
)

func TestARevertKeepsASwapThatAWriterMendsMeanwhile(t *testing.T) {
	for name, swap := range map[string]write{"small": change(drop("t", "old"), add("t", "new", 1)), "large": importOf(prune, large(line("t", "new", 1)))} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The range adds and drops "slip", so the revert has no op for it.
				s := newStore(t, change(add("t", "old", 1)), swap, change(add("t", "slip", 2)), change(drop("t", "slip")))
				err, mendErr := onItsWay(s, revertLast(3), change(add("t", "slip", 2)))
				if mendErr != nil || !refusal.Is(err, refusal.Changed) {
					t.Errorf("the revert got %v, and the writer %v, which leaves\n%s", err, mendErr, s.state())
				}
			})
		})
	}
}

func TestNoCheckOutlivesATimeInWhichKeysWentUntested(t *testing.T) {
	unset := change(set("t", `"partition_count":""`))
	for name, c := range map[string]struct{ gap, end write }{
		"the count is set again": {unset, change(set("t", scheme))},
		"its unset is reverted":  {unset, revert(0)},
		"a drop is reverted":     {change(`{"op":"drop_table","table":"t"}`), revert(0)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStore(t, change(with(`"partition":1`, add("t", "before", 1)), set("t", scheme), fromRows), c.gap)
				testkit.Check(inTurn(change(with(`"partition":2`, add("t", "meanwhile", 2))), c.end)(s, "a"))
				if state := s.state(); strings.Contains(state, partition.SettingChecked) {
					t.Errorf("keys prune in\n%s", state)
				}
			})
		})
	}
}
