package intake

import (
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/edition"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAChangeIsRefusedIfAnOlderRouterWouldFindAnotherBoundary(t *testing.T) {
	head := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "h", Settings: placement.Attrs{"history_table": "old", "live_table": "new", "boundary_lag": "10ms"}},
		{Name: "old", Put: []placement.Segment{{ID: 1, Name: "s", End: 100}}},
		{Name: "new", Put: []placement.Segment{{ID: 2, Name: "s", Start: 100, End: 200}}},
	}}))
	for _, c := range []struct {
		router  edition.Edition
		start   int64
		refused bool
	}{{edition.Third, 50, true}, {edition.Third, 200, false}, {edition.Current, 50, false}} {
		var rear hub.Rear
		rear.Oldest.Edition, rear.Oldest.Node = c.router, "router"
		in := &Intake{rears: newRears()}
		in.rears.set("member", rear, true)
		add := &placement.Delta{Tables: []placement.TableDelta{{Name: "new", Put: []placement.Segment{{ID: 3, Name: "next", Start: c.start, End: 210}}}}}
		if err := in.CheckReadable(head, add); (err != nil) != c.refused {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
