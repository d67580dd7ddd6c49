package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// The roster refuses a lease on a version that was replaced over an hour ago, even if it is in use.
func TestAVersionsAgeDoesNotDependOnTheLastLeadersDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// age is that of version 1, a second after a leader whose date is behind this member's has replaced it.
		age := func(behind time.Duration) time.Duration {
			at, before := logentry.Position{Version: 1}, upgrade.Empty(1)
			a := new(API)
			a.History = history.New(at, before)
			delta, meta := &placement.Delta{Version: 2}, history.Meta{Time: time.Now().Add(-behind).UnixMilli()}
			head := testkit.Must(before.Seal(delta))
			later := []logentry.Entry{logentry.New(at, meta.Encode(), testkit.Must(delta.AppendBinary(nil)))}
			testkit.Check(a.History.Publish(later, head))
			time.Sleep(time.Second)
			return time.Since(testkit.Must(a.replaced(call{}, client.LeaseRequest{Version: 1}, later, head)).At)
		}
		if got := age(0); got != time.Second {
			t.Fatalf("with equal dates, the age is %v", got)
		}
		testkit.KnownBug(t, "a new leader adds the difference between the dates to a version's age", age(2*time.Hour) > time.Hour)
	})
}
