package bulk

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// Each case counts the dropped segments for which a member keeps a record, which stands in for its memory.
func TestNoJobKeepsARecordOfEachSegmentOfADroppedTable(t *testing.T) {
	const limit, segments = 10, 100
	large, other := placement.TableDelta{Name: "large"}, placement.TableDelta{Name: "other"}
	for i := range uint64(segments) {
		large.Put = append(large.Put, placement.Segment{ID: i + 1, Name: fmt.Sprint(i), End: 1})
	}
	other.Put = []placement.Segment{{ID: segments + 1, Name: "single", End: 1}}
	before := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{large}}))
	dropBeside := func(others ...placement.TableDelta) ([]logentry.Entry, *placement.Snapshot) {
		drop := &placement.Delta{Tables: append([]placement.TableDelta{{Name: "large", Drop: true}}, others...)}
		head := testkit.Must(before.Seal(drop))
		meta := history.Meta{Writer: "writer", OpsHash: 1, Undo: testkit.Must(history.Undo(before, drop))}
		return []logentry.Entry{logentry.New(logentry.Position{Version: before.Version()}, meta.Encode(), testkit.Must(drop.AppendBinary(nil)))}, head
	}

	entries, head := dropBeside()
	s := testkit.Must(readSince(entries, head, map[string]uint64{"large": before.Version()}))
	testkit.KnownBug(t, "an import whose base is before a table's drop lists every dropped segment", len(s.fates) >= segments)

	entries, _ = dropBeside(other)
	r := testkit.Must(readRunWithin(entries, limit))
	testkit.KnownBug(t, "the revert of a drop that also puts a segment lists every dropped one, past its limit", len(r.before.Segments) >= segments)
}
