package balance

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestRetentionKeepsLiveDataWhenClocksAndSomeDataAreAhead(t *testing.T) {
	store := testkit.Must(upgrade.Empty(0).Seal(&placement.Delta{Facts: []placement.Fact{retention.DateFact(today)}}))
	keeps := func(clocks time.Time) bool {
		left, problems := expire(t, retention.Now(store, clocks), false, during("live", ago(1), ago(0)), during("misdated", ago(-99), ago(-100)))
		if problems != "" || !slices.Contains(left, "misdated") {
			t.Fatalf("left %v, and says %q", left, problems)
		}
		return slices.Contains(left, "live")
	}
	if !keeps(today) {
		t.Fatal("a right clock drops live data")
	}
	if !keeps(today.AddDate(1, 0, 0)) {
		t.Error("clocks that are a year ahead drop live data")
	}
}

func TestRetentionKeepsLiveDataWhenEveryClockWasAlwaysAhead(t *testing.T) {
	clocks := today.AddDate(1, 0, 0)
	store := testkit.Must(upgrade.Empty(0).Seal(&placement.Delta{Facts: []placement.Fact{retention.DateFact(clocks)}}))
	left, _ := expire(t, retention.Now(store, clocks), false, during("live", ago(1), ago(0)), during("misdated", ago(-99), ago(-100)))
	testkit.KnownBug(t, "with no right clock ever, and misdated data, retention drops live data", !slices.Contains(left, "live"))
}
