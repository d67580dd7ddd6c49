package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

var takenOn = time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)

// restoreOn sees only the backup and the folder.
func restoreOn(t *testing.T, dir string, date time.Time, o Options) (*Report, error) {
	at := testkit.Must(consensus.OpenOffline(dir, "store-0", "store"))
	defer at.Close()
	o.Network, o.Now = new(netx.Network), func() time.Time { return date }
	return Restore(t.Context(), at, Backup{Header{Identity: "store", Version: 7, Taken: takenOn}, sample(t)}, o)
}

func TestARestoreThatSeesNoRouterRefusesADateBeforeItsBackups(t *testing.T) {
	dir := t.TempDir()
	testkit.Must(restoreOn(t, dir, takenOn, Options{Above: 7}))
	if _, err := restoreOn(t, dir, time.Unix(0, 0), Options{}); err == nil || !strings.Contains(err.Error(), "before the backup's") {
		t.Errorf("on a date that is behind, it gave %v", err)
	}
	testkit.Must(restoreOn(t, dir, time.Unix(0, 0), Options{Above: 7}))
	testkit.Must(restoreOn(t, dir, takenOn.Add(-time.Second), Options{}))
}

func TestASecondRestoreOnAWrongDateAfterItsBackupsStartsAboveTheFirst(t *testing.T) {
	first := testkit.Must(restoreOn(t, t.TempDir(), takenOn.AddDate(1, 0, 0), Options{Above: 7}))
	wrong := takenOn.AddDate(0, 0, 1)
	for _, overrule := range []bool{false, true} {
		if _, err := restoreOn(t, t.TempDir(), wrong, Options{Overrule: overrule}); err == nil || !strings.Contains(err.Error(), "--above") {
			t.Errorf("with nothing in sight, it gave %v", err)
		}
	}
	issued := first.Epoch + 5000
	if second := testkit.Must(restoreOn(t, t.TempDir(), wrong, Options{Above: issued})); second.Epoch <= issued {
		t.Errorf("version %d follows %d", second.Epoch, issued)
	}
}
