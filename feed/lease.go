package feed

import (
	"context"
	"errors"
	"fmt"
	"math"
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
	// errorLasts is how long a failure stands, so that the queries which wait see it, and the store is not pressed.
	errorLasts = 500 * time.Millisecond
)

// lease is the store's word that it keeps the replicas of a version, and of every later one.
type lease struct {
	version        placement.Version
	renewAt, endAt bootclock.Instant
}

// leases is what a follower knows of the store's. It asks for one at a time, since each serves many versions.
type leases struct {
	held   []lease // rising in version and in end
	asking bool
	// The last failure holds for the versions up to one.
	failure    error
	failedUpTo placement.Version
	failedAt   bootclock.Instant
}

// serving returns the lease that keeps a version for longest, or the zero one.
func (ls *leases) serving(version placement.Version) lease {
	for _, l := range slices.Backward(ls.held) {
		if l.version <= version {
			return l
		}
	}
	return lease{}
}

func (ls *leases) add(now bootclock.Instant, next lease) {
	if ls.serving(next.version).endAt >= next.endAt {
		return
	}
	ls.held = slices.DeleteFunc(ls.held, func(l lease) bool { return l.endAt <= now || l.version >= next.version && l.endAt <= next.endAt })
	at := slices.IndexFunc(ls.held, func(l lease) bool { return l.version > next.version })
	if at < 0 {
		at = len(ls.held)
	}
	ls.held = slices.Insert(ls.held, at, next)
}

// checkLease says why a version has no lease, if so, and asks for one that is due. The caller holds n.mu.
func (n *named) checkLease(now bootclock.Instant, version placement.Version) error {
	ls := n.leases
	l, failed := ls.serving(version), version <= ls.failedUpTo && ls.failure != nil && now.Sub(ls.failedAt) < errorLasts
	if now >= l.renewAt && !ls.asking && !failed {
		ls.asking = true
		n.begin(func(ctx context.Context) { n.askLease(ctx, ls, version) })
	}
	switch {
	case now < l.endAt:
		return nil
	case failed:
		return ls.failure
	}
	return ErrPending
}

func (n *named) askLease(ctx context.Context, ls *leases, version placement.Version) {
	ctx, cancel := context.WithTimeout(ctx, leasePatience)
	defer cancel()
	asked := bootclock.Now()
	granted, err := n.store.Lease(ctx, version)
	now := bootclock.Now()

	n.mu.Lock()
	defer n.mu.Unlock()
	ls.asking = false
	switch err = fromStore(err); {
	case err == nil:
		ls.add(now, lease{version, now.Add(time.Duration(granted.RenewMS+1) * time.Millisecond), asked.Add(time.Duration(granted.LastsMS) * time.Millisecond)})
	case errors.Is(err, ErrGone):
		ls.failure, ls.failedUpTo, ls.failedAt = err, version, now
	default:
		ls.failure, ls.failedUpTo, ls.failedAt = err, math.MaxUint64, now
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
