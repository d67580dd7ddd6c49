package store

import "testing"

func TestTheGarbageAllowedFollowsWhatTheCollectorScans(t *testing.T) {
	for name, c := range map[string]struct {
		live, scanned, stacks uint64 // MiB.
		want                  int
	}{
		"a small store":            {20, 10, 1, maxGCPercent},
		"many segments, at rest":   {1500, 50, 5, minGCPercent},
		"a ledger and many links":  {1500, 110, 50, 20},
		"nearly all with pointers": {1500, 1400, 100, 24},
	} {
		if got := gcPercent(c.live<<20, c.scanned<<20, c.stacks<<20); got != c.want {
			t.Errorf("%s: %d%%, want %d", name, got, c.want)
		}
	}
}
