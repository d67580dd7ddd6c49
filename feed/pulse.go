package feed

import (
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/pace"
	"github.com/tidemark/tidemark/placement"
)

// wedgedAfter is how long the loop may show no sign of work before it no longer counts as busy.
// Writers then take the follower for paused, and its lease holds its queries.
const wedgedAfter = 30 * time.Second

// pulse tells a loop that is slow from one that is wedged. It beats with each
// input, and many times within a large change.
type pulse struct{ beats atomic.Uint64 }

func (p *pulse) beat() { p.beats.Add(1) }

// watch returns a function, for one goroutine, that reports whether it has seen a beat lately.
func (p *pulse) watch() (alive func() bool) {
	seen, seenAt := p.beats.Load(), time.Now()
	return func() bool {
		if beats := p.beats.Load(); beats != seen {
			seen, seenAt = beats, time.Now()
		}
		return time.Since(seenAt) < wedgedAfter
	}
}

// paced makes large changes to s, and to its successors, beat and give way to queries.
func (p *pulse) paced(s *placement.Snapshot) *placement.Snapshot {
	if s == nil {
		return nil
	}
	return s.WithYield(func() {
		p.beat()
		pace.Yield()
	})
}
