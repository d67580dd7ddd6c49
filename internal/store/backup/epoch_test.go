package backup

import (
	"testing"
	"time"
)

func TestRestoresOnADateThatIsBehindShareNoVersionsOrIDs(t *testing.T) {
	taken := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	restored := uint64(taken.UnixMilli())
	for name, seen := range map[string]struct{ version, id uint64 }{
		"of a store that was never restored": {500, 9000},
		"of one that was":                    {restored * 1000, restored << 16},
	} {
		// The machine's clock starts from the same date at each boot, and neither restore sees anything of the other.
		now := taken.AddDate(-5, 0, 0)
		v1, id1 := newEpoch(now, taken, seen.version, seen.id)
		v2, id2 := newEpoch(now, taken, seen.version, seen.id)
		if max(v1, v2)-min(v1, v2) < 1000 || max(id1, id2)-min(id1, id2) < 1000 {
			t.Errorf("two restores %s start at versions %d and %d, and ids %d and %d", name, v1, v2, id1, id2)
		}
		if v1 <= restored*1000 || id1 <= restored<<16 {
			t.Errorf("a restore %s starts at version %d and id %d, below those of its backup's date", name, v1, id1)
		}
	}
}

func TestRestoreStartsAboveAnEarlierOneThatOnlyServersKnowOf(t *testing.T) {
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	earlier, id := newEpoch(now, now, 500, 9000)
	if version, _ := newEpoch(now.Add(-time.Hour), now.AddDate(0, 0, -1), 500, id+7); version <= earlier {
		t.Errorf("version %d follows %d", version, earlier)
	}
}
