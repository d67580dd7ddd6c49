package hub

import (
	"maps"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

const (
	// stuckAfter is how long writers wait for a follower that speaks, and neither takes in
	// nor applies anything. Its lease then ends, so it answers nothing that lacks their changes.
	stuckAfter = 30 * time.Second
	// forgetAfter is how long a follower's progress is kept once it has no session.
	forgetAfter = 10 * time.Minute
)

// progress tells a follower that is slow from one that is stuck.
type progress struct {
	position logentry.Position // the last that it reported
	movedAt  bootclock.Instant // when it was last seen to be current, or to be getting there
}

// resume gives a new session the progress of the follower's last, or one that
// kept reconnecting would never count as stuck.
func (h *Hub) resume(s *Session) {
	s.progress.movedAt = s.joinedAt
	if s.hello.NoQueries {
		return // It may be a router's second session, with the same name.
	}
	if last := h.latest[s.hello.Name]; last != nil {
		away := max(0, s.joinedAt.Sub(last.heardAt)-pausedAfter) // No writer waited for it then.
		s.progress = progress{position: last.progress.position, movedAt: last.progress.movedAt.Add(away)}
	}
	h.latest[s.hello.Name] = s
}

func (h *Hub) forgetProgress() {
	maps.DeleteFunc(h.latest, func(_ string, s *Session) bool { return h.now.Sub(s.heardAt) > forgetAfter })
}

// noteProgress takes a follower's report.
func (h *Hub) noteProgress(now bootclock.Instant, s *Session, report *feedwire.Ask) {
	p := &s.progress
	// A member that has lost its quorum lacks what writers wait for, so to be level with it is not enough.
	current := report.Position.Version >= max(h.served.Version, h.wanted)
	// Receiving is said of all its sessions, so this one's age says nothing of how far a change has come.
	if current || report.Receiving || report.Position != p.position {
		p.position = report.Position
		p.movedAt = now
	}
}

// standStill leaves out of the count a time in which the follower was busy. Its loop waits for nothing, so it
// is short of CPU, and writers wait for that however long it takes. That is no progress, so the count does not start again.
func (p *progress) standStill(now bootclock.Instant, busy time.Duration) {
	p.movedAt = min(now, p.movedAt.Add(busy))
}

func (p *progress) stuck(now bootclock.Instant) bool {
	return now.Sub(p.movedAt) >= stuckAfter
}
