package roster

import (
	"context"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// Outcome is what had become of a ticket's loads at one moment. It never changes, and takes no lock. It spares the
// sequencer's one builder the roster's lock, for which it would wait longer than it takes to build a change.
type Outcome interface {
	// Stands reports whether [Ticket.Confirmed] would still say the same of each load, and the confirmed
	// ones have the same reports. It may err toward false, and once it is false it stays so.
	Stands() bool
	// Of returns the answer for a load, if that is one of the ticket's.
	Of(server placement.ServerID, id placement.SegmentID) (_ Answer, known bool)
}

// Answer is what [Ticket.Confirmed] and [Roster.Report] say of a load.
type Answer struct {
	Confirmed bool
	holdings.Report
}

// outcome rests only on the ticket's own servers. In a large fleet's rolling restart, some
// other comes or goes during every change. See journal/slowed-target.md.
type outcome struct {
	term context.Context
	// final says that each server had confirmed all its loads or was away, so only a retraction can alter an answer.
	final   bool
	servers []retractionCount
	answers func() map[replica]Answer
}

type retractionCount struct {
	server *server
	was    uint64
}

// retract notes that a server may have come or gone, or altered a confirmation.
func (r *Roster) retract(s *server) {
	s.retractions.Add(1)
	r.retractions.Add(1)
}

// takeOutcome is called under the lock, unless the ticket has no waiters. It returns nil
// for a large ticket, and for one with growing loads, whose answers change with every report.
func (t *Ticket) takeOutcome() *outcome {
	r, loads := t.roster, 0
	for _, w := range t.waiters {
		loads += len(w.pins)
	}
	if loads == 0 || loads > loadsAHold || len(t.waiters) < t.servers || t.growing || r.lead == nil {
		return nil
	}
	type answered struct {
		replica
		Answer
	}
	list := make([]answered, 0, loads)
	o := &outcome{term: r.lead.ctx, final: true, servers: make([]retractionCount, len(t.waiters))}
	for i, w := range t.waiters {
		o.servers[i] = retractionCount{w.server, w.server.retractions.Load()}
		for _, p := range w.pins {
			confirmed := t.confirms(r.numbered(w.id), p)
			list = append(list, answered{replica{w.id, p.id}, Answer{confirmed, p.Report}})
			o.final = o.final && (confirmed || !w.server.serving())
		}
	}
	o.answers = sync.OnceValue(func() map[replica]Answer { // Not under the lock.
		answers := make(map[replica]Answer, len(list))
		for _, a := range list {
			answers[a.replica] = a.Answer
		}
		return answers
	})
	t.outcome.Store(o)
	return o
}

func (o *outcome) Stands() bool {
	return o.final && o.term.Err() == nil &&
		!slices.ContainsFunc(o.servers, func(c retractionCount) bool { return c.server.retractions.Load() != c.was })
}

func (o *outcome) Of(server placement.ServerID, id placement.SegmentID) (Answer, bool) {
	a, known := o.answers()[replica{server, id}]
	return a, known
}

// Standing returns the ticket's outcome if that still stands, or else nil. It takes no lock. A ticket has one as soon as it is done.
func (t *Ticket) Standing() Outcome {
	if o := t.outcome.Load(); o != nil && o.Stands() {
		return o
	}
	return nil
}

// Outcome returns one that is true now, at the cost of one hold of the lock at most. It is nil for a ticket that is large or has growing loads.
func (t *Ticket) Outcome() Outcome {
	if o := t.Standing(); o != nil {
		return o
	}
	t.roster.mu.Lock()
	defer t.roster.mu.Unlock()
	if o := t.takeOutcome(); o != nil {
		return o
	}
	return nil
}
