package pick

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

// picksAfterJoin counts, by server, the replicas of so many new segments, each in a change of its own.
// The old servers list 5,000 replicas each, and the others have been filled to a part of that.
func picksAfterJoin(old, joined int, filled float64, segments int) []int {
	withTable := old
	if filled > 0 {
		withTable += joined
	}
	table := tableOf(0, old+joined, placement.Attrs{"replicas": "2"})
	table.Segments = tableOf(3000, withTable, nil).Segments
	for id := range table.Fills {
		table.Servers[id].Attrs = nil
		table.Fills[id].Replicas = 5000
		if id >= old {
			table.Fills[id].Replicas = int(5000 * filled)
		}
	}
	counts := make([]int, old+joined)
	for n := range segments {
		table.Seed++
		for _, id := range New(table).For(next(n), nil, nil) {
			counts[id]++
			table.Fills[id].Replicas++
		}
	}
	return counts
}

func TestServersThatJoinGetMoreThanTheirShareOfNewSegmentsButUnderTwice(t *testing.T) {
	for _, fleet := range [][2]int{{9, 3}, {6, 6}, {6, 12}, {30, 3}, {3, 27}} {
		for _, filled := range []float64{0, 0.02, 0.4, 0.7} {
			old, joined := fleet[0], fleet[1]
			if filled == 0 && 10*joined <= old || filled == 0.7 && joined > 2*old {
				continue // The table has room where it is, or the fleet is nearly level.
			}
			t.Run(fmt.Sprint(old, "+", joined, " at ", filled), func(t *testing.T) {
				const share = 100
				counts := picksAfterJoin(old, joined, filled, share*(old+joined)/2)
				onOld := 0
				for _, n := range counts[:old] {
					onOld += n
				}
				if slices.Max(counts) >= 2*share || onOld < old*share/2 || onOld >= old*share {
					t.Errorf("an even share is %d, and the servers got %v", share, counts)
				}
			})
		}
	}
}

func TestALoadIntoAnEmptyFleetFillsEveryServer(t *testing.T) {
	p, counts := New(tableOf(0, 30, placement.Attrs{"replicas": "3"})), make([]int, 30)
	for n := range 10_000 {
		for _, id := range p.For(next(n), nil, nil) {
			counts[id]++
		}
	}
	if slices.Min(counts) < 900 || slices.Max(counts) > 1100 {
		t.Errorf("an even share is 1,000, and the servers got %v", counts)
	}
}
