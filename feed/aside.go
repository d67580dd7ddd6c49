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
// it opens one more session, an aside, which takes no deltas and only brings surveys.

// aside is a question for an aside.
type aside struct {
	member int // the source, which is known to be in reach
	ask    feedwire.Ask
}

// askAside passes on a question, unless the aside has yet to take the last.
func (l *loop) askAside(member int, ask *feedwire.Ask) {
	a := aside{member, *ask}
	a.ask.Source = false // The member counts transfers by session.
	select {
	case l.asides <- a:
	default:
	}
}

// keepAside has an aside open whenever one is needed, until the feed stops.
func (l *loop) keepAside() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case a := <-l.asides:
			if a.ask.Receiving && len(a.ask.Hears) == 0 {
				l.converseAside(a)
			}
		}
	}
}

// converseAside returns once surveys have stopped coming, or stopped being asked for.
func (l *loop) converseAside(a aside) {
	conn, _, err := l.dial(l.cfg.Stores[a.member])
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
			if survey, ok := msg.(*feedwire.Acknowledged); ok {
				idle.Reset(follower.DueWithin)
				l.post(func(now bootclock.Instant) { l.machine.Surveyed(now, survey) })
			}
		}
	})
	hello := l.hello()
	hello.NoQueries, hello.Transient = true, true // Writers and the status go by its other sessions.
	for _, err = conn.Write(feedwire.Encode(hello)); err == nil; {
		_, err = conn.Write(feedwire.Encode(&a.ask))
		select {
		case a = <-l.asides:
		case <-ctx.Done():
			return
		}
	}
}
