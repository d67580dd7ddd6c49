package roster

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
)

// A change that goes on without an overdue server can leave a segment with one online replica. If that one's
// server asks to leave, it stays as an ordinary server until the other has loaded, or for [holdings.LongestStay].
// No slow load is passed over meanwhile, or steady changes would keep it needed.

// askToLeave takes a server's request.
func (r *Roster) askToLeave(ses *session) {
	if ses.askedToLeave.IsZero() {
		ses.askedToLeave = time.Now()
	}
	r.letLeave(ses)
}

// reviewPartings takes one tick.
func (r *Roster) reviewPartings(l *lead) {
	l.someoneStays = false
	for _, s := range r.servers {
		if ses := s.session; ses != nil && !ses.askedToLeave.IsZero() && !ses.leaving {
			r.letLeave(ses)
			l.someoneStays = l.someoneStays || !ses.leaving
		}
	}
}

// letLeave begins to mark a server down, unless it must stay.
func (r *Roster) letLeave(ses *session) {
	if ses.verified && ses.server.serving() && time.Since(ses.askedToLeave) < holdings.LongestStay && r.coversForOverdue(ses.server) {
		return
	}
	ses.leaving = true
	r.reconsider(ses.server)
}

// coversForOverdue reports whether a server alone can answer for a segment that an overdue server is loading.
func (r *Roster) coversForOverdue(s *server) bool {
	if time.Since(r.overdueAt) >= shunFor { // That is usual, and spares each server that leaves a pass over the fleet.
		return false
	}
	fleet := copies.FleetOf(r.snapshot)
	for _, other := range r.servers {
		if time.Since(other.overdueAt) >= shunFor || !other.serving() || !other.session.askedToLeave.IsZero() {
			continue
		}
		seen := 0
		for id, rep := range other.session.repairs {
			if seen++; seen > needsPerTick {
				break
			}
			if r.lead.cold[rep.table] { // A look-up would build its index.
				continue
			}
			t := r.snapshot.Table(rep.table)
			if seg, listed := t.Lookup(rep.name); listed && seg.ID == id && !slices.Contains(seg.Disabled, other.record.ID) && fleet.HasAlone(t, &seg, s.record.ID) {
				return true
			}
		}
	}
	return false
}
