package plan_test

import (
	"testing"

	"github.com/tidemark/tidemark/plan"
)

// Servers 0 to 2 have the table. Servers 3 and 4 have extra replicas of all but one new segment.
func TestASegmentThatLacksExtraReplicasDoesNotDrawItsNeighboursToBusyServers(t *testing.T) {
	const plans, size = 50, 30
	for _, fresh := range []int{0, size - 3, size - 1} {
		s := build(t, upServers(5), nil, segments(size, func(i int) []serverID {
			if i == fresh {
				return []serverID{0, 1, 2}
			}
			return []serverID{0, 1, 2, 3, 4}
		}))
		for cost, want := range map[float32]int{3: size, 50: 1} {
			total, _ := loads(t, plan.Planner{Health: health{costs: map[serverID]float32{0: cost, 1: cost, 2: cost}}}, s, plans)
			if got := total[0] + total[1] + total[2]; got != want*plans {
				t.Errorf("with segment %d new, and its servers at a cost of %v, they got %v", fresh, cost, total)
			}
		}
	}
}
