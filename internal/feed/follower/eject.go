package follower

import (
	"errors"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// ErrEjected is why an ejected follower's sessions end.
var ErrEjected = errors.New("ejected, for holding up writers")

func (m *Machine) stopServing(now bootclock.Instant) {
	m.advance(now)
	m.view = View{Position: m.view.Position, Refusal: ErrCatchingUp}
	m.copy.unjoin()
}

// Ejected begins again as after a restart, with the working copy for the one on disk. It has no proof then,
// so it refuses until it has caught up, even if it is cut off meanwhile.
func (m *Machine) Ejected(now bootclock.Instant) {
	m.stopServing(now)
	if m.copy.snapshot != nil {
		m.copy.replayUntil = m.counters.DeltaBytes + worthReplaying(m.copy.snapshot)
	}
	m.env.Publish(m.view)
	for i := range m.members {
		if m.members[i].up {
			m.env.Hangup(i)
			m.drop(i, ErrEjected)
		}
	}
	m.proofs.asks = nil
	m.proofs.vouchedAt = 0
	m.settle()
}
