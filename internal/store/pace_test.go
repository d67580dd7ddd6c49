package store

import "testing"

func TestTheGarbageAllowedFollowsWhatTheCollectorScans(t *testing.T) {
	for name, c := range map[string]struct {
		live, scanned, stacks, memory uint64 // MiB.
		want                          int
	}{
		"a small store":                 {20, 10, 1, 4096, maxGCPercent},
		"many segments, at rest":        {1500, 50, 5, 4096, minGCPercent},
		"the same on a large machine":   {1500, 50, 5, 32768, minGCPercent},
		"a ledger and many links":       {1500, 110, 50, 4096, 20},
		"nearly all with pointers":      {1500, 1400, 100, 4096, 24},
		"the same in unknown memory":    {1500, 1400, 100, 0, 24},
		"a burst, with memory to spare": {2400, 500, 100, 32768, 48},
	} {
		if got := gcPercent(c.live<<20, c.scanned<<20, c.stacks<<20, c.memory<<20, 0); got != c.want {
			t.Errorf("%s: %d%%, want %d", name, got, c.want)
		}
	}
}

func TestAMemberThatMakesGarbageFastMayHaveMoreIfThereIsRoom(t *testing.T) {
	const live, scanned, stacks = 2400 << 20, 200 << 20, 100 << 20
	for name, c := range map[string]struct {
		memory, perSecond uint64 // MiB.
		want              int
	}{
		"steady changes":             {32768, 100, 24},
		"a burst":                    {32768, 300, 60},
		"one that is heavier":        {32768, 1000, 72},
		"a burst on a small machine": {4096, 300, 15},
		"a burst in unknown memory":  {0, 300, 15},
	} {
		if got := gcPercent(live, scanned, stacks, c.memory<<20, float64(c.perSecond<<20)); got != c.want {
			t.Errorf("%s: %d%%, want %d", name, got, c.want)
		}
	}
}

func TestASmallMemberThatMakesGarbageFastKeepsToATwelfthOfItsMemory(t *testing.T) {
	if got := gcPercent(1000<<20, 50<<20, 0, 2400<<20, 1<<30); got != 20 {
		t.Errorf("%d%%, want 20", got)
	}
}
