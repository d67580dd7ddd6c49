package follower

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// A small change is acknowledged without a follower that has called its way clear. If the link then slows, older
// frames may keep up contact until that change is due. So a frame that comes late makes a
// backlog, unless writers were waiting already. They are if any link was slow beforehand, so an outage alone makes none.
//
// See journal/bugs/stretched-link-then-cut.md.

// lateAfter is more than any frame seems to take over a clear way, though it is dated only by the last question.
const lateAfter = promptWithin + 2*askEvery + TickEvery

// noteDeparture records how lately a Head must have left its member, and reports whether it was slow to come.
func (m *Machine) noteDeparture(i int, h *feedwire.Head) (slow bool) {
	q := m.proofs.find(h.LeftAfter())
	if q == nil {
		return h.LeftAfter() != 0
	}
	t := &m.contact.with[i]
	t.datedAt = max(t.datedAt, q.at)
	return m.now.Sub(q.at) >= promptWithin
}

// anyFar reports whether some member's frames could go on arriving long after the source's have stopped.
func (m *Machine) anyFar() bool {
	return slices.ContainsFunc(m.members, func(mem member) bool { return mem.far })
}

// arrivals is a time in which bytes kept coming, with no gap that counts as a cut.
type arrivals struct{ first, last bootclock.Instant }

func (a *arrivals) note(now bootclock.Instant) {
	if now.Sub(a.last) >= cutOffAfter {
		a.first = now
	}
	a.last = now
}

// lasting reports whether it has been long enough for a change to come due.
func (a *arrivals) lasting() bool { return a.last.Sub(a.first) >= owedAfter }

// noteArrival follows a frame of a member's session, or a part of one.
func (m *Machine) noteArrival(i int) {
	m.contact.with[i].arrivals.note(m.now)
	m.contact.arrivals.note(m.now)
}

// noteFrame follows each whole frame of a member's session.
func (m *Machine) noteFrame(i int, msg feedwire.Message) {
	m.noteArrival(i)
	t := &m.contact.with[i]
	if h, ok := msg.(*feedwire.Head); ok {
		// Only a second session repeats a proof, and writers wait for a follower that opens one.
		repeats := h.Proves != 0 && h.Proves <= t.proved
		t.proved = max(t.proved, h.Proves)
		if repeats || h.Stranded != 0 || h.LeftAfter() == 0 {
			return
		}
	}
	m.noteIfLate(i)
}

// noteIfLate makes a backlog of what has just arrived from a member, if that may have kept a due change waiting.
func (m *Machine) noteIfLate(i int) {
	t := &m.contact.with[i]
	timely := func(t touch) bool { return m.now.Sub(t.datedAt) < lateAfter }
	// Sessions take turns on a slow link, so each may be silent for long while the link is not.
	// If any member is timely, the link is not the cause.
	takingTurns := m.contact.arrivals.lasting() && !slices.ContainsFunc(m.contact.with, timely)
	awaited := m.contact.answeredAt >= m.contact.awaitedFrom
	if timely(*t) || awaited || !t.arrivals.lasting() && !takingTurns {
		return
	}
	if t.backlog.from == 0 {
		t.backlog.from = t.datedAt.Add(DueWithin)
	}
	t.backlog.to = m.now
}

// excuseLinks allows for a time, up to end, in which frames may have waited for the follower itself.
func (m *Machine) excuseLinks(d time.Duration, end bootclock.Instant) {
	for i := range m.contact.with {
		t := &m.contact.with[i]
		t.datedAt = min(end, t.datedAt.Add(d))
	}
}
