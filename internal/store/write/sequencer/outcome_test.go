package sequencer

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/roster"
	"github.com/tidemark/tidemark/placement"
)

// countedServers counts the questions for which the roster would take its lock.
type countedServers struct {
	servers
	holds atomic.Int32
}

func (c *countedServers) Load(loads []roster.Load, bulk bool) ticket {
	return countedTicket{c.servers.Load(loads, bulk), &c.holds}
}

func (c *countedServers) Reports(loads []roster.Load) func(placement.ServerID, placement.SegmentID) holdings.Report {
	c.holds.Add(1)
	return c.servers.Reports(loads)
}

type countedTicket struct {
	ticket
	holds *atomic.Int32
}

func (t countedTicket) Outcome() roster.Outcome {
	t.holds.Add(1)
	return t.ticket.Outcome()
}

func (t countedTicket) AllConfirmed() bool {
	t.holds.Add(1)
	return t.ticket.AllConfirmed()
}

func (t countedTicket) Confirmed(server placement.ServerID, id placement.SegmentID) bool {
	t.holds.Add(1)
	return t.ticket.Confirmed(server, id)
}

func TestASmallChangeTakesTheRostersLockOnceAtMostToBeBuilt(t *testing.T) {
	for loadTime, want := range map[time.Duration]int32{0: 0, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
			s.elect()
			defer s.resign()
			s.settle()
			counted := &countedServers{servers: s.world}
			s.seq.servers = counted
			s.slow("b", loadTime)
			out := s.run(`send w {"op":"add","table":"t","segment":"s","replicas":["a","b","c"]}`)
			if out += s.run("wait 1m"); !strings.Contains(out, "w: version") {
				t.Fatalf("the change did not commit:\n%s", out)
			}
			if got := counted.holds.Load(); got != want {
				t.Errorf("with a load of %v it took the lock %d times, want %d", loadTime, got, want)
			}
		})
	}
}

// alteredServers alters what outcomes say of server c. As in the roster, they then stand all the same.
type alteredServers struct {
	servers
	ofC roster.Answer
}

func (a alteredServers) Load(loads []roster.Load, bulk bool) ticket {
	return alteredTicket{a.servers.Load(loads, bulk), a.ofC}
}

type alteredTicket struct {
	ticket
	ofC roster.Answer
}

func (t alteredTicket) Outcome() roster.Outcome { return alteredOutcome{t.ticket.Outcome(), t.ofC} }

func (t alteredTicket) Standing() roster.Outcome {
	if o := t.ticket.Standing(); o != nil {
		return alteredOutcome{o, t.ofC}
	}
	return nil
}

type alteredOutcome struct {
	roster.Outcome
	ofC roster.Answer
}

func (o alteredOutcome) Of(server placement.ServerID, id placement.SegmentID) (roster.Answer, bool) {
	answer, known := o.Outcome.Of(server, id)
	answer.DataDigest = 1
	if serverNames[server] == 'c' {
		answer = o.ofC
	}
	return answer, known
}

func TestAnOutcomeThatStandsListsNoReplicaOnlineThatIsAwayOrHasOtherData(t *testing.T) {
	away := roster.Answer{Report: holdings.Report{DataDigest: 1}}
	otherData := roster.Answer{Confirmed: true, Report: holdings.Report{DataDigest: 2}}
	for _, c := range []struct {
		ofC            roster.Answer
		replicas, want string
	}{
		{away, `["a","c"]`, "put new #2 on a offline c"},
		{away, `["a"]`, "put new #2 on ab offline c"}, // The others are extra replicas.
		{away, `["c"]`, "w: unconfirmed"},
		{otherData, `["a","c"]`, "put new #2 on a offline c"},
		{otherData, `["a"]`, "put new #2 on ab offline c"},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &scenario{world: newWorld(), t: t, writers: map[string]*writer{}}
			s.elect()
			defer s.resign()
			s.settle()
			s.run(`send w {"op":"add","table":"t","segment":"hot","partition":0,"start":0,"end":1,"replicas":["a","b","c"]},{"op":"table","table":"t","settings":{"replicas":"1"}}`)
			s.run("relieve")
			s.seq.servers = alteredServers{s.world, c.ofC}
			out := s.run(`send w {"op":"add","table":"t","segment":"new","partition":0,"start":1,"end":2,"replicas":` + c.replicas + `}`)
			if !strings.Contains(out, c.want) {
				t.Errorf("on %s, where c says %+v, want %q:\n%s", c.replicas, c.ofC, c.want, out)
			}
		})
	}
}
