package balance

import (
	"slices"
	"testing"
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
