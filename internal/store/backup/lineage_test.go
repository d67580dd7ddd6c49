package backup

import (
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

func TestALaterRouterIsRefusedOnlyIfItMayLackWhatTheDiskHas(t *testing.T) {
	// The disk's epoch began at 100, with stints from 101 and 110. Its head is 120.
	disk := logentry.Ancestry{Epoch: 100, Through: 120, Stints: []logentry.Position{
		{Version: 101, Hash: logentry.Hash{1}}, {Version: 110, Hash: logentry.Hash{2}},
	}}
	// Its placement's digest at each version is that version's number.
	var own []uint64
	for version := uint64(100); version <= 120; version++ {
		own = append(own, version)
	}
	for name, c := range map[string]struct {
		marked, stint uint64
		passed        digests
		refused       bool
	}{
		// In these, no router has seen the store go back.
		"it gives no mark and no trail":               {0, 0, nil, true},
		"its mark is of an earlier epoch":             {50, 9, digests{120: 120}, false},
		"its mark trails in an earlier stint":         {105, 1, digests{120: 120}, false},
		"it is past an election that the disk missed": {130, 3, digests{120: 120}, false},
		"likewise, but its trail begins too late":     {130, 3, digests{121: 121}, true},
		"likewise, but it forked before the election": {130, 3, digests{119: 119, 120: 7}, true},
		"it stayed in a stint that the disk left":     {130, 1, digests{109: 109}, true},
		"likewise, though the placements agree":       {130, 1, digests{120: 120}, true},
		"its mark is of another stint":                {115, 3, digests{120: 120}, true},
		"its mark is in the disk's last stint":        {130, 2, nil, false},
		"likewise, but the mark trails the disk":      {115, 2, nil, true},
	} {
		past := lineage{head: 120, digests: own, ancestry: disk}
		seen := routersView{at: logentry.Position{Version: 130}, mark: logentry.Mark{Version: c.marked, Stint: c.stint}, passed: c.passed}
		if err := seen.checkNoFork(past, "router"); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
	// Once the store has gone back, only the mark counts, whatever the trail says.
	for name, c := range map[string]struct {
		mark    logentry.Mark
		refused bool
	}{
		"the store went back, and added nothing":   {logentry.Mark{Version: 130, Stint: 2}, false},
		"the store went back, and the mark trails": {logentry.Mark{Version: 115, Stint: 2}, true},
		"the store went back, past an election":    {logentry.Mark{Version: 130, Stint: 3}, true},
	} {
		for _, passed := range []digests{nil, {119: 119, 120: 7}, {120: 120}} {
			past := lineage{head: 120, digests: own, ancestry: disk}
			seen := routersView{at: logentry.Position{Version: 130}, mark: c.mark, passed: passed, wentBack: true}
			if err := seen.checkNoFork(past, "router"); (err != nil) != c.refused {
				t.Errorf("%s, trail %v: %v", name, passed, err)
			}
		}
	}
}
