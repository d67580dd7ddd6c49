package hub_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// Such a follower has connected between the check and the commit.
func TestAnOldFollowerIsNeverSentTheVersionThatFinishesAnUpgrade(t *testing.T) {
	p := newPair()
	start := p.log.Position
	subscribe := func(format uint64) *hub.Session {
		s := p.Join(p.now, feedwire.Hello{Format: format}, hub.Conn{Wake: func() {}, Close: func() {}})
		p.Receive(p.now, s, &feedwire.Subscribe{After: start})
		return s
	}
	old, alsoOld, current := subscribe(build.PreviousFormat), subscribe(build.PreviousFormat), subscribe(build.Format)
	entry := p.log.Append(&placement.Delta{Facts: []placement.Fact{upgrade.Fact()}})
	testkit.Check(p.history.Publish([]logentry.Entry{entry}, p.log.Snapshot))
	p.Advance()
	if p.Next(old) != nil || p.Next(alsoOld) != nil || p.Next(subscribe(build.PreviousFormat)) != nil || p.Next(current) == nil {
		t.Error("the version must go to this build, and not to the last release")
	}
}
