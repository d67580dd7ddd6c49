package standing

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/feedserver"
	"github.com/tidemark/tidemark/internal/store/routers"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestASegmentIsUnavailableIfAZoneHasNoReplicaOfItsTable(t *testing.T) {
	b := []placement.ServerID{1}
	// The router can read the segment in no case.
	for name, c := range map[string]struct {
		router            feedserver.Follower
		declared          placement.State
		offline, disabled []placement.ServerID
		counted           bool
	}{
		"its replica is offline":          {router: feedserver.Follower{Zone: "b"}, offline: b, counted: true},
		"it has no replica":               {router: feedserver.Follower{Zone: "b"}, counted: true},
		"it has no server":                {router: feedserver.Follower{Zone: "c"}, counted: true},
		"its router names the table":      {router: feedserver.Follower{Zone: "b", Tables: []string{"t"}}, counted: true},
		"its router is for another table": {router: feedserver.Follower{Zone: "b", Tables: []string{"u"}}},
		"its replica is switched off":     {router: feedserver.Follower{Zone: "b"}, offline: b, disabled: b},
		"its server is declared down":     {router: feedserver.Follower{Zone: "b"}, declared: placement.Down},
	} {
		head := testkit.Must(placement.Empty(0).Seal(&placement.Delta{
			Servers: []placement.Server{
				{ID: 0, Name: "a", Alive: true, Attrs: placement.Attrs{"zone": "a"}},
				{ID: 1, Name: "b", Alive: true, Declared: c.declared, Attrs: placement.Attrs{"zone": "b"}},
			},
			Tables: []placement.TableDelta{{
				Name: "t", Settings: placement.Attrs{"require_zone": plan.LocalZone},
				Put: []placement.Segment{{ID: 1, Name: "s", End: 1, Online: []placement.ServerID{0}, Offline: c.offline, Disabled: c.disabled}},
			}},
		}))
		var read plan.Plan
		if err := (&plan.Planner{Zone: c.router.Zone}).Plan(head, plan.Query{Table: "t"}, &read); err != nil || len(read.Missing) != 1 {
			t.Fatalf("%s: the plan lacks %v: %v", name, read.Missing, err)
		}
		table := Of(head, head.Table("t"), RoutedIn([]routers.Sighting{{Follower: c.router}}))
		head.Table("t").Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
			if got := table.Unavailable(b, b.Groups[0]); got != c.counted {
				t.Errorf("%s: unavailable is %t", name, got)
			}
			return true
		})
	}
}
