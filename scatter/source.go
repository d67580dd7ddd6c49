package scatter

import (
	"errors"
	"math"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/placement"
)

// Source gives a Coordinator its views. [Feed] makes the one that keeps the
// promises; others are for tests.
type Source interface {
	// Current returns the latest view. Its version never goes back.
	Current() View
	// AtWithin returns a recent version of some tables, as [feed.Feed.AtWithin] does.
	AtWithin(work int, version uint64, tables ...string) (View, error)
}

// View is a snapshot together with the proof of its freshness.
type View interface {
	// Snapshot is nil if nothing may be answered from this view.
	Snapshot() *placement.Snapshot
	// Version is the snapshot's, or the last one served. There is none before the first proof.
	Version() (version uint64, ok bool)
	// Age is the time since the proof, and grows for as long as the view is kept.
	Age() time.Duration
	// Stale reports whether Age is over the limit.
	Stale() bool
	// Held is not zero if queries must wait for a later view. See [feed.View.Held].
	Held() time.Duration
}

// Feed returns the Source that follows a store.
func Feed(f *feed.Feed) Source { return feedSource{f} }

type feedSource struct{ feed *feed.Feed }

func (s feedSource) Current() View { return feedView{s.feed.View()} }

func (s feedSource) AtWithin(work int, version uint64, tables ...string) (View, error) {
	view, err := s.feed.AtWithin(work, version, tables...)
	return feedView{view}, err
}

// loopWork is the work, in about microseconds, that a query with a Limit may spend on
// rebuilding a version that this process never published.
const loopWork = 1000

// pinRetry pins the version of a Retry, with every table that the query reads, or else says why not.
func (r *Run[R]) pinRetry() Reason {
	q, work := &r.query, math.MaxInt
	if r.limit > 0 {
		work = loopWork
	}
	view, err := withHalves(q.Table, func(tables ...string) (View, error) {
		return r.c.source.AtWithin(work, q.Retry.Version, tables...)
	})
	switch {
	case errors.Is(err, feed.ErrCostly):
		return TooLarge
	case err != nil:
		return VersionGone
	}
	r.view = view
	return ""
}

type feedView struct{ *feed.View }

func (v feedView) Snapshot() *placement.Snapshot { return v.View.Snapshot }

// includes reports whether a view with a snapshot has every change up to a version. Only a feed can find itself on another history than the store's.
func includes(v View, version uint64) bool {
	if v, ok := v.(feedView); ok {
		return v.Includes(version)
	}
	return v.Snapshot().Version() >= version
}
