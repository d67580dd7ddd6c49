package roster

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// A change does not wait out a server that has fallen quiet. Nor does it wait out one that the store
// picked, unless loads like that one are slow too: a time limit alone would take large data for a hang.
// Either way nothing is concluded of the server, and a change that cannot do without it waits again.

const (
	// quietAfter is well short of deadAfter, since to go on without a server costs far less than to mark it down.
	quietAfter = 2 * holdings.BeatEvery
	// A load is overdue after leastPatience, and overdueRatio times as long as its like took.
	leastPatience = 400 * time.Millisecond
	overdueRatio  = 4
	// shunFor is how long its server is then picked only for want of another. Only a load can show that it has recovered.
	shunFor = 10 * time.Second
	// yardstickLife is how long the load that a table's others are compared with gives way only to a quicker one.
	yardstickLife = 10 * time.Second
)

// loadTime is how long a server took over a change's loads, of which one had so many rows.
type loadTime struct {
	took time.Duration
	rows int64
	at   time.Time
}

func (t loadTime) perRow() float64 { return float64(t.took) / float64(max(t.rows, 1)) }

// noteLoaded is told that the server has confirmed all of the waiter's loads.
func (w *waiter) noteLoaded() {
	w.took = max(time.Since(w.ticket.began), 1)
	for _, l := range w.loads {
		if !l.Picked || l.Needed {
			continue
		}
		// A small load is mostly overhead, and a slow one may have hung. Scaled up, either would excuse any wait.
		last, this := w.ticket.roster.lead.lastLoad[l.Table], loadTime{w.took, l.Segment.Rows, time.Now()}
		if this.perRow() < last.perRow() || time.Since(last.at) >= yardstickLife {
			w.ticket.roster.lead.lastLoad[l.Table] = this
		}
	}
}

// passOverdue takes one tick.
func (r *Roster) passOverdue(l *lead) {
	for _, s := range r.servers {
		if s.timed == 0 && !s.quiet() {
			continue
		}
		for _, w := range s.waiters {
			w.passIfOverdue(l)
		}
	}
}

func (w *waiter) passIfOverdue(l *lead) {
	if w.settled || w.ticket.bulk || slices.ContainsFunc(w.loads, func(l *Load) bool { return l.Needed }) || l.waking() {
		return
	}
	slow, shown := w.isSlow(l)
	if shown {
		w.server.overdueAt = time.Now()
		w.ticket.roster.overdueAt = w.server.overdueAt
	}
	if slow && !l.someoneStays || w.server.quiet() {
		w.overdue = true
		w.ticket.someOverdue.Store(true)
		w.settle()
	}
}

// quiet reports whether the server has missed a whole beat. A link is older than
// the term, so a new sequencer knows that at once of the servers that went with the last.
func (s *server) quiet() bool {
	if s.link == nil {
		return s.linked && s.silent > holdings.BeatEvery
	}
	return s.silent > 0 && time.Since(*s.link.heardAt.Load()) >= quietAfter
}

// isSlow reports whether every load that the waiter still needs is a pick that has taken
// too long, and whether some other load has shown that the server is to blame.
func (w *waiter) isSlow(l *lead) (slow, shown bool) {
	waited := time.Since(w.ticket.began)
	if waited < leastPatience {
		return false, false
	}
	waited += time.Duration(w.ticket.headStart.Load())
	for i, load := range w.loads {
		p := w.pins[i]
		if p.refused || w.ticket.counts(w.server, p) {
			continue
		}
		if p.confirmed || !load.Picked { // It is catching up, or the writer chose its server.
			return false, false
		}
		usual := w.usualTime(l, load, waited)
		if float64(waited) < overdueRatio*usual {
			return false, false
		}
		slow = true
		shown = shown || usual > 0
	}
	return slow, shown
}

// usualTime returns the nanoseconds that the quickest of the segment's other replicas took, or has
// taken so far. If the ticket has none, it goes by the table's yardstick, and without one it returns 0.
func (w *waiter) usualTime(l *lead, load *Load, waited time.Duration) float64 {
	var took []time.Duration
	for _, other := range w.ticket.waiters {
		if other != w && slices.ContainsFunc(other.loads, func(o *Load) bool { return o.Segment.ID == load.Segment.ID }) {
			took = append(took, waited)
			if other.took > 0 {
				took = append(took, time.Duration(w.ticket.headStart.Load())+other.took)
			}
		}
	}
	if len(took) > 0 {
		return float64(slices.Min(took))
	}
	last := l.lastLoad[load.Table]
	return float64(last.took) * max(1, float64(load.Segment.Rows)/float64(max(last.rows, 1)))
}

// Resume says that an earlier attempt ordered the loads so long ago. One
// that ends soon after this ticket began then does not pass for a quick one.
func (t *Ticket) Resume(headStart time.Duration) {
	t.headStart.Store(int64(headStart))
}

// Overdue returns the servers that [Ticket.Wait] has stopped waiting for, though they are there.
func (t *Ticket) Overdue() (servers []placement.ServerID) {
	if !t.someOverdue.Load() {
		return nil
	}
	t.roster.inTurn(func() {
		for _, w := range t.waiters {
			if w.overdue {
				servers = append(servers, w.id)
			}
		}
	})
	return servers
}
