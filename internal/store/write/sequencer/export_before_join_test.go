package sequencer_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
)

// The export has a live day that the history has too. That is dropped before the join.
func TestAnExportFromBeforeAJoinNeedsForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, change(add("old", "day", 1), add("new", "shared", 1), add("new", "part", 2)))
		exported := func(line string) string { return with(fmt.Sprint(`"base":`, s.base), line) }
		export := importOf(prune, exported(line("old", "day", 1)), exported(line("new", "shared", 1)), exported(line("new", "part", 2)))
		for _, w := range []write{change(drop("new", "shared")), change(join(bySegments))} {
			if err := w(s, "a"); err != nil {
				t.Fatal(err)
			}
		}
		s.base = s.History.Extent().Head
		if err := export(s, "a"); !strings.Contains(fmt.Sprint(err), "joined or converted") {
			t.Errorf("got %v", err)
		}
	})
}
