package roster

import "slices"

// Interrupted reports whether a server that [Ticket.Wait] had finished with has since lost its session, but is still expected.
// What it has confirmed counts again once it is back, and a new ticket would wait for that.
func (t *Ticket) Interrupted() bool {
	t.roster.mu.Lock()
	defer t.roster.mu.Unlock()
	return slices.ContainsFunc(t.waiters, func(w *waiter) bool { return w.settled && w.server.expected() && w.server.session != w.settledIn })
}
