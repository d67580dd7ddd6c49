package feed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/placement"
)

// A query that is served on a lease which is due for renewal does not wait for that, and may be the last on
// its version. So the follower owes the renewal until the store has granted or refused it.

// renewal is one that is owed, for a table of a version or for all.
type renewal struct {
	version placement.Version
	all     bool
	table   string
}

func (r renewal) request() client.LeaseRequest {
	if r.all {
		return client.LeaseRequest{Version: r.version}
	}
	return client.LeaseRequest{Version: r.version, Tables: []string{r.table}}
}

// needless reports whether leases that were asked for so long ago serve it, and are not yet due for renewal.
func (r renewal) needless(held client.Leases, age time.Duration) bool {
	lease, served := held.Serving(r.request())
	return served && age < time.Duration(lease.RenewMS)*time.Millisecond
}

// noteRead records that a query reads some tables of a version, or all. Those that
// it lacks are left out, so names that clients make up take no memory. The caller holds n.mu.
func (n *named) noteRead(now bootclock.Instant, version placement.Version, tables []string, lacks func(table string) bool) {
	if len(tables) == 0 {
		n.owe(now, renewal{version: version, all: true})
	}
	for _, table := range tables {
		if table == client.NoTable || !lacks(table) {
			n.owe(now, renewal{version: version, table: table})
		}
	}
}

func (n *named) owe(now bootclock.Instant, r renewal) {
	if r.needless(n.leases.held, now.Sub(n.leases.asked)) {
		return
	}
	if n.owed == nil {
		n.owed = map[renewal]bool{}
		n.begin(n.renewAll)
	}
	n.owed[r] = true
}

// renewAll runs until none is owed.
func (n *named) renewAll(ctx context.Context) {
	for round := n.nextRound(); len(round) > 0; round = n.nextRound() {
		for _, r := range round {
			if !n.renew(ctx, r) && !backoff.Sleep(ctx, errorLasts) {
				return
			}
		}
		if !backoff.Sleep(ctx, errorLasts) { // Or each query on a version that is too old to renew would make a request.
			return
		}
	}
}

// nextRound lists what is owed. The oldest version is first, since its lease may serve the rest.
func (n *named) nextRound() []renewal {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.owed) == 0 {
		n.owed = nil
	}
	return slices.SortedFunc(maps.Keys(n.owed), func(a, b renewal) int { return cmp.Compare(a.version, b.version) })
}

// renew asks for one, if it is still owed, and reports whether that has settled it.
func (n *named) renew(ctx context.Context, r renewal) bool {
	n.mu.Lock()
	owed := n.owed[r]
	delete(n.owed, r) // Now, since a query that comes during the request may be owed another.
	n.mu.Unlock()
	if !owed {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, leasePatience)
	defer cancel()
	asked := bootclock.Now()
	held, err := n.store.Lease(ctx, r.request())

	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil && !isRefusal(err) {
		n.owed[r] = true
		return false
	}
	age := bootclock.Now().Sub(asked)
	maps.DeleteFunc(n.owed, func(other renewal, _ bool) bool { return other.needless(held, age) })
	return true
}

// isRefusal reports whether the store has said that it will not lease a version: it is gone, or it never was.
func isRefusal(err error) bool {
	reply, answered := errors.AsType[*client.Error](err)
	return answered && (reply.StatusCode == http.StatusGone || reply.StatusCode == http.StatusBadRequest)
}
