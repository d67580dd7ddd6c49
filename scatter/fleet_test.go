package scatter_test

import (
	"slices"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

const (
	ms    = time.Millisecond
	never = time.Duration(1 << 60)
)

var idle = scatter.Load{Pace: 1, Workers: 4}

// fleet is a driver with servers that take time, report their load and beat.
type fleet struct {
	*driver
	c *scatter.Coordinator
	// takes is how long a server runs a request of n segments for, after it has waited.
	takes func(server placement.ServerID, n int) time.Duration
	// segmentTakes, if set, is what each segment adds to that.
	segmentTakes func(placement.SegmentID) time.Duration
	load         scatter.Load
	// loadAfter, if set, gives the load that comes with a reply, in place of load.
	loadAfter func(request scatter.Request, ran time.Duration) scatter.Load
	mute      bool              // servers neither report nor beat, as under scatter.Do
	asked     []scatter.Request // by the last query
}

func linear(_ placement.ServerID, n int) time.Duration {
	return 500*time.Microsecond + time.Duration(n)*200*time.Microsecond
}

func newFleet(t rapid.TB, m *memory, cfg scatter.Config) *fleet {
	c := scatter.New(m, cfg)
	return &fleet{driver: &driver{Run: scatter.NewRun[ids](c), t: t, now: time.Unix(1, 0)}, c: c, takes: linear, load: idle}
}

// replicated returns segments 1 to n, each on all of the servers.
func replicated(n int, online ...placement.ServerID) (segments []placement.Segment) {
	for _, id := range upTo(n) {
		segments = append(segments, segment(id, online...))
	}
	return segments
}

func upTo(n int) (out ids) {
	for id := range uint64(n) {
		out = append(out, id+1)
	}
	return out
}

// firstOf is a query of segments 1 to n.
func firstOf(n int) scatter.Query {
	return scatter.Query{Query: plan.Query{Table: "events", Start: 1, End: int64(n) + 1}}
}

// beat has the servers heard from.
func (f *fleet) beat(servers ...placement.ServerID) {
	for _, server := range servers {
		f.c.Heard(f.now, server, &f.load, false)
	}
}

// answer replies to a request in full.
func (f *fleet) answer(request scatter.Request, ran time.Duration) {
	if f.mute {
		f.reply(request)
		return
	}
	load := f.load
	if f.loadAfter != nil {
		load = f.loadAfter(request, ran)
	}
	f.c.Heard(f.now, request.Server, &load, true)
	f.Reported(f.now, request.Ticket, request.IDs, nil, &scatter.Report{Load: load, Queued: load.Wait, Ran: ran})
}

// run takes a query to its end, and returns how long that took.
func (f *fleet) run(q scatter.Query) time.Duration {
	f.t.Helper()
	type work struct {
		scatter.Request
		ran time.Duration
		due time.Time
	}
	var working []work
	began := f.now
	f.asked = nil
	for f.ask(q); !f.Done(); {
		for _, request := range f.requests() {
			ran := f.takes(request.Server, len(request.IDs))
			for i := 0; f.segmentTakes != nil && i < len(request.IDs); i++ {
				ran += f.segmentTakes(request.IDs[i])
			}
			working = append(working, work{request, ran, f.now.Add(f.load.Wait + ran)})
			f.asked = append(f.asked, request)
		}
		working = slices.DeleteFunc(working, func(w work) bool { return !f.Awaits(w.Ticket) })
		slices.SortStableFunc(working, func(a, b work) int { return a.due.Compare(b.due) })
		if len(working) > 0 && !working[0].due.After(f.Wake()) {
			f.now = working[0].due
			f.answer(working[0].Request, working[0].ran)
			continue
		}
		f.now = f.Wake()
		for i := 0; !f.mute && i < len(working); i++ {
			f.beat(working[i].Server)
		}
		f.Tick(f.now)
	}
	return f.now.Sub(began)
}

// learn runs queries of 1 to n segments, until their costs are known.
func (f *fleet) learn(n int) *fleet {
	for server := range placement.ServerID(8) {
		if !f.mute {
			f.beat(server)
		}
	}
	for range 20 {
		f.run(firstOf(1))
		f.run(firstOf(n))
	}
	return f
}

// beside returns a fleet that shares the router and servers, for a query at the same time.
func (f *fleet) beside() *fleet {
	other := *f
	other.driver = &driver{Run: scatter.NewRun[ids](f.c), t: f.t, now: f.now}
	return &other
}

// spend uses up the table's budget on requests that are overdue, though their servers beat.
func (f *fleet) spend() {
	takes := f.takes
	for range 500 {
		f.takes = func(placement.ServerID, int) time.Duration { return 4 * time.Second }
		f.run(firstOf(1))
		f.takes = linear // Or the slow ones would come to be expected.
		f.run(firstOf(1))
	}
	f.takes = takes
}

// overdraw has far more retries made after lost connections than any budget would allow.
func (f *fleet) overdraw() {
	for range 500 {
		f.ask(firstOf(1))
		failed := f.one()
		f.Fail(f.now, failed.Ticket)
		f.answer(f.one(), linear(0, 1))
		f.forgive(failed.Server)
	}
}

// forgive has a server answer a query, which ends any doubt about it.
func (f *fleet) forgive(server placement.ServerID) {
	q := firstOf(1)
	q.Retry = &scatter.Retry{Version: f.Snapshot().Version()}
	for other := range f.Snapshot().Servers() {
		if other.ID != server {
			q.Retry.Exclude = append(q.Retry.Exclude, other.Name)
		}
	}
	f.ask(q)
	f.answer(f.one(), linear(0, 1))
}

func (f *fleet) wantAll(n int) scatter.Effort {
	f.t.Helper()
	return f.want(scatter.Complete, "", 1, upTo(n)...).Effort
}
