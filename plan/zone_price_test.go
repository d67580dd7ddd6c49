package plan_test

import (
	"testing"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Servers 0 and 1 are local, and have half of the table each. Server 2 is not, and has it all.
func halvedAtHome(t *testing.T, policy string) *placement.Snapshot {
	servers := upServers(3)
	for i, zone := range []string{"here", "here", "there"} {
		servers[i].Attrs = placement.Attrs{"zone": zone}
	}
	all := segments(20, func(i int) []serverID { return []serverID{serverID(i / 10), 2} }, func(i int, s *placement.Segment) { s.Partition = int32(i / 10) })
	return build(t, servers, placement.Attrs{plan.SettingPreferZone: plan.LocalZone, plan.SettingPolicy: policy}, all)
}

func TestThePreferredZoneIsLeftOnlyForItsPrice(t *testing.T) {
	for _, policy := range []string{plan.FewestServers, plan.Balanced, plan.StrictGroups} {
		s := halvedAtHome(t, policy)
		for name, c := range map[string]struct {
			price float32
			costs map[serverID]float32
			away  int // of 20 segments
		}{
			"a request saved is no reason":     {10, map[serverID]float32{0: 9, 1: 9}, 0},
			"one local server is dear":         {10, map[serverID]float32{0: 1000}, 10},
			"both are":                         {10, map[serverID]float32{0: 1000, 1: 1000}, 20},
			"the other zone is dearer still":   {10, map[serverID]float32{0: 20, 1: 20, 2: 1000}, 0},
			"with no price, no cost outweighs": {0, map[serverID]float32{0: 1000, 1: 1000}, 0},
		} {
			const plans = 50
			total, _ := loads(t, plan.Planner{Zone: "here", ZonePrice: c.price, Health: health{costs: c.costs}}, s, plans)
			if total[2] != c.away*plans {
				t.Errorf("%s, %s: the servers got %v", policy, name, total)
			}
		}
	}
}

func TestAnAffinityKeyStaysInThePreferredZoneUnderLoad(t *testing.T) {
	s, p := halvedAtHome(t, plan.FewestServers), plan.Planner{Zone: "here", ZonePrice: 10, Health: health{costs: map[serverID]float32{0: 1000, 1: 1000}}}
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		var out plan.Plan
		if err := p.Plan(s, plan.Query{Table: "t", Affinity: key}, &out); err != nil {
			t.Fatal(err)
		}
		for _, a := range out.Assignments {
			if a.Server == 2 {
				t.Errorf("key %q left the zone", key)
			}
		}
	}
}
