package feedsim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/feed/follower"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

// node is a follower's process, and its machine's Env.
type node struct {
	process
	w       *world
	tables  []string
	paths   []path
	machine *follower.Machine
	view    follower.View
	lastAsk uint64

	offset time.Duration // of its clock from the true one

	checkpoint feedtest.Log   // on disk
	floor      feedwire.Floor // on disk

	blocked  bool // its feed is paused, and its queries are not
	garble   int  // how many of the next batches of deltas are damaged after their checksum
	deceived bool // its next checkpoint has other content than its label says

	witness
}

func (n *node) clock() bootclock.Instant { return n.w.now.Add(n.offset) }

func (n *node) start() {
	w := n.w
	n.alive, n.offset = true, w.upTo(time.Hour)
	n.view, n.startedAt = follower.View{Refusal: follower.ErrCatchingUp}, w.now
	n.machine = follower.New(n.clock(), follower.Config{Members: len(w.members), Tables: n.tables, Floor: n.floor, Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0))}, n)
	life, disk := n.life, n.checkpoint
	w.after(w.upTo(300*ms), func() {
		n.do(life, func() { n.machine.Restored(n.clock(), feedwire.Label{Position: disk.Position}, disk.Snapshot) })
	})
	for i := range n.paths {
		n.dial(i)
	}
	w.tick(&n.process, follower.TickEvery, func() {
		n.machine.Tick(n.clock())
		if n.machine.Status().Floor.Lost {
			w.fail("floor: %v refuses a store that has lost nothing", n)
		}
		if n.view.Refusal == nil && w.rand.IntN(20) == 0 {
			n.floor = n.machine.Status().Floor
			if w.rand.IntN(2) == 0 {
				n.checkpoint = feedtest.Log{Position: n.view.Position, Snapshot: n.view.Snapshot}
			}
		}
	})
}

func (n *node) kill() {
	n.die()
	for i := range n.paths {
		if c := n.paths[i].conn; c != nil {
			c.closeUp()
		}
	}
}

func (n *node) receive(i int, msg feedwire.Message) {
	switch m := msg.(type) {
	case *feedwire.Head:
		if n.w.bug == freshOnReceipt && m.Proves != 0 {
			m.Proves = n.lastAsk
		}
		if n.w.bug == trustsCheckpoint && n.forged != nil && m.Served == n.forged.Position {
			m.Digest = n.forged.Snapshot.Digest()
			m.Part.Digest = n.forged.Snapshot.DigestOf(n.tables)
		}
	case *feedwire.Excerpt:
		n.w.seen["excerpt"]++
		if len(n.tables) == 0 {
			n.w.seen["packed batch"]++
		}
		if n.garble > 0 && len(m.Deltas) > 0 {
			n.garble--
			n.w.note("delta left out", n)
			deltas := slices.Clone(m.Deltas) // Other followers may share the message.
			i := n.w.rand.IntN(len(deltas))
			msg = &feedwire.Excerpt{After: m.After, Through: m.Through, Digest: m.Digest, Part: m.Part, Deltas: slices.Delete(deltas, i, i+1)}
		}
	case *feedwire.Entries:
		if n.garble > 0 {
			n.garble--
			list := slices.Clone(m.List)
			e := &list[n.w.rand.IntN(len(list))]
			e.Delta = slices.Clone(e.Delta)
			e.Delta[n.w.rand.IntN(len(e.Delta))] ^= 1 << n.w.rand.IntN(8)
			msg = &feedwire.Entries{List: list}
		}
	}
	n.machine.Receive(n.clock(), i, msg)
}

func (n *node) Send(i int, msg feedwire.Message) {
	if ask, ok := msg.(*feedwire.Ask); ok {
		n.lastAsk = ask.ID
	}
	if n.w.bug == neverLeaves && n.view.Refusal == nil {
		if _, ok := msg.(*feedwire.Subscribe); ok && n.w.members[n.first].alive {
			return
		}
	} else if _, ok := msg.(*feedwire.Subscribe); ok {
		n.first = i
	}
	c := n.paths[i].conn
	c.carry(&c.up, func() { c.member.hub.Receive(n.w.now, c.session, msg) })
}

func (n *node) Hangup(i int) {
	life := n.life
	n.paths[i].conn.closeUp()
	n.w.after(0, func() { n.do(life, func() { n.lose(i) }) })
}

func (n *node) Publish(v follower.View) {
	switch {
	case errors.Is(v.Refusal, follower.ErrRepairing):
		n.w.note("repair", n)
	case v.Overdue:
		n.w.note("overdue", n)
	}
	n.view = v
	n.w.query(n)
}

func (n *node) Fetch(i int, peer string) {
	w, life := n.w, n.life
	from := &w.members[i].process
	var got feedtest.Log
	if peer == "" {
		w.note("checkpoint from the store", n)
		got.Position, got.Snapshot = w.members[i].history.Head()
	} else {
		w.note("checkpoint from a peer", n)
		p := w.followers[slices.IndexFunc(w.followers, func(p *node) bool { return p.name == peer })]
		if !feedwire.Covers(p.tables, n.tables) {
			w.fail("%v was sent to %v, which lacks its tables", n, p)
		}
		from, got = &p.process, feedtest.Log{Position: p.view.Position, Snapshot: p.view.Snapshot}
	}
	fromLife, works := from.life, from.running() && got.Snapshot != nil && (peer != "" || n.paths[i].open())
	if works {
		got.Snapshot = got.Snapshot.Only(n.tables)
	}
	if truth := w.store.versions[got.Position.Version-1]; works && n.deceived && truth != nil {
		w.note("forged checkpoint", n)
		got.Snapshot = truth.Snapshot.WithVersion(got.Position.Version).Only(n.tables)
		n.deceived, n.forged = false, &got
	}
	w.after(w.transferTime, func() {
		n.do(life, func() {
			if works && from.life == fromLife {
				n.machine.Fetched(n.clock(), got.Position, got.Snapshot, nil)
			} else {
				n.machine.Fetched(n.clock(), logentry.Position{}, nil, errBroken)
			}
		})
	})
}
