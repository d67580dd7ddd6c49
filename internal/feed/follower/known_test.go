package follower

import (
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowerThatIsHeldForAChangeDoesNotAnswerWithoutItOnceCutOff(t *testing.T) {
	s := newScript(t)
	s.write() // It is acknowledged, and crosses the link slowly.
	for range 2 * DueWithin / TickEvery {
		s.Progress(s.now.Add(TickEvery), 0)
		s.Tick(s.now)
		s.ReceiveAside(s.now, 0, &feedwire.Acknowledged{Ask: s.lastAsk, Highest: s.log.Position.Version})
	}
	if s.view.HoldFrom > s.now {
		t.Fatal("it answers while connected, and lacks a change that is due")
	}
	for range DueWithin / TickEvery {
		s.Tick(s.now.Add(TickEvery))
	}
	testkit.KnownBug(t, "a held follower that is then cut off answers without a change that was due", s.view.HoldFrom > s.now && !s.view.StaleAt(s.now))
}
