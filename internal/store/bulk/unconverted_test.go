package bulk

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// partAt gives "h" a boundary, as only an earlier release can. Its history is "t".
func (m *rowModel) partAt(boundary int) {
	at, head := m.History.Head()
	settings := placement.Attrs{"history_table": "t", "live_table": "live", "handover": "time", "boundary": fmt.Sprint(boundary)}
	delta := &placement.Delta{Version: at.Version + 1, Tables: []placement.TableDelta{{Name: "h", Settings: settings}}}
	next := testkit.Must(head.Seal(delta))
	meta := history.Meta{Undo: testkit.Must(history.Undo(head, delta))}
	testkit.Check(m.History.Publish([]logentry.Entry{logentry.New(at, meta.Encode(), testkit.Must(delta.AppendBinary(nil)))}, next))
}

// The live half has the day too, but is not read for a time before the boundary.
func TestARevertTakesNoHistoryFromBeforeAnUnconvertedTablesBoundary(t *testing.T) {
	day := func(table, name string, n int64) client.Op {
		return client.Op{Op: client.OpPut, Segment: client.Segment{Table: table, Name: name, Start: new(100 * n), End: new(100*n + 100), Replicas: []string{"x"}}}
	}
	for name, c := range map[string]struct {
		push    []client.Op
		refused bool
	}{
		"a push that was covered later": {[]client.Op{day("t", "pushed", 1)}, true},
		"one with a compaction":         {[]client.Op{day("t", "pushed", 1), dropOp("t", "first"), day("t", "again", 0)}, true},
		"one past the boundary":         {[]client.Op{day("t", "pushed", 2)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newRowModel(t.TempDir())
			m.apply(day("t", "first", 0), day("live", "second", 1), day("live", "third", 2))
			m.partAt(100)
			m.apply(c.push...)
			pushed := m.History.Extent().Head
			m.partAt(200)
			_, err := m.Revert(t.Context(), client.Revert{From: pushed, To: pushed})
			if refused := refusal.Is(err, refusal.NeedsForce) && strings.Contains(err.Error(), "not read for its time"); refused != c.refused || !refused && err != nil {
				t.Fatalf("it got %v", err)
			}
			testkit.Must(m.Revert(t.Context(), client.Revert{From: pushed, To: pushed, Force: true}))
			if left := m.listing(); len(left) != 1 || left[0].Name != "first" {
				t.Errorf("by force it left %v", left)
			}
		})
	}
}
