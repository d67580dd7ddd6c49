package hub_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/edition"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/testkit"
)

// forEver is longer than any limit that the hub has.
const forEver = 20 * time.Minute

// commit gives the member one more version.
func (p *pair) commit() {
	entry := p.log.Append(p.log.Put("t", "s"))
	testkit.Check(p.history.Publish([]logentry.Entry{entry}, p.log.Snapshot))
	p.Advance()
}

func TestAStuckRouterOfAnEarlierReleaseDoesNotHoldWritersForEver(t *testing.T) {
	for name, memberHasIt := range map[string]bool{"it gets nowhere": true, "its member has no quorum": false} {
		t.Run(name, func(t *testing.T) {
			holds := func(hello feedwire.Hello) (held time.Duration) {
				p := newPair(true)
				p.Leave(p.session)
				p.wait(time.Minute)
				router := p.Join(p.now, hello, hub.Conn{Wake: func() {}, Close: func() {}})
				report := feedwire.Ask{ID: 1, Ready: true, Position: p.log.Position}
				p.Receive(p.now, router, &report)
				wanted := p.log.Position.Version + 1
				if memberHasIt {
					p.commit()
				}
				for ; held < forEver && p.Rear("asker", wanted).Lacks(wanted); held += hub.TickEvery {
					p.wait(hub.TickEvery)
					p.Receive(p.now, router, &report)
				}
				return held
			}
			if held := holds(feedwire.Hello{Name: "new", Edition: edition.Current, Leases: true}); held != 30*time.Second {
				t.Fatalf("a router with a lease held writers for %v, want 30s", held)
			}
			testkit.KnownBug(t, "a router with no lease holds writers for as long as it is stuck", holds(feedwire.Hello{Name: "old", Edition: edition.Third}) == forEver)
		})
	}
}

func TestOnlookersThatStallHoldNeitherTheBalancerNorTheLogForEver(t *testing.T) {
	p := newPair(true)
	want := func() *hub.Session {
		s := p.Join(p.now, feedwire.Hello{Edition: edition.Current, NoQueries: true, Transient: true}, hub.Conn{Wake: func() {}, Close: func() {}})
		p.Receive(p.now, s, &feedwire.Want{})
		p.wait(hub.TickEvery)
		return s
	}
	granted := func(s *hub.Session) bool { _, is := p.Next(s).(*feedwire.Grant); return is }
	trimmed := func() bool {
		p.history.Trim(0, 0)
		return p.history.Extent().Oldest == p.log.Position.Version
	}
	var stalled []*hub.Session
	for range hub.StoreSlots {
		s := want()
		if !granted(s) {
			t.Fatal("an onlooker had no turn, though a slot was free")
		}
		stalled = append(stalled, s)
	}
	balancer := want()
	p.commit()
	for range forEver / time.Second {
		for _, s := range append(stalled, balancer) {
			p.Receive(p.now, s, &feedwire.Busy{})
		}
		p.wait(time.Second)
	}
	testkit.KnownBug(t, "onlookers that never end their transfers keep the balancer from a checkpoint", !granted(balancer))
	testkit.KnownBug(t, "a member keeps its log for an onlooker that never ends its transfer", !trimmed())

	for _, s := range stalled {
		p.Leave(s)
	}
	p.wait(hub.TickEvery)
	if !granted(balancer) || !trimmed() {
		t.Fatal("something other than those onlookers holds the balancer or the log")
	}
}
