package sequencer

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/placement"
)

func (*fakeTicket) Interrupted() bool { return false }

func (*fakeTicket) Overdue() []placement.ServerID { return nil }

// breakingLinks has a server's link close just after it has confirmed, so many times.
type breakingLinks struct {
	servers
	breaks atomic.Int32
	large  bool // Its tickets have no outcome.
}

func (b *breakingLinks) Load(loads []roster.Load, bulk bool) ticket {
	b.breaks.Add(-1)
	return breakingTicket{b.servers.Load(loads, bulk), b}
}

type breakingTicket struct {
	ticket
	links *breakingLinks
}

func (t breakingTicket) Interrupted() bool { return t.links.breaks.Load() >= 0 }

func (t breakingTicket) Standing() roster.Outcome {
	if t.links.large || t.Interrupted() {
		return nil
	}
	return t.ticket.Standing()
}

func (t breakingTicket) Outcome() roster.Outcome {
	switch {
	case t.links.large:
		return nil
	case t.Interrupted():
		return noneConfirmed{}
	}
	return t.ticket.Outcome()
}

type noneConfirmed struct{}

func (noneConfirmed) Stands() bool { return true }

func (noneConfirmed) Of(placement.ServerID, placement.SegmentID) (roster.Answer, bool) {
	return roster.Answer{}, true
}

func (t breakingTicket) AllConfirmed() bool { return !t.Interrupted() && t.ticket.AllConfirmed() }

func (t breakingTicket) Confirmed(server placement.ServerID, id placement.SegmentID) bool {
	return !t.Interrupted() && t.ticket.Confirmed(server, id)
}

func TestAChangeWaitsOnceForAServerWhoseLinkClosedAfterItConfirmed(t *testing.T) {
	for _, large := range []bool{false, true} {
		for breaks, want := range map[int32]string{1: "w: version", 2: "w: unconfirmed"} {
			synctest.Test(t, func(t *testing.T) {
				s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
				s.elect()
				defer s.resign()
				s.settle()
				links := &breakingLinks{servers: s.world, large: large}
				links.breaks.Store(breaks)
				s.seq.servers = links
				if out := s.run(`send w {"op":"add","table":"t","segment":"s","replicas":["a"]}`); !strings.Contains(out, want) {
					t.Errorf("after %d breaks (large: %v), want %q:\n%s", breaks, large, want, out)
				}
			})
		}
	}
}
