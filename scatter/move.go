package scatter

import (
	"time"

	"github.com/tidemark/tidemark/internal/query/choice"
)

// Queued reports a server's word that a request will wait about so long for a worker.
//
// No router can know this beforehand: a queue changes within milliseconds, and other
// routers fill it. That is also why routers do not herd. Those that pick the same idle
// server at once learn so within a round trip, before any work is wasted.
func (r *Run[R]) Queued(now time.Time, t Ticket, wait time.Duration) {
	i, ok := r.awaited(t)
	if !ok {
		return
	}
	c := &r.tree.calls[i]
	c.wait = min(max(wait, 0), choice.Longest)
	r.noteWait(now, c.wait)
	if !c.spread && c.kind != Moved && r.matched <= mostMovable && r.soonerElsewhere(now, i) {
		r.move(i, Moved)
	}
}

// noteWait learns from a server's word whether this query's flow is one that waits in long queues.
func (r *Run[R]) noteWait(now time.Time, wait time.Duration) {
	r.table.Queued(r.c.instant(now), r.query.Flow, wait)
	r.prices.floods = r.prices.floods || wait > choice.FloodWait
}

// soonerElsewhere plans call i again into the scratch, and reports whether that is worth doing.
func (r *Run[R]) soonerElsewhere(now time.Time, i int) bool {
	c, p := &r.tree.calls[i], &r.prices
	// The server is priced and not excluded, or a wait would override a table's preferences.
	p.running[c.server] = r.c.tuning.Window
	defer clear(p.running)
	r.lineage = r.tree.lineage(append(r.lineage[:0], r.excluded...), c.parent, false)
	if !r.placeAll(now, c.ids, r.lineage) || r.multipliesResults(r.Scratch) {
		return false
	}
	var finish float32
	for _, a := range r.Scratch.Assignments {
		if a.Server == c.server {
			return false
		}
		finish = max(finish, p.finish(a.Server, len(a.IDs)))
	}
	// A move takes a cancellation and a new request, and each further request is more work for someone.
	price := 2*float32(choice.Handling) + float32(len(r.Scratch.Assignments)-1)*p.cost.Request
	// The word of the wait had to come here, and the new request must go there. This one waits through both.
	price += float32(r.c.tables.Trip())
	return finish+price < float32(c.wait)+c.expected
}

// move replaces call i by the plan in the scratch.
func (r *Run[R]) move(i int, kind Kind) {
	c := &r.tree.calls[i]
	c.state, c.spread = moved, true
	r.assign(i, kind, r.Scratch)
}

// Full reports that a server refused a request because it would have waited too long. Other
// replicas are tried, and if there are none the query is refused as Overloaded. A stream that has begun waits first,
// and so does a query that has filled the server itself.
func (r *Run[R]) Full(now time.Time, t Ticket) {
	i, ok := r.awaited(t)
	if !ok || r.endsProbe(i) {
		return
	}
	c := &r.tree.calls[i]
	c.state, c.full = failed, true
	r.noteWait(now, choice.Longest)
	r.spread(now, i, Again, c.ids)
	c = &r.tree.calls[i]
	switch raced, _ := r.tree.raced(i); {
	case len(c.stranded) == 0:
	case raced != none:
		// A hedge that finds no room has lost nothing: the request that it raced goes
		// on. If that one fails or falls silent, there may be room by then.
		i = raced
		r.callOff(now, i)
	case r.stream.began && r.pause(now, i):
	case r.waitBehindOwn(i):
	default:
		server, _ := r.snapshot.Server(c.server)
		r.Refuse(Overloaded, "server "+server.Name+" is full, and no other replica could take its part of the query")
		return
	}
	r.settle(now, i)
}
