package cli

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAPinotImportWhoseJoinIsRefusedSaysThatItsSegmentsAreIn(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1, Routers: 1})
	sh := in(t, c.Dir())
	// The history lacks a day that only the live half has.
	history := map[string]pinotSegment{"h0": {days: 1}, "h5": {from: 5, days: 3}}
	live := map[string]pinotSegment{"t__0__0__x": {from: 2, days: 1}, "t__0__1__x": {from: 3, days: 6}}
	sh.fails("the segments are imported", importOf(t, "t", hybridOf(history, live), wholeBefore(8))...)
	contains(t, sh.run("export"), `"segment":"h5"`)
}
