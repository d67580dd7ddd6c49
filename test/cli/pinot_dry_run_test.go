package cli

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// No line names an emptied half, so the store's own check never sees it shrink.
func TestADryRunThatEmptiesALargePinotHalfIsRefusedAsTheRealRunIs(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clustertest.Options{Stores: 1})
	sh := in(t, c.Dir())
	history, live := map[string]pinotSegment{}, map[string]pinotSegment{"t__0__0__x": {days: 4}}
	for i := range 1001 {
		history[fmt.Sprint("h", i)] = pinotSegment{days: 3}
	}
	sh.run(importOf(t, "t", hybridOf(history, live))...)
	emptying := func(flags ...string) []string {
		return append(importOf(t, "t", hybridOf(nil, live), "--prune"), flags...)
	}
	sh.fails("shrink", emptying("--dry-run")...)
	sh.fails("shrink", emptying()...)
	contains(t, sh.run(emptying("--dry-run", "--force")...), "1,001 to remove")
}
