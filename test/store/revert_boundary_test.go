package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

const hour = 3_600_000

// hoursFromDawn returns a midnight ten days ago, and a maker of segments whose ranges are in hours from then.
func hoursFromDawn() (dawn int64, hours func(table string, from, to int64) client.Segment) {
	dawn = time.Now().Truncate(24*time.Hour).AddDate(0, 0, -10).UnixMilli()
	return dawn, func(table string, from, to int64) client.Segment {
		s := segment(table, fmt.Sprint(from, "-", to), 1, "x")
		s.Start, s.End = new(dawn+from*hour), new(dawn+to*hour)
		return s
	}
}

func TestARevertLowersAWritersWholeFromOnlyWithTheRowsThatWentUnderIt(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	dawn, hours := hoursFromDawn()
	halves := map[string]string{"history_table": "old", "live_table": "new"}
	pushed, word := hours("new", 24, 48), fmt.Sprint(dawn+48*hour)
	state := settings("both", map[string]string{"whole_from": word})
	f.apply(declare("x"), add(hours("old", 0, 48)), add(pushed), add(hours("new", 48, 72)), settings("both", halves))

	together := f.apply(dropOf(pushed), state)
	f.same("kept", f.revertVersions(together, together).Kept, 0)
	f.expectSettings("both", halves)

	// An emptied half comes back without a word from its writer.
	emptied := f.apply(dropOf(pushed), dropOf(hours("new", 48, 72)))
	f.same("kept", f.revertVersions(emptied, emptied).Kept, 0)
	f.expectSettings("both", halves)

	stated := f.apply(state)
	f.apply(dropOf(pushed))
	f.same("kept", f.revertVersions(stated, stated).KeptNames, []string{"table both"})
	halves["whole_from"] = word
	f.expectSettings("both", halves)
}
