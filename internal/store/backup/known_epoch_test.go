package backup

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARestoreStartsAboveAnEarlierOneThatItsRouterMissed(t *testing.T) {
	backup := backedUp()
	restoreAt := func(date time.Time) (*Report, error) {
		at := testkit.Must(consensus.OpenOffline(t.TempDir(), "member", "store"))
		defer at.Close()
		return Restore(t.Context(), at, backup.backup(), Options{Network: new(netx.Network), Routers: []string{backup.router(t)}, Now: func() time.Time { return date }})
	}
	first := testkit.Must(restoreAt(time.Now().AddDate(0, 0, 1)))
	second, err := restoreAt(time.Now())
	testkit.KnownBug(t, "a restore takes the word of a router that missed an earlier one, and starts below that", err == nil && second.Epoch < first.Epoch)
}
