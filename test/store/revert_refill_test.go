package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARevertThatRefillsPartOfALiveHalfWaitsForWholeFrom(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	dawn, hours := hoursFromDawn()
	first, second := hours("new", 12, 30), hours("new", 30, 48)
	f.apply(declare("x"), add(hours("old", 0, 48)), add(first), add(second), settings("both", map[string]string{"history_table": "old", "live_table": "new", "boundary_lag": "18h"}))
	dropped := f.apply(dropOf(first))
	f.apply(dropOf(second))

	if _, err := f.Store().Revert(t.Context(), client.Revert{From: dropped, To: dropped}); !strings.Contains(fmt.Sprint(err), "set whole_from") {
		t.Fatalf("the history's last hours were left to a half that lacks them: %v", err)
	}
	f.apply(settings("both", map[string]string{"whole_from": fmt.Sprint(dawn + 48*hour)}))
	f.same("restored", f.revertVersions(dropped, dropped).Restored, 1)
}

func TestAStagedRevertRefillsTheLiveHalfThatItsVersionEmptied(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	_, hours := hoursFromDawn()
	// Long names take the revert past what one change holds.
	adds, drops := []client.Op{declare("x"), add(hours("old", 0, 48))}, []client.Op{}
	for i := range 900 {
		s := hours("new", 24, 48)
		s.Name, s.URI = fmt.Sprint(strings.Repeat("n", 200), i), "file:///"+strings.Repeat("u", 1000)
		adds, drops = append(adds, add(s)), append(drops, dropOf(s))
	}
	f.apply(append(adds, settings("both", map[string]string{"history_table": "old", "live_table": "new"}))...)
	emptied := f.apply(drops...)
	f.same("restored", f.revertVersions(emptied, emptied).Restored, len(drops))
}
