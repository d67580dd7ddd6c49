package balance

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

func TestASegmentWaitsForAServerOfItsTierUntilThatIsLost(t *testing.T) {
	for _, settings := range []string{"replicas=2", "replicas=2 policy=strict_groups"} {
		for _, returns := range []bool{true, false} {
			w, p := newWorld(t, "/a", "/a", "/b", "/b"), newPlanner()
			w.set("t", settings)
			w.edit(kill, 1)
			w.fill("t", 4, on(0))
			for range 10 {
				w.round(50, p)
			}
			w.want("+0 -0 [4 0 0 0]")
			if !slices.Equal(p.Status().Down, []string{"s1"}) {
				t.Errorf("it does not say which server it waits for: %+v", p.Status())
			}
			if returns {
				w.edit(revive, 1)
			}
			w.says(w.settle(p), "")
			if got := w.weights(); w.added != 4 || got[1] != 4*ifSo(returns) {
				t.Errorf("%s, and the server returns: %v; the servers have %v", settings, returns, got)
			}
		}
	}
}

func TestASegmentWaitsForNoServerWhileItsTierHasAnother(t *testing.T) {
	w, p := newWorld(t, "x/a", "y/a", "x/a", "y/b"), newPlanner()
	w.set("t", "replicas=2")
	w.edit(kill, 1)
	w.fill("t", 4, on(0))
	w.round(50, p)
	w.want("+4 -0 [4 0 4 0]")
}

func TestAPreferenceHoldsBesideARequirement(t *testing.T) {
	for settings, sites := range map[string][]string{
		"require_tier=gold prefer_zone=a":                  {"a/gold", "b/gold", "c/gold", "d/gold"},
		"require_tier=gold prefer_zone=a prefer_tier=iron": {"a/gold", "b/gold", "c/gold", "d/gold"},
		"require_tier=gold,hot prefer_zone=a":              {"a/gold", "b/gold", "c/gold", "d/gold"},
	} {
		w := newWorld(t, sites...)
		w.set("t", "replicas=2 "+settings)
		w.fill("t", 60, func(i int) []serverID { return []serverID{0, serverID(1 + i%3)} })
		w.says(w.settle(), "")
		if got := w.weights(); got[0] != 60 {
			t.Errorf("%s: the servers have %v, and the first is the preferred one", settings, got)
		}
	}

	// Of two replicas, the one to go is outside the preferred tier, though its server is the emptier.
	w := newWorld(t, "a/hot", "a/cold")
	w.set("other", "")
	w.fill("other", 20, on(0))
	w.set("t", "replicas=1 require_zone=a prefer_tier=hot")
	w.fill("t", 4, on(0, 1))
	w.says(w.settle(), "")
	w.want("+0 -4 [24 0]")
}

func TestOneSegmentOnAnotherTierDrawsNoCopyOfItsNeighbours(t *testing.T) {
	// The newest stretch has one segment of 40, and eight of 400.
	for _, length := range []int{40, 400} {
		for behind := range 4 {
			w, p := newWorld(t, append(slices.Repeat([]string{"/hot"}, 10), slices.Repeat([]string{"/cold"}, 4)...)...), newPlanner()
			w.set("t", "replicas=2")
			w.fill("t", 4*length, func(i int) []serverID {
				if i == 4*(length-1-behind) {
					return []serverID{10, 11}
				}
				return []serverID{serverID(i % 4), serverID(4 + i%4)}
			})
			for id := 8; id < 14; id++ {
				w.fill("other", length, on(serverID(id)))
			}
			w.fill("other", 2000, ring(14, 2)) // For the budget.
			w.endure(demand{workers: 16, newest: 6}, 30, p)
			onCold := 0
			for _, n := range w.sum("t", func(*placement.Segment) int64 { return 1 })[10:] {
				onCold += int(n)
			}
			if onCold != 2 || w.fewest(6) < 4 {
				t.Errorf("%d behind the newest of %d: the cold tier has %d replicas, and a hot segment %d", behind, length, onCold, w.fewest(6))
			}
		}
	}
}

func TestCopiesGoToEachTierThatHasAReplicaOfEverySegment(t *testing.T) {
	for _, settings := range []string{"", "require_tier=x,y", "require_zone=local"} {
		w, p := newWorld(t, append([]string{"a/x", "a/x"}, slices.Repeat([]string{"b/y"}, 10)...)...), newPlanner()
		w.set("t", "replicas=3 "+settings)
		w.fill("t", 160, on(0, 1, 2))
		w.fill("other", 3000, ring(12, 2)) // For the budget.
		for id := serverID(3); id < 12; id++ {
			w.fill("other", 160, on(id))
		}
		if w.endure(demand{workers: 30, newest: 6}, 30, p); w.fewest(6) < 8 {
			t.Errorf("with %q a hot segment has %d replicas", settings, w.fewest(6))
		}
	}
}
