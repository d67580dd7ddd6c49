package follower

import (
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// Writers wait for a follower only while the store hears from it, and the store cannot know
// that a cut has healed. So a change may be acknowledged when the follower is connected, but
// not yet back, and then be stuck behind a backlog. Only the follower can keep that from
// showing: it holds its queries until it has caught up. See journal/acknowledging.md.
const (
	// DueWithin is how soon a connected follower reflects an acknowledged change.
	// A view whose proof is younger than this lacks none that is due.
	DueWithin = 2 * time.Second
	// lapseAfter is the shortest loss of contact in which writers may stop waiting.
	lapseAfter = 500 * time.Millisecond
	// noticedWithin is how long the leader takes to hear of a follower that is back.
	noticedWithin = 200 * time.Millisecond
)

// contact is when the follower was in touch with a working store.
type contact struct {
	since bootclock.Instant
	until bootclock.Instant // From then on it counts as cut off.
	// awaitedAt is the last sign that writers wait for it.
	awaitedAt bootclock.Instant
	// unawaitedAt is the last time at which writers may not have waited for it.
	unawaitedAt bootclock.Instant
}

// noteContact records a proof, or a part of the log arriving.
func (m *Machine) noteContact() {
	c := &m.contact
	if !m.inContact() {
		c.since = m.now
	}
	c.until = m.now.Add(hangupAfter)
	m.noteAwaited(m.now)
	m.show(m.view) // Now, since what has arrived may take long to apply.
}

// noteUnproved records the answer of a member that has no quorum, as in an election.
// Every leader asks a majority for its routers, so while a majority hears the follower
// no writer passes it by. That is no contact, since the store may stay down.
func (m *Machine) noteUnproved(mem *member, members uint64) {
	mem.unprovedAt = m.now
	hearing, oldest := map[string]bool{}, m.now // By name, as two addresses may lead to one member.
	for i := range m.members {
		if other := &m.members[i]; other.unprovedAt != 0 && m.now.Sub(other.unprovedAt) < lapseAfter {
			hearing[other.name] = true
			oldest = min(oldest, other.unprovedAt)
		}
	}
	if uint64(len(hearing)) > members/2 {
		m.noteAwaited(oldest)
	}
}

// noteAwaited records a sign, from the given time, that writers wait for the follower.
func (m *Machine) noteAwaited(at bootclock.Instant) {
	c := &m.contact
	if m.now.Sub(c.awaitedAt) >= lapseAfter {
		c.unawaitedAt = m.now
	}
	c.awaitedAt = max(c.awaitedAt, at)
}

func (m *Machine) inContact() bool { return m.now < m.contact.until }

// holdFrom returns [View.HoldFrom] for a view with the given proof.
func (m *Machine) holdFrom(provenAt bootclock.Instant) bootclock.Instant {
	c := &m.contact
	switch {
	case !m.inContact():
		return 0 // It is cut off, so it answers, and marks its answers stale.
	case provenAt >= c.unawaitedAt.Add(noticedWithin):
		return 0 // Writers have waited for it ever since that proof.
	}
	return max(provenAt.Add(DueWithin), c.since)
}
