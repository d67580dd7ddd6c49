package feed

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/placement"
)

const (
	// leasePatience outlasts an election or two.
	leasePatience = 10 * time.Second
	// errorLasts is how long a reply stands, so that the queries which wait see it, and the store is not pressed.
	errorLasts = 500 * time.Millisecond
	// recheckAfter is how soon a follower in use asks again, since the store may end a lease early.
	recheckAfter = time.Second
	// recheckWait is the most that the first query after a lull waits for that.
	recheckWait = 100 * time.Millisecond
)

// leases is what a follower knows of the store's. It asks for one at a time, since each reply has them all.
type leases struct {
	held client.Leases
	// The times of held run from between these two.
	asked, heard bootclock.Instant

	asking bool
	// waitUntil is set by the first request after a lull, until one succeeds. So an outage delays queries only once.
	waitUntil bootclock.Instant
	replies   []reply // Those that still stand.
}

// reply is how a request ended.
type reply struct {
	client.LeaseRequest
	err error
	at  bootclock.Instant
}

// settles reports whether a request would end in the same way.
func (r *reply) settles(request client.LeaseRequest) bool {
	switch {
	case r.err == nil:
		return request.Version == r.Version && slices.Equal(request.Tables, r.Tables)
	case errors.Is(r.err, ErrGone):
		return request.Version <= r.Version && slices.Equal(request.Tables, r.Tables)
	}
	return true
}

// checkLease says why some tables of a version have no lease, if so, and asks for one that is due. The caller holds n.mu.
func (n *named) checkLease(now bootclock.Instant, version placement.Version, tables []string) error {
	ls, request := n.leases, client.LeaseRequest{Version: version, Tables: tables}
	ls.replies = slices.DeleteFunc(ls.replies, func(r reply) bool { return now.Sub(r.at) >= errorLasts })
	var last *reply
	for i := range ls.replies {
		if ls.replies[i].settles(request) {
			last = &ls.replies[i]
		}
	}
	lease, served := ls.held.Serving(request)
	served = served && now.Sub(ls.asked) < time.Duration(lease.LastsMS)*time.Millisecond
	due := !served || now.Sub(ls.heard) > min(recheckAfter, time.Duration(lease.RenewMS)*time.Millisecond)
	if due && !ls.asking && last == nil {
		if now.Sub(ls.heard) > 2*recheckAfter && ls.waitUntil == 0 {
			ls.waitUntil = now.Add(recheckWait)
		}
		ls.asking = true
		asked := client.LeaseRequest{Version: version, Tables: slices.Clone(tables)}
		n.begin(func(ctx context.Context) { n.askLease(ctx, ls, asked) })
	}
	switch {
	case last != nil && last.err != nil && (!served || errors.Is(last.err, ErrGone)):
		return last.err
	case !served:
		return ErrPending
	}
	return nil
}

// rechecking reports whether held is old, and a reply is worth a short wait.
func (ls *leases) rechecking(now bootclock.Instant) bool { return ls.asking && now < ls.waitUntil }

func (n *named) askLease(ctx context.Context, ls *leases, request client.LeaseRequest) {
	ctx, cancel := context.WithTimeout(ctx, leasePatience)
	defer cancel()
	asked := bootclock.Now()
	held, err := n.store.Lease(ctx, request)
	now := bootclock.Now()

	n.mu.Lock()
	defer n.mu.Unlock()
	ls.asking = false
	err = fromStore(err)
	ls.replies = append(ls.replies, reply{request, err, now})
	if err == nil {
		ls.held, ls.asked, ls.heard, ls.waitUntil = held, asked, now, 0
	} else if _, served := ls.held.Serving(request); served && errors.Is(err, ErrGone) { // So some have ended early.
		ls.held = client.Leases{}
	}
}

// fromStore makes any error an [ErrGone] or an [ErrNoLease].
func fromStore(err error) error {
	reply, answered := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		return nil
	case answered && reply.StatusCode == http.StatusGone:
		return fmt.Errorf("%w: %s", ErrGone, reply.Message)
	case answered && reply.StatusCode == http.StatusNotFound:
		return fmt.Errorf("%w: a member is of an earlier release, so naming a version must wait for `tidemark upgrade finish`", ErrNoLease)
	}
	return fmt.Errorf("%w: %s", ErrNoLease, err.Error())
}
