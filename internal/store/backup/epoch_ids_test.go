package backup

import (
	"testing"
	"time"
)

// A new store counts ids from a random number, which is no restore's date.
func TestAnEpochGoesByTheDateWhereverAStoreBeganItsIDs(t *testing.T) {
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	wantVersion, wantID := numbersAt(now)
	for _, seen := range []uint64{1, 1 << 40, 1<<40 + 1<<52} {
		if version, id := newEpoch(now, now, 500, seen); version != wantVersion || id != wantID {
			t.Errorf("after id %d, the epoch starts at version %d and id %d", seen, version, id)
		}
		if version, id := newEpoch(time.Unix(0, 0), time.Unix(0, 0), 500, seen); version <= 500 || version >= 1<<53 || id <= seen {
			t.Errorf("after id %d and with no date, the epoch starts at version %d and id %d", seen, version, id)
		}
	}
}
