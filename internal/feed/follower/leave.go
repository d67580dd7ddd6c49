package follower

import "github.com/tidemark/tidemark/internal/feed/bootclock"

// Left stops serving, and only then tells the members that writers need not wait. It must be the machine's last input.
func (m *Machine) Left(now bootclock.Instant) {
	m.stopServing(now)
	m.env.Publish(m.view)
	for i := range m.members {
		if m.members[i].up {
			m.tell(i, m.describe(m.members[i].reports.lastID))
		}
	}
}
