package ledger

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
)

// A lease keeps the entry of every refresh, and each change waits for Record.
func TestARefreshCostsNoMoreForItsNamesEarlierEntries(t *testing.T) {
	w := newWorld(t)
	refresh := func() placement.TableDelta {
		return placement.TableDelta{Name: "t", Put: []placement.Segment{w.fresh("t", "s", 0)}}
	}
	costAfter := func(refreshes int) float64 {
		for range refreshes {
			w.commit(false, refresh())
		}
		next := &placement.Delta{Tables: []placement.TableDelta{refresh()}}
		return testing.AllocsPerRun(10, func() { Record(w.head, next, false) })
	}
	if few, many := costAfter(3), costAfter(300); many > 2*few {
		t.Errorf("a refresh made %v allocations after 3 others, and %v after 300 more", few, many)
	}
}
