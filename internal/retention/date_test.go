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

func TestADateThatBeganAheadIsMendedByTheFirstLeaderWithARightClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ahead := time.Now().AddDate(1, 0, 0)
		head := testkit.Must(upgrade.Empty(0).Seal(&placement.Delta{Facts: []placement.Fact{retention.DateFact(ahead)}}))
		calendar := retention.NewCalendar(head)
		if calendar.Unrecorded() < time.Hour {
			t.Error("an idle leader would not record the right date")
		}
		var next placement.Delta
		calendar.Stamp(head, &next)
		head = testkit.Must(head.Seal(&next))

		// The machine whose clock is ahead leads again.
		if early := time.Until(retention.Now(head, ahead)); early > retention.DateEvery {
			t.Errorf("retention drops data %v early", early)
		}
	})
}
