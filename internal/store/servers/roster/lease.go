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

// Replaced has the dates at which a version stopped being the head. For the head they are now.
//
// A wrong date can only refuse a lease, or grant one on copies that are gone. Queries then name those as missing.
type Replaced struct {
	At time.Time
	// Tables has a later date for some: that of the first change to each since the version.
	Tables map[string]time.Time
	// Absent tables are in no version from that one on. They get no lease, or any reader could fill the record with names.
	Absent []string
}

// IsRecent reports whether the grace period still keeps what was unlisted at a date. Its last third is for a lease to commit in.
func (r *Roster) IsRecent(unlisted time.Time) bool { return time.Since(unlisted) <= r.cfg.Grace*2/3 }

// Lease keeps the copies of a committed version, and returns every lease.
func (r *Roster) Lease(ctx context.Context, request client.LeaseRequest, replaced Replaced) (client.Leases, error) {
	r.mu.Lock()
	l := r.lead
	r.mu.Unlock()
	if l == nil {
		return client.Leases{}, refusal.New(refusal.Unavailable, "this member is not sequencing changes")
	}
	var leases ledger.Leases
	_, err := l.commit(ctx, Writer, func(head *placement.Snapshot) (*placement.Delta, error) {
		leases = slices.DeleteFunc(ledger.LeasesOf(head), r.olderThan(l, r.cfg.Lease))
		scopes, err := r.toGrant(r.timed(l, leases), request, replaced)
		if len(scopes) == 0 {
			return nil, err
		}
		for _, scope := range scopes {
			leases = leases.With(ledger.Lease{LeaseScope: scope, Granted: head.Version() + 1})
		}
		return &placement.Delta{Facts: []placement.Fact{leases.Fact()}}, nil
	})
	if err != nil {
		return client.Leases{}, err
	}
	return r.timed(l, leases), nil
}

// toGrant returns the new leases that a request needs. A recent version gets one on every table, since its reader does not
// know what it will read next. An older one gets them only on the tables that it asks for.
func (r *Roster) toGrant(held client.Leases, request client.LeaseRequest, replaced Replaced) (scopes []client.LeaseScope, _ error) {
	lease, served := held.Serving(request)
	most := mostTerms * r.cfg.Lease
	switch tooOld := time.Since(replaced.At) > most; {
	case served && (lease.RenewMS > 0 || tooOld):
		return nil, nil
	case tooOld:
		return nil, refusal.New(refusal.VersionGone, "version %d is gone: none is kept for over %v after it was replaced", request.Version, most)
	case r.IsRecent(replaced.At):
		return []client.LeaseScope{{Version: request.Version, All: true}}, nil
	case !served && len(request.Tables) == 0:
		return nil, r.unleased(request.Version, client.NoTable, held)
	}
	for _, table := range request.Tables {
		switch lease, served := held.Serving(client.LeaseRequest{Version: request.Version, Tables: []string{table}}); {
		case !served && !r.IsRecent(replaced.Tables[table]):
			return nil, r.unleased(request.Version, table, held)
		case lease.RenewMS == 0 && !slices.Contains(replaced.Absent, table):
			scopes = append(scopes, client.LeaseScope{Version: request.Version, Table: table})
		}
	}
	return scopes, nil
}

func (r *Roster) unleased(version placement.Version, table string, held client.Leases) error {
	if slices.ContainsFunc(held.Leases, func(l client.Lease) bool { return l.Version <= version && version < l.Floors[table] }) {
		return refusal.New(refusal.VersionGone, "version %d is gone: its old copies took more of a server's disk than --version-lease-bytes", version)
	}
	return refusal.New(refusal.VersionGone, "version %d is gone: what the query reads has no lease, and was replaced over %v ago", version, r.cfg.Grace*2/3)
}

// timed says how long each lease has left.
func (r *Roster) timed(l *lead, leases ledger.Leases) client.Leases {
	r.mu.Lock()
	defer r.mu.Unlock()
	all, now := make([]client.Lease, len(leases)), time.Now()
	for i, lease := range leases {
		age := l.ageOf(lease, now)
		all[i] = client.Lease{LeaseScope: lease.LeaseScope, LastsMS: (r.cfg.Lease - age).Milliseconds(), RenewMS: max(0, r.cfg.Lease/renewalShare-age).Milliseconds()}
	}
	return client.Leases{Leases: all}
}

// ageOf times a lease from when this term first asks. That is after any earlier term did, so no election shortens it.
func (l *lead) ageOf(lease ledger.Lease, now time.Time) time.Duration {
	if _, met := l.leasedAt[lease.Granted]; !met {
		l.leasedAt[lease.Granted] = now
	}
	return now.Sub(l.leasedAt[lease.Granted])
}

func (r *Roster) olderThan(l *lead, age time.Duration) func(ledger.Lease) bool {
	return func(lease ledger.Lease) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return l.ageOf(lease, time.Now()) >= age
	}
}

// leaseLoop ends leases in the log. Until then they keep their copies.
func (r *Roster) leaseLoop(ctx context.Context, l *lead) {
	over := r.olderThan(l, r.cfg.Lease+reviseEvery) // In steady use a grant comes just then, and saves this a version.
	for backoff.Sleep(ctx, reviseEvery) {
		leases := r.currentLeases(l)
		if all := len(leases); len(slices.DeleteFunc(leases, over)) == all {
			continue
		}
		err := l.amendLeases(ctx, func(leases ledger.Leases) ledger.Leases { return slices.DeleteFunc(leases, over) })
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
	maps.DeleteFunc(l.leasedAt, func(granted placement.Version, _ time.Time) bool {
		return granted <= r.snapshot.Version() && !slices.ContainsFunc(leases, func(lease ledger.Lease) bool { return lease.Granted == granted })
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
		leased := leases.Serve(ses.spared[replica.ID], replica.Table)
		if !leased {
			delete(ses.spared, replica.ID)
		}
		return leased
	})
}
