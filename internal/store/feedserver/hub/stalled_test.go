package hub_test

import (
	"testing"
	"time"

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

func TestOnlookersThatStallHoldNeitherTheBalancerNorTheLogForEver(t *testing.T) {
	p := newPair()
	want := func() *hub.Session {
		s := p.Join(p.now, feedwire.Hello{NoQueries: true, Transient: true}, hub.Conn{Wake: func() {}, Close: func() {}})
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
	hadTurn := false
	for passed := range forEver / time.Second {
		hadTurn = hadTurn || granted(balancer)
		if passed == 60 && (hadTurn || trimmed()) {
			t.Fatal("they lost their turns, or the log, within a minute")
		}
		for _, s := range append(stalled, balancer) {
			p.Receive(p.now, s, &feedwire.Busy{})
		}
		p.wait(time.Second)
	}
	if !hadTurn || !trimmed() {
		t.Errorf("the balancer has had its turn: %v; the log is trimmed: %v", hadTurn, trimmed())
	}
}
