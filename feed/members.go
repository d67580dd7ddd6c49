package feed

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// member is one member of the store that the feed follows, or once did.
type member struct {
	index int // as the machine knows it
	url   string
	ctx   context.Context // ends when it is no longer followed
	leave context.CancelFunc
	left  atomic.Bool // it was a spare, and no longer is

	session *session // the loop's
	asides  chan feedwire.Ask
}

// member returns one by its index. Any goroutine may call it.
func (f *Feed) member(i int) *member { return (*f.members.Load())[i] }

// follow keeps a session with the machine's next member.
func (l *loop) follow(url string) {
	members := *l.members.Load()
	m := &member{index: len(members), url: url, asides: make(chan feedwire.Ask, 1)}
	m.ctx, m.leave = context.WithCancel(l.ctx)
	l.members.Store(new(append(slices.Clip(members), m)))
	l.running.Go(func() { l.keepSession(m) })
	l.running.Go(func() { l.keepAside(m) })
}

// followSpares keeps a session with each member that the store has gained. Those alone may be a
// quorum, and a follower that looked for them only once the others fell silent would count as cut off meanwhile.
func (l *loop) followSpares() {
	spares := moved.Spares(l.cfg.HTTPClient)
	for url, m := range l.spares {
		if !slices.Contains(spares, url) {
			m.left.Store(true)
			m.leave()
			delete(l.spares, url)
		}
	}
	for _, url := range spares {
		if l.spares[url] == nil {
			i := l.machine.AddMember()
			l.follow(url)
			l.spares[url] = l.member(i)
		}
	}
}
