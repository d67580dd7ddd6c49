package scatter

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// A query that is short of time sends a server more pieces than it has workers, and can fill it alone. That
// is no overload. So the piece that is turned away waits until those others have left a worker free, and is sent again.
// If the server is full then, others have filled it, and the query is refused.

// alwaysWaiting is how many requests for each worker a server lets wait, however long they take.
const alwaysWaiting = 2

// waitBehindOwn holds the ids that call i left stranded, if the query's other requests are enough to have filled its server.
func (r *Run[R]) waitBehindOwn(i int) bool {
	server := r.tree.calls[i].server
	if r.query.Stream || !r.c.servers.Of(server).Reports() || r.openAt(server) < alwaysWaiting*r.prices.outlook(server).Workers {
		return false
	}
	again := r.tree.add(i, Again, server, r.tree.calls[i].stranded)
	r.tree.calls[i].stranded = nil
	r.tree.calls[again].state = held
	r.crowded = append(r.crowded, again)
	return true
}

// releaseCrowded queues the calls that waited behind the query's own, where those have left a worker free.
func (r *Run[R]) releaseCrowded(now time.Time) {
	if len(r.crowded) == 0 {
		return
	}
	r.wakeBy(now.Add(silence)) // A move makes room, and releases nothing.
	free := map[placement.ServerID]int{}
	r.crowded = slices.DeleteFunc(r.crowded, func(i int) bool {
		c := &r.tree.calls[i]
		if _, counted := free[c.server]; !counted {
			free[c.server] = r.prices.outlook(c.server).Workers - r.openAt(c.server)
		}
		if free[c.server] <= 0 {
			return false
		}
		free[c.server]--
		c.state, r.unsent = queued, min(r.unsent, i)
		return true
	})
}

// openAt counts the query's requests that a server has, or is about to be sent. Nothing waits for a probe, whose end settles nothing.
func (r *Run[R]) openAt(server placement.ServerID) (n int) {
	for i := range r.tree.calls {
		if c := &r.tree.calls[i]; c.server == server && !c.probe && (c.state == queued || c.state == sent) {
			n++
		}
	}
	return n
}
