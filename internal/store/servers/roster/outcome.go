package roster

import (
	"context"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// outcome is what servers had reported when a ticket's last load was confirmed. It spares the sequencer's one
// builder the roster's lock, for which it would wait longer than it takes to build a change. It never changes,
// and stands until the term ends or anything may have taken a confirmation back, on any server.
type outcome struct {
	term        context.Context
	retractions uint64
	reports     []reported
}

type reported struct {
	replica
	holdings.Report
}

// keepOutcome is called under the lock, unless the ticket has no waiters.
func (t *Ticket) keepOutcome() {
	loads := 0
	for _, w := range t.waiters {
		loads += len(w.pins)
	}
	if loads == 0 || loads > loadsAHold || !t.allConfirmed() {
		return
	}
	o := &outcome{term: t.roster.lead.ctx, retractions: t.roster.retractions.Load(), reports: make([]reported, 0, loads)}
	for _, w := range t.waiters {
		for _, p := range w.pins {
			o.reports = append(o.reports, reported{replica{w.id, p.id}, p.Report})
		}
	}
	t.outcome.Store(o)
}

func (t *Ticket) standingOutcome() *outcome {
	o := t.outcome.Load()
	if o == nil || o.retractions != t.roster.retractions.Load() || o.term.Err() != nil {
		return nil
	}
	return o
}

// Stands reports, without the lock, whether every load was confirmed as the ticket was done, and nothing that
// servers said of them can have changed since. Once it has gone from true to false, it stays so.
func (t *Ticket) Stands() bool { return t.standingOutcome() != nil }

// Reports returns a function like [Roster.Report] that answers for the ticket's loads without the
// lock, as of now. It returns nil unless the ticket [Ticket.Stands].
func (t *Ticket) Reports() func(placement.ServerID, placement.SegmentID) holdings.Report {
	o := t.standingOutcome()
	if o == nil {
		return nil
	}
	known := make(map[replica]holdings.Report, len(o.reports))
	for _, one := range o.reports {
		known[one.replica] = one.Report
	}
	return t.roster.reportsFrom(known)
}
