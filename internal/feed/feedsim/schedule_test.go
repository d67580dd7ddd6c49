package feedsim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

// newWorld starts a store, and followers with empty disks.
func newWorld(seed uint64, members, followers int, planted bug) *world {
	log := feedtest.NewLog("sim")
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), now: 1, bug: planted, seen: tally{},
		transferTime: 100 * ms, burst: 1, keep: math.MaxUint64,
		store: store{log: log, epoch: log, versions: map[uint64]*committed{1: {Log: log}}, acks: []ack{{version: 1}}},
	}
	for i := range members {
		m := &member{process: process{name: fmt.Sprint("store-", i)}, index: i, history: history.New(log.Position, log.Snapshot), lastRead: log.Position}
		w.members = append(w.members, m)
		w.startMember(m)
	}
	for i := range followers {
		n := &node{process: process{name: fmt.Sprint("router-", i)}, w: w, paths: make([]path, members)}
		n.connectedSince, n.reachesSince = make([]bootclock.Instant, members), make([]bootclock.Instant, members)
		w.followers = append(w.followers, n)
		w.after(w.upTo(50*ms), n.start)
	}
	w.every(170*ms, func() bool {
		for range w.burst + w.rand.IntN(2) {
			w.write()
		}
		return true
	})
	w.every(100*ms, func() bool { w.watch(); return true })
	return w
}

// simulate runs the schedule of a seed: overlapping faults, and then peace, in
// which everyone must recover.
func simulate(seed uint64, planted bug, trace func(string, ...any), adjust ...func(*world)) *world {
	shape := rand.New(rand.NewPCG(seed, 1))
	w := newWorld(seed, []int{3, 3, 3, 5}[shape.IntN(4)], 2+shape.IntN(2), planted)
	w.trace = trace
	if shape.IntN(3) == 0 {
		w.followers[0].tables = feedtest.Tables[:1]
	}
	if shape.IntN(3) == 0 { // the log is kept for less time than many transfers take
		w.keep, w.transferTime = 8, w.upTo(3*second)
	}
	if seed%5 == 0 && w.keep > 100 { // every batch is packed, so no proof can go by a hash
		w.burst = 10
	}
	for _, f := range adjust {
		f(w)
	}
	const stormy = 8 * second
	end, busy := w.now.Add(stormy), map[any]bool{}
	for range 2 + shape.IntN(9) {
		w.after(100*ms+w.upTo(stormy-100*ms), func() {
			d := w.upTo(4 * second)
			if w.rand.IntN(12) == 0 {
				d += 10 * second
			}
			f := w.pickFault()
			if busy[f.target] {
				return
			}
			w.note(f.name, f.target)
			busy[f.target], end = true, max(end, w.now.Add(d))
			undo := f.do()
			w.after(d, func() {
				w.note("undo", f.target)
				busy[f.target] = false
				undo()
			})
		})
	}
	w.run(stormy)
	w.run(end.Sub(w.now) + ms)
	w.converge(30 * second)
	return w
}

// converge runs until the followers have settled, and returns how long that took.
func (w *world) converge(limit time.Duration) time.Duration {
	began := w.now
	for w.violation == nil && !w.settled() {
		if w.run(50 * ms); w.now.Sub(began) > limit {
			for _, n := range w.followers {
				w.note("status", fmt.Sprintf("%v %+v", n, n.machine.Status()))
			}
			w.fail("recovery: not settled after %v of peace", limit)
			break // That check may not count.
		}
	}
	return w.now.Sub(began)
}

// fault is something to do, which returns how to undo it. A target has one at a time.
type fault struct {
	name   string
	target any
	do     func() (undo func())
}

func set[T any](v *T, to T) func() func() {
	return func() func() {
		was := *v
		*v = to
		return func() { *v = was }
	}
}

func (w *world) pickFault() fault {
	n, m := w.followers[w.rand.IntN(len(w.followers))], w.members[w.rand.IntN(len(w.members))]
	path, link := &n.paths[m.index], n.name+" to "+m.name
	restart := func(change func()) func() func() {
		return func() func() { n.kill(); change(); return n.start }
	}
	wipe := func() { n.checkpoint, n.floor = feedtest.Log{}, feedwire.Floor{} }
	faults := []fault{
		{"kill follower", n, restart(func() {})},
		{"wipe follower", n, restart(wipe)},
		{"wipe and deceive follower", n, restart(func() { wipe(); n.deceived = true })},
		{"pause follower", n, func() func() {
			n.paused = true
			at := w.now
			return func() {
				if w.bug == clockStops {
					n.offset -= w.now.Sub(at)
				}
				w.query(n) // a query may run before the feed does
				n.resume()
			}
		}},
		{"cut follower", n, func() func() {
			var heals []func()
			for i := range n.paths {
				heals = append(heals, n.paths[i].cut())
			}
			return func() {
				for _, heal := range heals {
					heal()
				}
			}
		}},
		{"damage deltas", n, set(&n.garble, 1+w.rand.IntN(2))},
		{"cut path", link, path.cut},
		{"slow path", link, func() func() { return path.slow(1 + w.upTo(3*second)) }},
		{"kill member", m, func() func() { w.killMember(m); return func() { w.startMember(m) } }},
		{"pause member", m, func() func() { m.paused = true; return m.resume }},
		{"isolate member", m, set(&m.isolated, true)},
		{"lag member", m, set(&m.lag, 5*second)},
		{"election", "quorum", set(&w.store.electing, true)},
		{"no writes", "writers", set(&w.store.idle, true)},
		{"restore", "backup", func() func() { w.restore(); return func() {} }},
	}
	if w.subtle && w.rand.IntN(2) == 0 {
		faults = w.leaseFaults(n, m)
	}
	return faults[w.rand.IntN(len(faults))]
}
