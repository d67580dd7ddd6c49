package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestDuringAnUpgradeOnlyACoverMovesAnUndeclaredBoundary(t *testing.T) {
	s := after(t, together(hours("old", 0, 48), hours("new", 30, 50), consumer("g")))
	s.head = testkit.Must(s.head.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "h", Settings: placement.Attrs{"history_table": "old", "live_table": "new"}}}}))

	expectRefusal(t, s.sequence(together(dropConsumer, hours("new", 50, 80), consumer("g2"))), "", "")
	expectRefusal(t, s.sequence(hours("new", 1, 2)), refusal.Invalid, "no writer has declared")
	expectRefusal(t, s.sequence(hours("old", 48, 72)), refusal.Invalid, `"op":"cover"`)
	expectRefusal(t, s.sequence(dropHours("new", 50)), refusal.NeedsForce, "nothing takes its place")
	s.expectBoundary(t, 30)

	testkit.Check(s.sequence(together(hours("old", 48, 72), cover(30, 72))))
	testkit.Check(s.sequence(dropHours("new", 30)))
	s.expectBoundary(t, 72)
	if settings := s.head.Table("h").Settings(); len(settings) != 3 || s.head.Fact(hybrid.FactPrefix+"h") != "" {
		t.Errorf("the last release cannot read all that was stored: %v", settings)
	}
}
