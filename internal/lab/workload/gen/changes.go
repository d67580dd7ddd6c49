package gen

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// Churn describes a run of changes.
type Churn struct {
	Seed     uint64
	Rate     float64 // Changes a second, bursts aside.
	Duration time.Duration
	// Kinds limits the ops used. Empty means all of them.
	Kinds []client.OpKind
	// Every BurstEvery comes a burst: by turns, Burst moves within a second,
	// and one replace of Burst segments.
	Burst      int
	BurstEvery time.Duration
	// Routing adds keys, hybrid tables and affinity. It is off because the reference mix has
	// none, and is for fault runs: see journal/hybrid-tables.md.
	Routing bool
	// Picks leaves the servers of each add to the store. Kinds must then have only adds and drops.
	Picks bool
}

// weights is the mix of changes. Adds balance drops and compactions, and most
// moves are undone later, so the fleet keeps its size and shape however long it runs.
var weights = []weighted{
	{client.OpAdd, 18, (*churner).add},
	{client.OpPut, 18, (*churner).put},
	{client.OpMove, 20, (*churner).move},
	{client.OpDrop, 16, (*churner).drop},
	{client.OpReplace, 10, (*churner).replace},
	{client.OpReplica, 4, (*churner).replica},
}

type weighted struct {
	kind   client.OpKind
	weight int // Out of 20.
	make   func(*churner, *pool) (client.Op, bool)
}

// churner makes changes that are each valid after those before it.
type churner struct {
	Churn
	fleet *Fleet
	r     *rand.Rand
	pools []pool
	salt  uint64
	now   trace.Millis
	later []undo // In order of time.
	// resting is the server that maintenance is about to take, has or has just
	// given back. No new replica goes to it.
	resting string
}

// undo is an op that puts something back, and frees its segment for other changes.
type undo struct {
	at   trace.Millis
	op   client.Op
	then func()
}

// Changes yields changes that are valid in order on placement, which is
// f.Segments() or whatever earlier changes have made of it. It is read
// before the first change. The caller must not alter what it is given.
func (f *Fleet) Changes(placement iter.Seq[client.Segment], churn Churn) iter.Seq[trace.Change] {
	changes := f.segmentChanges(placement, churn)
	if f.Spec.Growing > 0 {
		changes = f.withCommits(changes, placement, churn)
	}
	if churn.Routing {
		return f.withRouting(changes, churn)
	}
	return changes
}

func (f *Fleet) segmentChanges(placement iter.Seq[client.Segment], churn Churn) iter.Seq[trace.Change] {
	return func(yield func(trace.Change) bool) {
		if churn.Rate <= 0 {
			return
		}
		c := &churner{Churn: churn, fleet: f, r: source(f.Spec.Seed, churn.Seed, 'c')}
		want := min(churn.Rate*churn.Duration.Seconds(), 500_000) + 20_000 + 12*float64(churn.Burst)
		c.pools, c.salt = f.samplePools(placement, churn.Seed, int(want))
		for at, op := range c.ops {
			if !yield(trace.Change{At: trace.Millis(math.Round(float64(at)*1000) / 1000), Change: client.Change{Ops: []client.Op{op}}}) {
				return
			}
		}
	}
}

func (c *churner) ops(yield func(trace.Millis, client.Op) bool) {
	end, every := trace.ToMillis(c.Duration), trace.ToMillis(c.BurstEvery)
	maintenance := c.planMaintenance(end)
	bursts, extraMoves := 1, 0
	for {
		rate := c.Rate
		if extraMoves > 0 {
			rate += float64(c.Burst)
		}
		c.now += trace.Millis(c.r.ExpFloat64() * 1000 / rate)
		for ; len(maintenance) > 0 && maintenance[0].at <= c.now; maintenance = maintenance[1:] {
			step := maintenance[0]
			if step.then(); step.op.Op != "" && !yield(step.at, step.op) {
				return
			}
		}
		if c.now >= end {
			return
		}
		var op client.Op
		var ok bool
		switch {
		case c.Burst > 0 && every > 0 && c.now >= trace.Millis(bursts)*every:
			if bursts++; bursts%2 == 0 || !c.allows(client.OpReplace) {
				extraMoves = c.Burst
			} else {
				op, ok = c.refresh(&c.pools[0], &c.pools[0].old, c.Burst)
			}
		case extraMoves > 0:
			extraMoves--
			op, ok = c.move(&c.pools[c.fleet.popular.draw(c.r)])
		default:
			op, ok = c.next()
		}
		if ok && !yield(c.now, op) {
			return
		}
	}
}

func (c *churner) allows(kind client.OpKind) bool {
	return len(c.Kinds) == 0 || slices.Contains(c.Kinds, kind)
}

// next makes the undo that is due, or else a random op.
func (c *churner) next() (client.Op, bool) {
	if len(c.later) > 0 && c.later[0].at <= c.now {
		u := c.later[0]
		if c.later = c.later[1:]; u.op.To == "" || u.op.To != c.resting {
			u.then()
			return u.op, true
		}
		c.postpone(u.op, u.then)
	}
	for range 1000 {
		w := weights[c.r.IntN(len(weights))]
		if c.r.IntN(20) < w.weight && c.allows(w.kind) {
			if op, ok := w.make(c, &c.pools[c.fleet.popular.draw(c.r)]); ok {
				return op, true
			}
		}
	}
	return client.Op{}, false
}

// postpone schedules op for a few seconds from now.
func (c *churner) postpone(op client.Op, then func()) {
	u := undo{c.now + trace.Millis((500+c.r.Float64()*5000)*min(1, 600/c.Rate)), op, then}
	at, _ := slices.BinarySearchFunc(c.later, u, func(a, b undo) int { return cmp.Compare(a.at, b.at) })
	c.later = slices.Insert(c.later, at, u)
}

// planMaintenance drains one server at a time, takes it down where that
// strands no segment, and brings it back before the end.
func (c *churner) planMaintenance(end trace.Millis) (steps []undo) {
	if !c.allows(client.OpServer) || c.fleet.Spec.Servers < 6 {
		return nil
	}
	for at := trace.Millis(500); at+4500 < end; at += 15_000 {
		t := &c.fleet.tables[c.fleet.popular.draw(c.r)]
		server := t.servers[c.r.IntN(len(t.servers))]
		step := func(after trace.Millis, state client.State) {
			steps = append(steps, undo{at + after, client.Op{Op: client.OpServer, Server: server, State: state}, func() {}})
		}
		steps = append(steps, undo{at: at, then: func() { c.resting = server }})
		step(1000, client.Draining)
		if c.fleet.Spec.Shape != Uneven {
			step(2000, client.Down)
		}
		step(3500, client.Up)
		steps = append(steps, undo{at: at + 4500, then: func() { c.resting = "" }})
	}
	return steps
}
