package follower

import (
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// Writers wait for a follower only while the store hears from it, and the store cannot know
// that a cut has healed. So a change may be acknowledged when the follower is connected, but
// not yet back, and then be stuck behind a backlog. Only the follower can keep that from
// showing: it holds its queries until it has all that was acknowledged meanwhile.
// See journal/acknowledging.md.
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

	// clearedAt is a time before which every acknowledged change is in the view, by the
	// members' word. A proof shows that too, but only once the view has the whole backlog.
	clearedAt bootclock.Instant
	// clearing takes effect when the view reaches its version.
	clearing clearance
}

// clearance says that nothing above a version had been acknowledged at some time. The zero value is none.
type clearance struct {
	version uint64
	at      bootclock.Instant
}

// unsure reports whether the follower holds queries, or may have to once it is back in touch.
func (m *Machine) unsure() bool {
	return m.view.Snapshot != nil && (m.view.HoldFrom != 0 || m.now.Sub(m.contact.awaitedAt) >= lapseAfter)
}

// onAcknowledged keeps the clearance that is soonest reached, or it might chase the writers for ever.
func (m *Machine) onAcknowledged(msg *feedwire.Acknowledged) {
	c, q := &m.contact, m.proofs.find(msg.Ask)
	if q != nil && (c.clearing.at == 0 || msg.Highest <= c.clearing.version) {
		c.clearing = clearance{version: msg.Highest, at: q.at}
	}
}

// reach records the version that queries see.
func (c *contact) reach(version uint64) {
	if version >= c.clearing.version {
		c.clearedAt = max(c.clearedAt, c.clearing.at)
		c.clearing = clearance{}
	}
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

// holdFrom returns [View.HoldFrom] for a view that has every change acknowledged before a time.
func (m *Machine) holdFrom(completeAt bootclock.Instant) bootclock.Instant {
	c := &m.contact
	switch {
	case !m.inContact():
		return 0 // It is cut off, so it answers, and marks its answers stale.
	case completeAt >= c.unawaitedAt.Add(noticedWithin):
		return 0 // Writers have waited for it ever since then.
	}
	return max(completeAt.Add(DueWithin), c.since)
}
