package hybrid_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// The history has the last day of one partition. The other's is only in its growing segment.
func TestADropTakesTheBoundaryPastNoOtherPartitionsGrowingSegment(t *testing.T) {
	pushed, streaming := sealed(90, 100), growing
	pushed.Partition, streaming.Partition = 0, 1
	before := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "h", Settings: placement.Attrs{"history_table": "old", "live_table": "new", "boundary_lag": "10ms", "whole_from": "0"}},
		{Name: "old", Put: []placement.Segment{sealed(0, 90), pushed}}, {Name: "new", Put: []placement.Segment{pushed, streaming}},
	}}))
	drop := &placement.Delta{Tables: []placement.TableDelta{{Name: "new", Remove: []string{pushed.Name}}}}
	after := testkit.Must(before.Seal(hybrid.NoteWhole(before, drop)))
	boundary := testkit.Must(plan.Boundary(after.Table("h").Settings(), after.Table("old"), after.Table("new")))
	testkit.KnownBug(t, "the drop of one partition's pushed day hides another's growing rows", boundary > 90)
}
