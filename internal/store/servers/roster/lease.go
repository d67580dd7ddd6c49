package roster

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// A version can be leased while the grace period, or another lease, still keeps its copies.
// See journal/named-versions.md.

// DefaultLease is how long a lease lasts.
const DefaultLease = 5 * time.Minute

const (
	// A lease is renewed once 1/renewalShare of it has passed. So the ledger has only a few, however many versions are named.
	renewalShare = 5
	// mostTerms bounds a leased version's age, in lengths of a lease.
	mostTerms = 12
)

// Lease keeps the copies of a committed version, which another replaced at the given date. For the head that is now.
//
// A wrong date can only refuse a lease, or grant one on copies that are gone. Queries then name those as missing.
func (r *Roster) Lease(ctx context.Context, version placement.Version, replaced time.Time) (client.Lease, error) {
	r.mu.Lock()
	l := r.lead
	r.mu.Unlock()
	if l == nil {
		return client.Lease{}, refusal.New(refusal.Unavailable, "this member is not sequencing changes")
	}
	if most := mostTerms * r.cfg.Lease; time.Since(replaced) > most {
		return client.Lease{}, refusal.New(refusal.VersionGone, "version %d is gone: none is kept for over %v after it was replaced", version, most)
	}
	var lease ledger.Lease
	_, err := l.commit(ctx, Writer, func(head *placement.Snapshot) (*placement.Delta, error) {
		leases := ledger.LeasesOf(head)
		var served bool
		lease, served = leases.Serving(version)
		// The last third of the grace period is for the lease to commit in.
		switch window := r.cfg.Grace * 2 / 3; {
		case served && r.ageOf(l, lease) < r.cfg.Lease/renewalShare:
			return nil, nil
		case !served && time.Since(replaced) > window:
			return nil, refusal.New(refusal.VersionGone, "version %d is gone: it has no lease, and was replaced over %v ago", version, window)
		}
		lease = ledger.Lease{Version: version, Granted: head.Version() + 1}
		return &placement.Delta{Facts: []placement.Fact{leases.With(lease).Fact()}}, nil
	})
	if err != nil {
		return client.Lease{}, err
	}
	age := r.ageOf(l, lease)
	return client.Lease{LastsMS: (r.cfg.Lease - age).Milliseconds(), RenewMS: max(0, r.cfg.Lease/renewalShare-age).Milliseconds()}, nil
}

// ageOf times a lease from when this term first asks. That is after any earlier term did, so no election shortens it.
func (r *Roster) ageOf(l *lead, lease ledger.Lease) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, met := l.leasedAt[lease]; !met {
		l.leasedAt[lease] = time.Now()
	}
	return time.Since(l.leasedAt[lease])
}

// leaseLoop ends leases in the log. Until then they keep their copies.
func (r *Roster) leaseLoop(ctx context.Context, l *lead) {
	over := func(lease ledger.Lease) bool { return r.ageOf(l, lease) >= r.cfg.Lease }
	for backoff.Sleep(ctx, reviseEvery) {
		leases := r.currentLeases(l)
		if all := len(leases); len(slices.DeleteFunc(leases, over)) == all {
			continue
		}
		_, err := l.commit(ctx, Writer, func(head *placement.Snapshot) (*placement.Delta, error) {
			return &placement.Delta{Facts: []placement.Fact{slices.DeleteFunc(ledger.LeasesOf(head), over).Fact()}}, nil
		})
		if err != nil {
			r.retry(ctx, "ending a lease", err)
		}
	}
}

// currentLeases also forgets the times of those that have ended.
func (r *Roster) currentLeases(l *lead) ledger.Leases {
	r.mu.Lock()
	defer r.mu.Unlock()
	leases := ledger.LeasesOf(r.snapshot)
	maps.DeleteFunc(l.leasedAt, func(lease ledger.Lease, _ time.Time) bool {
		return lease.Granted <= r.snapshot.Version() && !slices.Contains(leases, lease)
	})
	return leases
}

// noteSpared remembers a copy that needs no more weighing while a lease keeps it. Its server asks again every few
// seconds for as long.
func (ses *session) noteSpared(q *question) {
	if q.leased == 0 || !q.named && !q.weakest.Safe() { // The latter may yet need an entry of its own.
		return
	}
	if ses.spared == nil {
		ses.spared = map[placement.SegmentID]placement.Version{}
	}
	ses.spared[q.ID] = q.leased
}

// withoutSpared takes out of asked, in place, those that a lease is known to keep.
func (ses *session) withoutSpared(leases ledger.Leases, asked []holdings.Segment) []holdings.Segment {
	return slices.DeleteFunc(asked, func(replica holdings.Segment) bool {
		_, leased := leases.Serving(ses.spared[replica.ID])
		if !leased {
			delete(ses.spared, replica.ID)
		}
		return leased
	})
}
