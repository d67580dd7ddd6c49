package premise

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// inLists returns how many bytes f allocates as large objects. The small ones of a scan are garbage at once.
func inLists(f func()) uint64 {
	soFar := func() uint64 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		for _, class := range stats.BySize {
			stats.TotalAlloc -= uint64(class.Size) * class.Mallocs
		}
		return stats.TotalAlloc
	}
	before := soFar()
	f()
	return soFar() - before
}

func TestADroppedTableIsRecordedAndGuardedWithNoListOfItsSegments(t *testing.T) {
	const segments, budget = 50_000, 64 // In bytes for each. A listed one takes over 200.
	table := placement.TableDelta{Name: "t"}
	for i := range uint64(segments) {
		table.Put = append(table.Put, placement.Segment{ID: i + 1, Name: fmt.Sprint("s", i), End: 1, URI: fmt.Sprint("file:///", i)})
	}
	before := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{table}}))
	drop := &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Drop: true}}}
	testkit.Must(before.Seal(drop))
	meta := history.Meta{Writer: "rival"}
	if each := inLists(func() { meta.Undo = testkit.Must(history.Undo(before, drop)) }) / segments; each > budget {
		t.Errorf("its record takes %d bytes a segment", each)
	}

	entries := []logentry.Entry{logentry.New(logentry.Position{Version: 1}, meta.Encode(), testkit.Must(drop.AppendBinary(nil)))}
	var r Readings
	check := func(s Subject, watched []history.Ref, conflicts bool) {
		guard := r.NewGuard(restsOn(s), new(uint64(1)), "")
		guard.Watch(WatchOver(watched))
		if err := guard.checkEach(entries); (err != nil) != conflicts {
			t.Errorf("a change of %v that watches %v gets %v", s, watched, err)
		}
	}
	each := inLists(func() {
		check(Segment("t", "s7"), nil, true)
		check(Contents("t"), nil, true)
		check(Segment("t", "new"), nil, false)
		check(Segment("other", "s7"), nil, false)
		check(Segment("other", "s7"), []history.Ref{{Table: "t", Name: "s8"}}, true)
		check(Segment("other", "s7"), []history.Ref{{Table: "t", Name: "new"}}, false)
	}) / segments
	if each > budget {
		t.Errorf("guards take %d bytes a segment", each)
	}
}
