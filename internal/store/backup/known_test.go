package backup

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestASecondRestoreOnAWrongDateAfterItsBackupsStartsAboveTheFirst(t *testing.T) {
	taken := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	// Each restore sees only the backup.
	restoreOn := func(date time.Time) uint64 {
		version, _ := newEpoch(date, taken, 500, 9000)
		return version
	}
	first := restoreOn(taken.AddDate(1, 0, 0))
	if second := restoreOn(taken.AddDate(1, 0, 1)); second <= first {
		t.Fatalf("with the right date, version %d follows %d", second, first)
	}
	testkit.KnownBug(t, "a restore whose date is behind but not before its backup's, and which sees nothing of an earlier one, issues lower versions", restoreOn(taken.AddDate(0, 0, 1)) <= first)
}
