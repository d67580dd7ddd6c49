package history_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

func TestARewindByWayOfTheDiskBringsBackAServerWhoseNameWasTakenAgain(t *testing.T) {
	history.Shrink(t, 2)
	on := func(server placement.ServerID) []placement.TableDelta {
		table := placement.TableDelta{Name: "t"}
		for i, name := range []string{"a", "b", "c", "d"} {
			table.Put = append(table.Put, placement.Segment{ID: placement.SegmentID(1 + i), Name: name, End: 1, Online: []placement.ServerID{server}})
		}
		return []placement.TableDelta{table}
	}
	h := newHistory()
	commit(t, h, history.Meta{}, &placement.Delta{Servers: []placement.Server{{ID: 0, Name: "x"}}, Tables: on(0)})
	_, want := h.Head()
	commit(t, h, history.Meta{}, &placement.Delta{Retire: []placement.ServerID{0}, Servers: []placement.Server{{ID: 1, Name: "x"}}, Tables: on(1)})
	got, err := snapshotAt(h, want.Version())
	if err != nil || got.Digest() != want.Digest() {
		t.Fatalf("the rewind gave another placement, or %v", err)
	}
}
