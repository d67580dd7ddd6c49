package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARestoreThatSeesNoRouterRefusesADateBeforeItsBackups(t *testing.T) {
	taken := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	restore := func(date time.Time, overrule bool) error {
		at := testkit.Must(consensus.OpenOffline(t.TempDir(), "store-0", "store"))
		defer at.Close()
		b := Backup{Header{Identity: "store", Version: 7, Taken: taken}, sample(t)}
		_, err := Restore(t.Context(), at, b, Options{Network: new(netx.Network), Overrule: overrule, Now: func() time.Time { return date }})
		return err
	}
	if err := restore(time.Unix(0, 0), false); err == nil || !strings.Contains(err.Error(), "before the backup's") {
		t.Errorf("on a date that is behind, it gave %v", err)
	}
	testkit.Check(restore(time.Unix(0, 0), true))
	testkit.Check(restore(taken.Add(-time.Second), false))
}
