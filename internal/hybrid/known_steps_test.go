package hybrid_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// halves has a history that ends at 100, and a lag of 10.
func halves(wholeFrom string, live ...placement.Segment) *placement.Snapshot {
	settings := placement.Attrs{"history_table": "old", "live_table": "new", "boundary_lag": "10ms"}
	if wholeFrom != "" {
		settings["whole_from"] = wholeFrom
	}
	return testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "h", Settings: settings}, {Name: "old", Put: []placement.Segment{sealed(0, 100)}}, {Name: "new", Put: live},
	}}))
}

func TestTheBoundaryEndsWhereTheLiveHalfIsWhole(t *testing.T) {
	type steps = []placement.TableDelta
	drop := func(names ...string) placement.TableDelta { return placement.TableDelta{Name: "new", Remove: names} }
	add := func(table string, s ...placement.Segment) placement.TableDelta {
		return placement.TableDelta{Name: table, Put: s}
	}
	for bug, c := range map[string]struct {
		from  *placement.Snapshot
		steps steps
		right int64
	}{
		"a live day that is dropped and put back stays hidden": {
			halves("", sealed(90, 100), sealed(100, 110)), steps{drop("90-100"), add("new", sealed(90, 100))}, 90,
		},
		"a segment dated ahead takes the lag away, even once it has gone": {
			halves("90", sealed(90, 100), sealed(600, 601)), steps{drop("90-100"), add("new", sealed(100, 120)), drop("600-601"), add("old", sealed(100, 120))}, 110,
		},
		"the drop of a late row raises the setting past a segment with no range": {
			halves("90", unranged, sealed(100, 110), sealed(10, 11)), steps{drop("10-11")}, 90,
		},
		"a late row in a refilled live half hides the history's last day": {
			halves("90", sealed(90, 100)), steps{drop("90-100"), add("new", sealed(80, 110))}, 100,
		},
	} {
		s := c.from
		for _, step := range c.steps {
			s = testkit.Must(s.Seal(hybrid.NoteWhole(s, &placement.Delta{Tables: []placement.TableDelta{step}})))
		}
		testkit.KnownBug(t, bug, testkit.Must(plan.Boundary(s.Table("h").Settings(), s.Table("old"), s.Table("new"))) != c.right)
	}
}

func TestRowsThatAreTrimmedFromALiveSegmentsEndCountAsMoved(t *testing.T) {
	before, trimmed := halves("", sealed(90, 120)), sealed(90, 110)
	trimmed.Name = "90-120"
	after := testkit.Must(before.Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "old", Put: []placement.Segment{sealed(100, 120)}}, {Name: "new", Put: []placement.Segment{trimmed}},
	}}))
	_, moved := hybrid.MovedPast(before, after, "old", "new", 110)
	testkit.KnownBug(t, "a day that is trimmed from a live segment's end beside its push is read from neither half", !moved)
}
