package hybrid

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestASegmentWhoseRangeNarrowsBesideACommitLosesNoRows(t *testing.T) {
	put := func(head *placement.Snapshot, segments ...placement.Segment) *placement.Snapshot {
		return testkit.Must(head.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "live", Put: segments}}}))
	}
	before := put(placement.Empty(0), placement.Segment{ID: 1, Name: "first", Start: 0, End: 1000, Rows: 5})
	for rows, loses := range map[int64]bool{5: false, 4: true} {
		after := put(before, placement.Segment{ID: 2, Name: "first", Start: 0, End: 20, Rows: rows}, placement.Segment{ID: 3, Name: "second", Start: 10, End: 30, Rows: 5})
		losses := lost(before.Table("live"), after.Table("live"))
		if slices.ContainsFunc(losses, func(l loss) bool { return !l.handedOn }) != loses {
			t.Errorf("with %d of its 5 rows, the losses are %+v", rows, losses)
		}
	}
}

func TestANarrowedSegmentLosesNoTimeThatOthersTakeOver(t *testing.T) {
	put := func(head *placement.Snapshot, segments ...placement.Segment) *placement.Snapshot {
		return testkit.Must(head.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "live", Put: segments}}}))
	}
	before := put(placement.Empty(0), placement.Segment{ID: 1, Name: "first", Start: 0, End: 70, Rows: 5})
	for partition, from := range map[int32]int64{0: 30, placement.NoPartition: 30, 1: 10} {
		after := put(before, placement.Segment{ID: 2, Name: "first", Start: 0, End: 10, Rows: 5},
			placement.Segment{ID: 3, Name: "second", Start: 10, End: 30, Rows: 5, Partition: partition})
		losses := lost(before.Table("live"), after.Table("live"))
		if want := []loss{{Span{from, 70}, 0, true}}; !slices.Equal(losses, want) {
			t.Errorf("with a successor in partition %d, the losses are %+v, want %+v", partition, losses, want)
		}
	}
}
