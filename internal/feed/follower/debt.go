package follower

import (
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// An outage frees a follower from its lease, but not from what it has been told. If the store went on answering
// for long after it named a version that the follower lacks, that version may have come due: it is a debt, and
// the lease binds until it is paid. If the outage came sooner, the follower answers as stale.
//
// See journal/held-through-an-outage.md.

// owedAfter is DueWithin, less the time for a question to name a change and for the last answer before a cut.
// It is far longer than a sound follower lacks the head, so an outage finds none of those in debt.
const owedAfter = 1200 * time.Millisecond

// namedWithin is the round trip that owedAfter allows for. A change comes due no later on a longer one.
const namedWithin = DueWithin - owedAfter - 2*askEvery - TickEvery

// debt is a version that may be due. The zero value is none.
type debt struct {
	version uint64
	askedAt bootclock.Instant // when the question was asked whose answer named it
}

// bound returns the version above which none had been acknowledged when the question was asked. It must have an answer.
func (q *question) bound() uint64 {
	switch {
	case !q.surveyed:
		return q.head.Version
	case !q.answered:
		return q.acknowledged
	}
	return min(q.head.Version, q.acknowledged)
}

// noteDebt follows a proof or a survey, either of which shows that a working store is still in reach.
func (m *Machine) noteDebt(answered *question) {
	if answered.namedAt == 0 {
		answered.namedAt = m.namingTime(answered)
	}
	for _, q := range m.proofs.asks {
		if q.namedAt != 0 && m.now.Sub(q.namedAt) >= owedAfter {
			m.owe(&q)
		}
	}
	m.nameBacklogs(answered)
}

// oweSurveyed follows a part of the log, behind which later answers may be queued. It is weaker evidence
// than an answer, since it may be past a cut, so it makes a debt only of what is known to be acknowledged.
func (m *Machine) oweSurveyed(i int) {
	if !m.inContact() || m.now.Sub(m.contact.since) < owedAfter || m.contact.with[i].strandedAt != 0 {
		return
	}
	for _, q := range m.proofs.asks {
		if q.surveyed && m.now.Sub(q.at) >= owedAfter {
			m.owe(&q)
		}
	}
}

// owe makes a debt of what a question's answer named, unless a later one's is owed already.
func (m *Machine) owe(q *question) {
	if q.at >= m.debt.askedAt {
		m.debt = debt{q.bound(), q.at}
	}
}

// namingTime returns when an answer that has just arrived counts as having come: at most namedWithin
// after its question. Time in a cut is left out, since nothing came due in it.
func (m *Machine) namingTime(q *question) bootclock.Instant {
	if !m.inContact() {
		return m.now
	}
	return min(m.now, max(q.at, m.contact.since).Add(namedWithin))
}

// payDebt forgets a debt that the view has reached, that a later survey has shown to be none, or that the store has lost.
func (m *Machine) payDebt(v *View) {
	if v.Position.Version >= m.debt.version || m.leasedAt(v) >= m.debt.askedAt || v.Superseded {
		m.debt = debt{}
	}
}
