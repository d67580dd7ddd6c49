package hub_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

// After a restore every router needs a checkpoint, and holds its queries until it has one.
func TestASlowFollowerDoesNotKeepOthersFromASmallCheckpoint(t *testing.T) {
	log := feedtest.NewLog("test")
	h, now := hub.New(history.New(log.Position, log.Snapshot)), bootclock.Instant(1)
	want := func(url string) *hub.Session {
		s := h.Join(now, feedwire.Hello{URL: url}, hub.Conn{Wake: func() {}, Close: func() {}})
		h.Receive(now, s, &feedwire.Want{})
		return s
	}
	granted := func(s *hub.Session) bool { _, is := h.Next(s).(*feedwire.Grant); return is }
	slow, sound := want("http://slow"), want("http://sound")
	h.Tick(now)
	if !granted(slow) || granted(sound) {
		t.Fatal("only the first to ask should fetch from the member at once")
	}
	h.Receive(now, slow, &feedwire.Done{}) // It has its checkpoint, and never catches up.
	var waited time.Duration
	for ; waited < time.Minute && !granted(sound); waited += hub.TickEvery {
		now = now.Add(hub.TickEvery)
		h.Receive(now, slow, &feedwire.Busy{})
		h.Receive(now, sound, &feedwire.Busy{})
		h.Tick(now)
	}
	if waited > time.Second {
		t.Errorf("the sound follower waited %v for its turn", waited)
	}
}

func TestOnlookersThatNeverEndTheirTransfersKeepNoRouterFromACheckpoint(t *testing.T) {
	for name, peer := range map[string]string{"from the member": "", "from a router": "http://ready"} {
		p := newPair()
		join := func(hello feedwire.Hello, says feedwire.Message) *hub.Session {
			s := p.Join(p.now, hello, hub.Conn{Wake: func() {}, Close: func() {}})
			p.Receive(p.now, s, says)
			p.wait(hub.TickEvery)
			return s
		}
		join(feedwire.Hello{URL: peer}, &feedwire.Ask{ID: 1, Ready: true, Source: true, Position: p.log.Position})
		granted := 0
		for range 10 {
			if p.Next(join(feedwire.Hello{NoQueries: true, Transient: true}, &feedwire.Want{})) != nil {
				granted++
			}
		}
		grant, _ := p.Next(join(feedwire.Hello{URL: "http://new"}, &feedwire.Want{})).(*feedwire.Grant)
		if grant == nil || grant.Peer != peer || granted != hub.StoreSlots {
			t.Errorf("%s: %d onlookers had their turn, and the router got %+v", name, granted, grant)
		}
	}
}
