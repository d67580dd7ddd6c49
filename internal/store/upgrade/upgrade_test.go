package upgrade_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/upgrade"
)

func TestAStoreAdmitsTheLastReleaseOnlyUntilTheFinish(t *testing.T) {
	for format, want := range map[uint64][2]bool{0: {false, false}, 3: {false, false}, 4: {false, false}, 5: {true, false}, 6: {true, false}, 7: {true, false}, 8: {true, true}, 9: {true, true}} {
		before, after := upgrade.Admit(upgrade.EmptyIn(upgrade.Format5, 1), format), upgrade.Admit(upgrade.Empty(1), format)
		if [2]bool{before == nil, after == nil} != want {
			t.Errorf("format %d: before the finish %v, and after it %v", format, before, after)
		}
	}
}
