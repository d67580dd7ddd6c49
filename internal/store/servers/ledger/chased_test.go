package ledger

import (
	"fmt"
	"slices"
	"testing"
)

// A commit may seal only some of a copy's rows, so the rest are in the stream's newest segment.
func TestAGrowingCopyFollowsItsStreamHoweverTheLaterEntriesGo(t *testing.T) {
	for _, waves := range [][][]string{{{"g1"}, {"g2"}}, {{"g2"}, {"g1"}}, {{"g1", "g2"}}} {
		w := newWorld(t)
		first := w.fresh("t", "g0", 0)
		first.Growing = true
		w.put("t", nil, first)
		last := first
		for i := 1; i <= 3; i++ {
			ended := last.Name
			last = w.fresh("t", fmt.Sprint("g", i), 1)
			last.Growing = true
			w.put("t", []string{ended}, w.fresh("t", fmt.Sprint("s", i), 1), last)
		}
		for _, names := range waves {
			w.revise(func(e *Entry) {
				if slices.Contains(names, e.Name) {
					e.Remove(1)
				}
			})
		}
		last.Online, last.Offline = nil, last.Online
		if w.put("t", nil, last); w.mayUnload(0, RefOf("t", &first)) || w.mayRetire(0) {
			t.Errorf("after the unloads of %v, the first copy may go though the stream's newest segment is lost", waves)
		}
	}
}
