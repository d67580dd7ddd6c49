package feed

import (
	"bufio"
	"context"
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

// askAside passes on a question that the member's session may not get answered,
// unless the aside has yet to take the last.
func (l *loop) askAside(i int, ask feedwire.Ask) {
	if l.machine.Doubts(i) {
		ask.Hears = nil // The members that were prompt have fallen silent since.
	} else if !l.machine.SendsLog(i) {
		return
	}
	ask.Source = false // The member counts transfers by session.
	select {
	case l.asides[i] <- ask:
	default:
	}
}

// keepAside has an aside open whenever one is needed, until the feed stops.
func (l *loop) keepAside(i int) {
	for {
		select {
		case <-l.ctx.Done():
			return
		case ask := <-l.asides[i]:
			if len(ask.Hears) == 0 {
				l.converseAside(i, ask)
			}
		}
	}
}

// converseAside returns once answers have stopped coming, or stopped being asked for.
func (l *loop) converseAside(i int, ask feedwire.Ask) {
	conn, _, err := l.dial(l.cfg.Stores[i])
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(l.ctx)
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
			l.post(func(now bootclock.Instant) { l.machine.ReceiveAside(now, i, msg) })
		}
	})
	hello := l.hello()
	hello.NoQueries, hello.Transient = true, true // Writers and the status go by its other sessions.
	for _, err = conn.Write(feedwire.Encode(hello)); err == nil; {
		_, err = conn.Write(feedwire.Encode(&ask))
		select {
		case ask = <-l.asides[i]:
		case <-ctx.Done():
			return
		}
	}
}
