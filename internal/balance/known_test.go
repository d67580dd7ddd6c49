package balance

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestRetentionKeepsLiveDataWhenClocksAndSomeDataAreAhead(t *testing.T) {
	keeps := func(now time.Time) bool {
		left, problems := expire(t, now, false, during("live", ago(1), ago(0)), during("misdated", ago(-99), ago(-100)))
		if problems != "" || !slices.Contains(left, "misdated") {
			t.Fatalf("left %v, and says %q", left, problems)
		}
		return slices.Contains(left, "live")
	}
	if !keeps(today) {
		t.Fatal("a right clock drops live data")
	}
	testkit.KnownBug(t, "retention drops live data if the clocks are ahead, and some data is dated as far ahead", !keeps(today.AddDate(1, 0, 0)))
}
