package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// Server 0 has a long queue of quick requests, and server 1 a short one of slow requests.
func TestOnlyAFlowThatWaitsInAFloodSteersRoundIt(t *testing.T) {
	f := newFleet(t, source(segment(1, 0, 1)), scatter.Config{}).learn(1)
	first := func(flow uint32) scatter.Request {
		f.c.Heard(f.now, 0, &scatter.Load{Wait: 300 * ms, Pace: 1, Workers: 4, Requests: 600}, false)
		f.c.Heard(f.now, 1, &scatter.Load{Wait: 20 * ms, Pace: 1, Workers: 4, Requests: 5}, false)
		q := all
		q.Flow = flow
		return f.ask(q).one()
	}
	want := func(when string, flow uint32, server placement.ServerID) {
		t.Helper()
		if asked := first(flow).Server; asked != server {
			t.Errorf("%s, flow %d asked server %d", when, flow, asked)
		}
	}
	want("at first", 1, 0)
	f.Queued(f.now, first(1).Ticket, 300*ms)
	if moved := f.one(); moved.Server != 1 {
		t.Errorf("a request that was told of the whole queue went on to server %d", moved.Server)
	}
	want("once it has been told", 1, 1)
	want("once another has been told", 2, 0)
	f.now = f.now.Add(time.Second)
	want("long after", 1, 0)
}
