package feedserver

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
)

// A release of new versions costs the member a write for each subscriber, and
// each subscriber a wake-up. So after one the pump rests, and the next carries
// everything since. A lone change still leaves at once. On a busy store each
// acknowledgement waits for the next release, so the rest is added to a writer's wait.
const (
	restPerSubscriber = 75 * time.Microsecond // several times a write's cost
	// restPerRate is for each version a second. Up to about 2,000 of those, a release
	// stays within the bytes that a follower may lack without holding up writers.
	restPerRate    = 2 * time.Microsecond
	maxRestForRate = 15 * time.Millisecond
	maxRest        = 200 * time.Millisecond
	// A member that is short of CPU takes longer over a release, and its commits wait meanwhile.
	// It then rests restPerSending times as long as that took, up to maxStretch times the usual.
	restPerSending, maxStretch = 8, 4
)

// pacer decides the rests. It is under the server's lock.
type pacer struct {
	releasedAt time.Time
	perSecond  float64       // versions a second, smoothed over about that long
	sending    bool          // the last release has yet to go out
	sendTime   time.Duration // that one takes, smoothed over a few
}

// sent notes that the last release has gone out, unless that is known.
func (p *pacer) sent(now time.Time) {
	if p.sending {
		p.sending = false
		p.sendTime += (min(now.Sub(p.releasedAt), maxRest) - p.sendTime) / 4
	}
}

// released returns the rest that follows a release.
func (p *pacer) released(now time.Time, versions uint64, subscribers int) time.Duration {
	p.sent(now)
	p.perSecond = p.perSecond*max(0, 1-now.Sub(p.releasedAt).Seconds()) + float64(min(versions, 1000))
	p.releasedAt = now
	p.sending = subscribers > 0
	if subscribers == 0 {
		return 0
	}
	usual := time.Duration(subscribers) * restPerSubscriber
	forSubscribers := min(max(usual, restPerSending*p.sendTime), maxStretch*usual, maxRest)
	forRate := min(time.Duration(p.perSecond)*restPerRate, maxRestForRate)
	return max(forSubscribers, forRate)
}

func (s *Server) pump(ctx context.Context) {
	for {
		changed := s.cfg.Source.Changed()
		s.mu.Lock()
		versions, subscribers := s.hub.Advance()
		rest := s.pacer.released(time.Now(), versions, subscribers)
		s.mu.Unlock()
		time.Sleep(rest)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

// next is [hub.Hub.Next], and tells the pacer once a release has gone out.
func (s *Server) next(session *hub.Session) feedwire.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	msg := s.hub.Next(session)
	if s.pacer.sending && s.hub.Released() {
		s.pacer.sent(time.Now())
	}
	return msg
}
