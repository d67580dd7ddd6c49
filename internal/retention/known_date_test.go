package retention_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestTheDateRecoversFromALeaderWhoseClockWasBrieflyBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const behind = 30 * 24 * time.Hour
		right := time.Now().Add(behind)
		head := testkit.Must(upgrade.Empty(0).Seal(&placement.Delta{Facts: []placement.Fact{retention.DateFact(right)}}))
		lead := func() {
			var next placement.Delta
			retention.NewCalendar(head).Stamp(head, &next)
			head = testkit.Must(head.Seal(&next))
		}
		lead()
		time.Sleep(behind) // Between terms, so it stands for the next leader's clock, which is right.
		lead()
		testkit.KnownBug(t, "one leader's slow clock sets the store's date back for good", right.Sub(retention.Now(head, right)) > time.Hour)
	})
}
