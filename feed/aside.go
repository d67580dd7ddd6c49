package feed

import (
	"bufio"
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/follower"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// Answers queue behind deltas. A slow follower that reaches only one or two members may have
// a backlog on every session, and its lease would end though writers are waiting for it. So
// it opens a second session, an aside, to a member that is sending one. That takes no deltas,
// and only brings answers. An aside also shows whether a member whose session has fallen
// silent is still in reach, and leaves that session whatever is on its way.

// asideDials is how many attempts fill the time until a silent session is itself opened afresh.
const asideDials = 3

// askAside passes on a question that the member's session may not get answered.
func (l *loop) askAside(i int, ask feedwire.Ask) {
	if l.machine.Doubts(i) {
		ask.Hears = nil // The members that were prompt have fallen silent since.
	} else if !l.machine.SendsLog(i) {
		return
	}
	ask.Source = false // The member counts transfers by session.
	offer(l.member(i).asides, ask)
}

// offer drops a question if the last has yet to be taken.
func offer(to chan<- feedwire.Ask, ask feedwire.Ask) {
	select {
	case to <- ask:
	default:
	}
}

// aside is one attempt at a second session.
type aside struct {
	begun bootclock.Instant
	asks  chan feedwire.Ask
	ended atomic.Bool
}

// keepAside has an aside open whenever one is needed, while the member is followed. Each silence
// gets one that was begun within it, so no older connection makes the follower count as cut off.
// One that is replaced may still bring what it was asked for.
func (l *loop) keepAside(m *member) {
	var current *aside
	for {
		var ask feedwire.Ask
		select {
		case <-m.ctx.Done():
			return
		case ask = <-m.asides:
		}
		switch now := bootclock.Exact(); {
		case current != nil && !current.ended.Load() && !l.published().status.Load().Outdates(current.begun, now):
			offer(current.asks, ask)
		case len(ask.Hears) == 0:
			next := &aside{begun: now, asks: make(chan feedwire.Ask, 1)}
			l.running.Go(func() {
				defer next.ended.Store(true)
				l.converseAside(m, ask, next.asks)
			})
			current = next
		}
	}
}

// converseAside returns once answers have stopped coming, or stopped being asked for.
func (l *loop) converseAside(m *member, ask feedwire.Ask, later <-chan feedwire.Ask) {
	conn, _, err := l.dialAfresh(m, asideDials, func(error) {})
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	idle := time.AfterFunc(follower.DueWithin, cancel)
	defer idle.Stop()
	l.running.Go(func() {
		defer cancel()
		for in := bufio.NewReader(conn); ; {
			msg, err := feedwire.Read(in, feedwire.MaxFromMember, nil)
			if err != nil {
				return
			}
			idle.Reset(follower.DueWithin)
			l.post(func(now bootclock.Instant) { l.machine.ReceiveAside(now, m.index, msg) })
		}
	})
	hello := l.hello()
	hello.NoQueries, hello.Transient = true, true // Writers and the status go by its other sessions.
	for _, err = conn.Write(feedwire.Encode(hello)); err == nil; {
		_, err = conn.Write(feedwire.Encode(&ask))
		select {
		case ask = <-later:
		case <-ctx.Done():
			return
		}
	}
}
