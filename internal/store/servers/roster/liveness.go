package roster

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
)

const (
	tick = 250 * time.Millisecond
	// deadAfter is the silence that makes a server dead, and deadAfterHangUp
	// the same when its link was closed, as it is when its process ends.
	deadAfter       = 4 * holdings.BeatEvery
	deadAfterHangUp = 3 * holdings.BeatEvery / 2
	// proofLife is how long a quorum read vouches for this member.
	proofLife = time.Second
	// settleAfterOutage is longer than routers need to catch up with the head.
	settleAfterOutage = 3 * time.Second
	// A member that hears none of this many live servers doubts itself, not them.
	crowd = 5
)

// liveness is the sequencer's evidence about one server.
type liveness struct {
	// silent is counted in ticks, not read from a clock: time during which this
	// member was paused, starved or without a quorum says nothing of servers.
	silent time.Duration
	hungUp bool
	dead   bool
}

// serving reports whether what the server confirms can be queried.
func (s *server) serving() bool {
	return s.session != nil && !s.session.leaving && s.listed && s.record.Alive
}

// expected reports whether the server is serving, or is only between sessions.
func (s *server) expected() bool {
	return s.serving() || s.session == nil && s.listed && s.record.Alive && !s.dead
}

// reconsider follows any change in whether a server is there.
func (r *Roster) reconsider(s *server) {
	r.wakeWaiters(s)
	if r.lead != nil {
		r.lead.review(s)
		r.lead.doubt()
	}
}

func (r *Roster) proven() bool { return time.Since(r.cfg.ProvenAt()) < proofLife }

// paused reports whether this member has been stopped or starved since its last tick.
func (l *lead) paused() bool { return time.Since(l.ticked) >= proofLife }

// waking reports whether reports that came during such a pause may still be unread.
func (l *lead) waking() bool { return l != nil && (l.paused() || time.Since(l.woke) < 2*tick) }

func (r *Roster) watch(ctx context.Context, l *lead) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		r.mu.Lock()
		if r.lead == l {
			if l.paused() {
				l.woke = time.Now()
			}
			r.count(l, r.proven() && !l.paused())
			r.admit(l)
			l.shared = new(ledger.Shared)
			r.weighGrowing(l)
		}
		l.ticked = time.Now()
		r.mu.Unlock()
	}
}

// count takes one tick. After a break in running or in the proof of quorum,
// every server gets its full allowance again.
func (r *Roster) count(l *lead, unbroken bool) {
	l.steady += tick
	if !unbroken {
		l.steady = 0
	}
	var overdue []*server
	alive, silent, lately := 0, 0, 0
	for _, s := range r.servers {
		r.noteCurrent(s)
		s.session.reviewAwaited()
		heard := s.link != nil && s.link.heard.Swap(false)
		if heard || !unbroken {
			s.silent = 0
			s.hungUp = false
		} else {
			s.silent += tick
		}
		if s.silent < 2*holdings.BeatEvery {
			lately++
		}
		if !s.listed || !s.record.Alive || s.dead {
			continue
		}
		alive++
		if s.silent >= deadAfter || s.hungUp && s.silent >= deadAfterHangUp {
			overdue = append(overdue, s)
		}
		// A closed link is news from the server, so it is no sign of being deaf.
		if !s.hungUp && s.silent >= deadAfter {
			silent++
		}
	}
	// Routers may well reach servers that this member does not, and marking
	// them all down would turn its own fault into an outage.
	if deaf := alive >= crowd && lately == 0 && silent > 0; deaf {
		if !l.deaf {
			r.cfg.Logger.Warn("no server can be heard; marking none down, since the fault may be this member's")
		}
		l.deaf = true
		return
	}
	// The silence so far was this member's own, so it counts against nobody.
	if l.deaf {
		l.deaf = false
		r.count(l, false)
		return
	}
	for _, s := range overdue {
		r.cfg.Logger.Warn("a server is silent", "server", s.name, "for", s.silent)
		r.metrics.deaths.Inc()
		s.dead = true
		r.hangUp(s)
	}
}
