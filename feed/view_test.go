package feed

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// The follower takes queries for held from that instant, so it does not mark the view stale.
func TestAHoldIncludesItsFirstInstant(t *testing.T) {
	const from = bootclock.Instant(time.Hour)
	if before, at, after := heldFor(from, from-1), heldFor(from, from), heldFor(from, from.Add(time.Second)); before != 0 || at <= 0 || after != time.Second {
		t.Errorf("held for %v before, %v at its start, and %v a second later", before, at, after)
	}
}
