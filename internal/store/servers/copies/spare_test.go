package copies_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAReplicaIsNeededWhileItsRoutersHaveNoOtherToSpare(t *testing.T) {
	type ids = []placement.ServerID
	const awaited, east, east2, west, dead, draining = 0, 1, 2, 3, 4, 5
	var servers []placement.Server
	for id, name := range []string{"awaited", "east", "east2", "west", "dead", "draining"} {
		servers = append(servers, placement.Server{ID: placement.ServerID(id), Name: name, Alive: id != dead, Attrs: placement.Attrs{"zone": "east"}})
	}
	servers[west].Attrs["zone"] = "west"
	servers[draining].Declared = placement.Draining
	local, strict := placement.Attrs{"require_zone": "local"}, placement.Attrs{"policy": "strict_groups"}
	for name, c := range map[string]struct {
		settings         placement.Attrs
		online, disabled ids
		needed           bool
	}{
		"one other":                       {online: ids{east}, needed: true},
		"two others":                      {online: ids{east, west}},
		"no other":                        {},
		"one of two is down":              {online: ids{east, dead}, needed: true},
		"one of two is draining":          {online: ids{east, draining}, needed: true},
		"the only other is down":          {online: ids{dead}, needed: true},
		"a writer has switched it off":    {online: ids{east}, disabled: ids{awaited}},
		"one other in its required zone":  {settings: local, online: ids{east, west}, needed: true},
		"two others in its required zone": {settings: local, online: ids{east, east2}},
		"one of two has the partition":    {settings: strict, online: ids{east, west}, needed: true},
		"both have the partition":         {settings: strict, online: ids{east, east2}},
	} {
		s := placement.Segment{ID: 1, Name: "s", End: 1, Online: c.online, Offline: ids{awaited}, Disabled: c.disabled}
		neighbour := placement.Segment{ID: 2, Name: "neighbour", End: 1, Online: ids{awaited, east, east2}}
		snapshot := testkit.Must(placement.Empty(0).Seal(&placement.Delta{
			Servers: servers, Tables: []placement.TableDelta{{Name: "t", Settings: c.settings, Put: []placement.Segment{s, neighbour}}},
		}))
		if got := copies.FleetOf(snapshot).Needs(snapshot.Table("t"), &s, awaited); got != c.needed {
			t.Errorf("%s: needed is %t", name, got)
		}
	}
}
