package backup

import (
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

func TestALaterRouterIsRefusedOnlyIfItMayLackWhatTheDiskCommitted(t *testing.T) {
	// The disk's epoch began at 100, with stints from 101 and 110. Its head is 120.
	disk := logentry.Ancestry{Epoch: 100, Through: 120, Stints: []logentry.Position{
		{Version: 101, Hash: logentry.Hash{1}}, {Version: 110, Hash: logentry.Hash{2}},
	}}
	for name, c := range map[string]struct {
		marked, stint, committed uint64
		wentBack, refused        bool
	}{
		"it gives no mark":                            {0, 0, 120, false, false},
		"its mark is of an earlier epoch":             {50, 9, 120, false, false},
		"its mark trails in an earlier stint":         {105, 1, 120, false, false},
		"it is past an election that the disk missed": {130, 3, 120, false, false},
		"it stayed in a stint that the disk left":     {130, 1, 110, false, true},
		"the disk left that stint, uncommitted":       {130, 1, 109, false, false},
		"its mark is of another stint":                {115, 3, 120, false, true},
		"the store went back, and added nothing":      {130, 2, 120, true, false},
		"the store went back, and the mark trails":    {115, 2, 120, true, true},
		"the store went back, past an election":       {130, 3, 120, true, true},
	} {
		past := lineage{head: 120, ancestry: disk, committed: func() (uint64, error) { return c.committed, nil }}
		seen := routersView{at: logentry.Position{Version: 130}, mark: logentry.Mark{Version: c.marked, Stint: c.stint}, wentBack: c.wentBack}
		if err := seen.checkNoFork(past, "router"); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
