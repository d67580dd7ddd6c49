package follower

import (
	"slices"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// A backlog is a time in which a member was bringing a long frame of the log, and no answer to a question of
// the last DueWithin had got through. A change may have come due then with nothing to name it. So the lease binds
// as in a debt, until an answer names that debt. The zero value is none.
type backlog struct{ from, to bootclock.Instant }

// noteLongFrame records that a member is bringing one.
func (m *Machine) noteLongFrame(i int) {
	m.noteLog(i)
	t := &m.contact.with[i]
	from := max(m.contact.answeredAt, t.strandedAt).Add(DueWithin)
	// Nothing comes due in a short contact, as when a cut heals for a moment.
	if m.now < from || m.now.Sub(m.contact.since) < owedAfter {
		return
	}
	if t.backlog.from == 0 {
		t.backlog.from = from
	}
	t.backlog.to = m.now
}

// nameBacklogs makes a debt of each backlog that an answer speaks for.
func (m *Machine) nameBacklogs(answered *question) {
	m.contact.answeredAt = max(m.contact.answeredAt, answered.at)
	for i := range m.contact.with {
		if t := &m.contact.with[i]; t.backlog.to != 0 && t.backlog.to < answered.at.Add(DueWithin) {
			t.backlog = backlog{}
			m.owe(answered)
		}
	}
}

func (m *Machine) behindBacklog() bool {
	return slices.ContainsFunc(m.contact.with, func(t touch) bool { return t.backlog != backlog{} })
}
