package roster

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

const (
	tick = 250 * time.Millisecond
	// deadAfter is the silence that makes a server lost, and deadAfterHangUp
	// the same when its link was closed, as it is when its process ends.
	deadAfter       = 4 * holdings.BeatEvery
	deadAfterHangUp = 3 * holdings.BeatEvery / 2
	// proofLife is how long a quorum read vouches for this member.
	proofLife = time.Second
	// settleAfterOutage is longer than routers need to catch up with the head.
	settleAfterOutage = 3 * time.Second
)

// liveness is the sequencer's evidence about one server.
type liveness struct {
	// silent is counted in ticks, not read from a clock: time during which this
	// member was paused, starved or without a quorum says nothing of servers.
	silent time.Duration
	hungUp bool
	// excused says that a break has started its allowance again, which happens once in a silence.
	excused bool
	// lost says that it has been silent for too long. Only a new session undoes that.
	lost bool
	// vouched is what is left of a witness's word that it runs, and askIn the time until the next question.
	vouched, askIn time.Duration
}

// serving reports whether what the server confirms can be queried.
func (s *server) serving() bool {
	return s.session != nil && !s.session.leaving && s.listed && s.record.Heard()
}

// expected reports whether the server is serving, or is only between sessions.
func (s *server) expected() bool {
	return s.serving() || s.session == nil && s.listed && s.record.Heard() && !s.lost
}

// reconsider follows any change in whether a server is there.
func (r *Roster) reconsider(s *server) {
	r.retract(s)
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
			r.agreeOnDate()
			r.inquire(l)
			r.reviewPartings(l)
			r.passOverdue(l)
			r.admit(l)
			r.weighGrowing(l)
			r.renewSummaries()
			r.followTakeover(l)
		}
		l.ticked = time.Now()
		r.mu.Unlock()
	}
}

// count takes one tick. After a break in running or in the proof of quorum,
// every server gets its full allowance again, to dial in. Further breaks only stop the count.
func (r *Roster) count(l *lead, unbroken bool) {
	l.steady += tick
	if !unbroken {
		l.steady = 0
	}
	for _, s := range r.servers {
		r.noteCurrent(s)
		s.session.reviewAwaited(r.snapshot)
		s.session.extendTrails(r.barLife(), r.Date())
		wasVouched := s.vouched > 0
		s.pass(s.link != nil && s.link.heard.Swap(false), unbroken)
		switch {
		case !s.listed || !s.record.Alive:
		case !s.lost && (s.silent >= deadAfter || s.hungUp && s.silent >= deadAfterHangUp):
			r.cfg.Logger.Warn("a server is silent", "server", s.name, "for", s.silent, "others_reach_it", s.vouched > 0)
			r.metrics.deaths.Inc()
			s.lost = true
			r.hangUp(s)
		case s.lost && wasVouched && s.vouched == 0:
			r.cfg.Logger.Warn("nobody reaches a silent server any more", "server", s.name)
			r.reconsider(s)
		}
	}
}

// pass takes one tick.
func (v *liveness) pass(heard, unbroken bool) {
	switch {
	case heard || !unbroken && !v.excused:
		v.silent = 0
		v.hungUp = false
		v.excused = !heard
	case unbroken:
		v.silent += tick
	}
	switch {
	case heard && !v.lost:
		v.vouched = 0 // That word was of an earlier silence.
	case v.vouched > 0 && !unbroken:
		v.vouched = wordLife
	case v.vouched > 0:
		v.vouched -= tick
	}
}
