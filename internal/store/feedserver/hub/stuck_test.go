package hub_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/edition"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

func TestWritersWaitForASlowFollowerButNotForEverForAStuckOne(t *testing.T) {
	const watched = 2 * time.Minute
	log := feedtest.NewLog("test")
	behind := feedwire.Ask{ID: 1, Ready: true, Position: log.Position}
	receiving := behind
	receiving.Receiving = true
	log.Append(log.Put("t", "s"))
	for name, c := range map[string]struct {
		says   feedwire.Message
		leases bool
		holds  time.Duration
	}{
		"receives slowly":           {&receiving, true, watched},
		"asks and gets nowhere":     {&behind, true, 30 * time.Second},
		"applies one change slowly": {&feedwire.Busy{}, true, watched},
		"would answer on old state": {&behind, false, watched},
	} {
		h, now := hub.New(history.New(log.Position, log.Snapshot)), bootclock.Instant(1)
		h.Tick(now)
		s := h.Join(now, feedwire.Hello{Edition: edition.Current, Leases: c.leases}, hub.Conn{Wake: func() {}, Close: func() {}})
		h.Receive(now, s, &behind)
		var held time.Duration
		for ; held < watched && h.Rear("asker", 0).Lacks(log.Position.Version); held += hub.TickEvery {
			now = now.Add(hub.TickEvery)
			h.Tick(now)
			h.Receive(now, s, c.says)
		}
		if held != c.holds {
			t.Errorf("a follower that %s held writers for %v, want %v", name, held, c.holds)
		}
	}
}

func TestBeingBusyNowAndThenDoesNotLetAStuckFollowerHoldWritersForEver(t *testing.T) {
	log := feedtest.NewLog("test")
	behind := feedwire.Ask{ID: 1, Ready: true, Position: log.Position}
	log.Append(log.Put("t", "s"))
	h, now := hub.New(history.New(log.Position, log.Snapshot)), bootclock.Instant(1)
	h.Tick(now)
	s := h.Join(now, feedwire.Hello{Edition: edition.Current, Leases: true}, hub.Conn{Wake: func() {}, Close: func() {}})
	h.Receive(now, s, &behind)
	var idle time.Duration
	for second := 1; second < 120 && h.Rear("asker", 0).Lacks(log.Position.Version); second++ {
		for range time.Second / hub.TickEvery {
			now = now.Add(hub.TickEvery)
			h.Tick(now)
		}
		if second%10 == 0 {
			h.Receive(now, s, &feedwire.Busy{})
		} else {
			h.Receive(now, s, &behind)
			idle += time.Second
		}
	}
	if idle != 30*time.Second {
		t.Errorf("it held writers for %v while idle, want 30s", idle)
	}
}
