package scatter

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/plan"
)

// CurrentVersion is the Query.Version that names whichever version the feed has. The Outcome says which that was.
const CurrentVersion uint64 = math.MaxUint64

// pinNamed replaces the current view by that of Query.Version. Otherwise it refuses, or waits, and returns false.
func (r *Run[R]) pinNamed(now time.Time) bool {
	source, leases := r.c.source.(feedSource)
	if !leases {
		r.refusal = NoLease
		return false
	}
	r.named = r.query.Version
	view, err := withHalves(r.query.Table, func(tables ...string) (View, error) {
		r.leased = tables
		view, err := source.feed.Named(r.named, tables...)
		return feedView{view}, err
	})
	switch {
	case err == nil:
		r.view, r.named = view, view.Snapshot().Version()
		return true
	case errors.Is(err, feed.ErrAhead):
		if r.await(now); r.refusal != "" {
			r.message = "that version did not reach this router within the timeout"
		}
	case errors.Is(err, feed.ErrGone) && r.query.Version == CurrentVersion: // This follower is far behind.
		if r.await(now); r.refusal != "" {
			r.message = "this router's version is too old to be leased"
		}
	case errors.Is(err, feed.ErrGone):
		r.refusal, r.message = VersionGone, err.Error()
	case errors.Is(err, feed.ErrPending) && now.Before(r.deadline):
		r.await(now)
	default:
		r.refusal, r.message = NoLease, err.Error()
	}
	return false
}

// prolongEvery is well within the shortest lease that a store can give.
const prolongEvery = 250 * time.Millisecond

// prolong keeps a named version for as long as the query runs. It goes by the clock, since a stream's client may take minutes over one result.
func (r *Run[R]) prolong(now time.Time) {
	if r.named != 0 {
		_ = r.c.source.(feedSource).feed.Prolong(r.named, r.leased...) // The servers may have its copies all the same.
		r.wakeBy(now.Add(prolongEvery))
	}
}

// leaseEnded returns the store's reason, if that is why a named version's segments are missing.
func (r *Run[R]) leaseEnded(o *Outcome) error {
	if r.named == 0 || o.Missing.Count == 0 {
		return nil
	}
	return r.c.source.(feedSource).feed.Prolong(r.named, r.leased...)
}

// withHalves returns an earlier version of every table that a query reads.
func withHalves(table string, at func(tables ...string) (View, error)) (View, error) {
	view, err := at(table)
	if err != nil {
		return nil, err
	}
	// Only that version can say which tables the name covered then.
	if history, live, hybrid := plan.HalvesOf(view.Snapshot().Table(table).Settings()); hybrid {
		return at(table, history, live)
	}
	return view, nil
}

// readsGrowing reports whether the query matches a growing segment, whether or not any server is asked for it.
// Servers read those as they are, so no version fixes their rows.
func (r *Run[R]) readsGrowing() bool {
	return slices.ContainsFunc(r.parts, func(p part) bool {
		if !p.table.HasGrowing() {
			return false
		}
		assigned := r.kept.Unpack(r.kept.Add(p.Plan))
		return slices.ContainsFunc(assigned, p.table.IsGrowing) || slices.ContainsFunc(p.unplaced, func(m plan.Missing) bool { return p.table.IsGrowing(m.ID) })
	})
}
