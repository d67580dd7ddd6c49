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
