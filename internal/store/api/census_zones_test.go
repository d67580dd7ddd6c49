package api

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/api/standing"
	"github.com/tidemark/tidemark/internal/store/feedserver"
	"github.com/tidemark/tidemark/internal/store/routers"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestASegmentThatOneZoneCannotReadCountsAsUnavailable(t *testing.T) {
	declared := placement.Up
	unavailable := func(required string) int {
		return countReplicas(testkit.Must(placement.Empty(0).Seal(&placement.Delta{
			Servers: []placement.Server{
				{ID: 0, Name: "a", Alive: true, Attrs: placement.Attrs{"zone": "east"}},
				{ID: 1, Name: "b", Declared: declared, Attrs: placement.Attrs{"zone": "west"}},
			},
			Tables: []placement.TableDelta{{
				Name: "t", Settings: placement.Attrs{plan.SettingRequireZone: required},
				Put: []placement.Segment{{ID: 1, Name: "s", End: 1, Online: []placement.ServerID{0, 1}}},
			}},
		})), standing.Routed{}).unavailable.Count
	}
	if n := unavailable("west"); n != 1 {
		t.Fatalf("%d segments are unavailable in the zone whose server is down", n)
	}
	if n := unavailable(plan.LocalZone); n != 1 {
		t.Errorf("%d segments are unavailable, though one zone lacks one", n)
	}
	declared = placement.Down
	if n := unavailable(plan.LocalZone); n != 0 {
		t.Errorf("%d segments are unavailable in a zone that was given up", n)
	}
}

func TestAZoneWithNoRouterMakesNoSegmentUnavailable(t *testing.T) {
	head := testkit.Must(placement.Empty(0).Seal(&placement.Delta{
		Servers: []placement.Server{
			{ID: 0, Name: "a", Alive: true, Attrs: placement.Attrs{"zone": "east"}},
			{ID: 1, Name: "b", Alive: true, Attrs: placement.Attrs{"zone": "west"}},
		},
		Tables: []placement.TableDelta{{
			Name: "t", Settings: placement.Attrs{plan.SettingRequireZone: plan.LocalZone},
			Put: []placement.Segment{
				{ID: 1, Name: "both", End: 1, Online: []placement.ServerID{0, 1}},
				{ID: 2, Name: "east", End: 1, Online: []placement.ServerID{0}},
			},
		}},
	}))
	router := func(kind, zone string, connected bool) routers.Sighting {
		return routers.Sighting{Follower: feedserver.Follower{Name: "in-" + zone, Kind: kind, Zone: zone, Connected: connected}}
	}
	east := router("router", "east", true)
	var kept census
	for _, c := range []struct {
		name string
		seen []routers.Sighting
		want int
	}{
		{"none is known", nil, 1},
		{"none is in the west", []routers.Sighting{east}, 0},
		{"one is in the west", []routers.Sighting{east, router("router", "west", true)}, 1},
		{"that one is killed", []routers.Sighting{east, router("router", "west", false)}, 1},
		{"one has no zone", []routers.Sighting{east, router("router", "", true)}, 0},
		{"a balancer follows", []routers.Sighting{east, {Follower: feedserver.Follower{Name: "balance", NoQueries: true}}}, 0},
		{"one does not say", []routers.Sighting{east, router("", "", true)}, 1},
	} {
		kept.until = time.Time{} // However long the last count took.
		if got := kept.of(head, standing.RoutedIn(c.seen)); got.unavailable.Count != c.want || got.short.Count != c.want {
			t.Errorf("%s: %d segments are unavailable and %d short, want %d", c.name, got.unavailable.Count, got.short.Count, c.want)
		}
	}
}
