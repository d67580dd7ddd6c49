package roster

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// A change does not wait out a server that the store picked, if its load takes far longer than
// others like it. A time limit alone could not tell a server that hangs from data that is large.

const (
	// A load is overdue after leastPatience, and overdueRatio times as long as its like took.
	leastPatience = 400 * time.Millisecond
	overdueRatio  = 4
	// shunFor is how long its server is then picked only for want of another. Only a load can show that it has recovered.
	shunFor = 10 * time.Second
)

// loadTime is how long a server took over a change's loads, of which one had so many rows.
type loadTime struct {
	took time.Duration
	rows int64
}

// noteLoaded is told that the server has confirmed all of the waiter's loads.
func (w *waiter) noteLoaded() {
	w.took = max(time.Since(w.ticket.began), 1)
	for _, l := range w.loads {
		if l.Picked {
			w.ticket.roster.lead.lastLoad[l.Table] = loadTime{w.took, l.Segment.Rows}
		}
	}
}

// passOverdue takes one tick.
func (r *Roster) passOverdue(l *lead) {
	if l.waking() {
		return
	}
	for _, s := range r.servers {
		for _, w := range s.waiters {
			if !w.settled && w.isOverdue(l) {
				w.overdue = true
				s.overdueAt = time.Now()
				w.settle()
			}
		}
	}
}

// isOverdue reports whether every load that the waiter still needs is.
func (w *waiter) isOverdue(l *lead) (overdue bool) {
	waited := time.Since(w.ticket.began)
	if w.ticket.bulk || waited < leastPatience {
		return false
	}
	for i, load := range w.loads {
		p := w.pins[i]
		if p.refused || w.ticket.counts(w.server, p) {
			continue
		}
		if p.confirmed || !load.Picked { // It is catching up, or the writer chose its server.
			return false
		}
		if usual := w.usualTime(l, load); usual == 0 || float64(waited) < overdueRatio*usual {
			return false
		}
		overdue = true
	}
	return overdue
}

// usualTime returns the nanoseconds in which most of the segment's other replicas loaded. If the
// ticket has none, it goes by the table's last load. It returns 0 while nothing is known.
func (w *waiter) usualTime(l *lead, load *Load) float64 {
	var took []time.Duration
	others := 0
	for _, other := range w.ticket.waiters {
		if other != w && slices.ContainsFunc(other.loads, func(o *Load) bool { return o.Segment.ID == load.Segment.ID }) {
			others++
			if other.took > 0 {
				took = append(took, other.took)
			}
		}
	}
	switch last := l.lastLoad[load.Table]; {
	case others == 0:
		return float64(last.took) * max(1, float64(load.Segment.Rows)/float64(max(last.rows, 1)))
	case len(took) <= others/2:
		return 0
	}
	slices.Sort(took)
	return float64(took[others/2])
}

// Overdue returns the servers that [Ticket.Wait] has stopped waiting for, though they are there.
func (t *Ticket) Overdue() (servers []placement.ServerID) {
	t.roster.mu.Lock()
	defer t.roster.mu.Unlock()
	for _, w := range t.waiters {
		if w.overdue {
			servers = append(servers, w.id)
		}
	}
	return servers
}
