package ops_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/plan"
)

// skips reports whether a query's plan is complete without a listed segment.
func (s *scenario) skips(t *testing.T, q plan.Query, table, name string) bool {
	t.Helper()
	segment, listed := s.head.Table(table).Lookup(name)
	if !listed {
		t.Fatalf("%s has no segment %q", table, name)
	}
	var read plan.Plan
	testkit.Check(new(plan.Planner).Plan(s.head, q, &read))
	return len(read.Missing) == 0 && !slices.ContainsFunc(read.Assignments, func(a plan.Assignment) bool { return slices.Contains(a.IDs, segment.ID) })
}

func TestAJoinHidesNoHistoryPastTheBoundaryThatTheLiveHalfLacks(t *testing.T) {
	// Only the history has the second day.
	s := after(t, together(hours("old", 0, 24), hours("old", 24, 48), hours("new", 48, 72)))
	expectRefusal(t, s.sequence(joinedAt(24)), refusal.NeedsForce, "would not be read")

	// A late row of the first day now stretches a live segment's range over the second.
	testkit.Check(s.sequence(hours("new", 23, 73)))
	hidden := s.sequence(joinedAt(24)) == nil && s.skips(t, plan.Query{Table: "h"}, "old", "24")
	testkit.KnownBug(t, "a join hides history past its boundary, once a live range starts early enough", hidden)
}

func TestRetentionKeepsALiveSegmentWithARowThatTheHistoryLacks(t *testing.T) {
	const period = `{"op":"table","table":"new","settings":{"retention":"3d"}}`
	// The live segment's third row came late, or has no time.
	const two, three = `"rows":2,"replicas":["a"]`, `"rows":3,"replicas":["a"]`
	s := after(t, dated(time.Now()), together(hours("old", 0, 24, two), hours("new", 0, 24, three), hours("new", 200, 210), period, joinedAt(24)))
	err := s.sequence(together(dropHours("new", 0, three), period), func(c *ops.Change) { c.IfVersion = new(s.head.Version()) })
	testkit.KnownBug(t, "retention drops a live segment behind the boundary, though the history lacks one of its rows", err == nil)
}
