package feed

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/follower"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// recentFor is how long a version is kept once another has replaced it. That is below
// the store's default grace period, after which the replicas that it lists may be unloaded.
const recentFor = 20 * time.Second

// stepBytes is what a step takes in its slice, with the slice's spare room.
const stepBytes = 48

// recent can give a view of every version of the last 20 s, in two ways.
//
//	versions   … 101 102 103 104 105 106 107 108 109
//	steps         ◀───◀───◀───◀───◀───◀───◀───◀───┤   all: rebuilt on demand
//	views                         105     107     109   the last few published: free
//
// A router applies changes in batches, so it publishes only some versions, and not
// the same ones as the next router. A view also keeps about 30 times the memory that
// a step does. See journal/retries-on-any-router.md.
type recent struct {
	viewBudget uint64
	stepBudget int
	maxAge     time.Duration

	applied []*placement.Undo // since the last view; for the feed's loop alone

	mu        sync.Mutex
	views     []*View // oldest first; the last is current
	steps     []step  // oldest first; they lead back from the current view
	stepsSize int
	kept      []*View // by Keep, once for each call
}

// step leads back to one version.
type step struct {
	undo *placement.Undo
	// provenAt is that of the last view at or below the version, which holds for it too.
	provenAt   bootclock.Instant
	replacedAt bootclock.Instant
}

func (r *recent) setBudget(bytes int) {
	r.viewBudget = uint64(bytes / 4)
	r.stepBudget = bytes - bytes/4
	r.maxAge = recentFor
}

// At returns a view of the given version, so that a retry can be planned on the
// version of its first attempt, whichever follower planned that. The view has that
// version's age, and is stale while the current one has no lease. With tables, it may hold only those, which costs far less.
//
// It has every version since this follower caught up, for 20 s after the next one
// came, within Config.RecentBytes. Any other gets [ErrGone]. One that is still to
// come is also [ErrAhead]: call [Feed.WaitVersion] first.
func (f *Feed) At(version placement.Version, tables ...string) (*View, error) {
	return f.AtWithin(math.MaxInt, version, tables...)
}

// Keep lets [Feed.At] give a view's version, however old it grows, until release is called.
// Servers may by then have unloaded its replicas, and queries then find segments missing.
func (f *Feed) Keep(view *View) (release func()) {
	r := &f.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept = append(r.kept, view)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if i := slices.Index(r.kept, view); i >= 0 {
			r.kept = slices.Delete(r.kept, i, i+1)
		}
	}
}

// AtWithin is [Feed.At] for a caller that must not be held up. It returns [ErrCostly]
// if it would take more than about so many microseconds to rebuild the version.
func (f *Feed) AtWithin(work int, version placement.Version, tables ...string) (*View, error) {
	view, err := f.rebuild(work, version, tables)
	if err != nil {
		return nil, fmt.Errorf("version %d: %w", version, err)
	}
	if f.View().unleased {
		return cmp.Or(view.marked, view), nil // A view that was kept may be marked already.
	}
	return view, nil
}

// The work of a rebuild, in the units of AtWithin.
const (
	stepsPerWork = 8 // looked at, whatever their table
	workPerRow   = 4
)

func (f *Feed) rebuild(work int, version placement.Version, tables []string) (*View, error) {
	from, undos, provenAt, err := f.recent.find(work, version)
	if err != nil || len(undos) == 0 {
		return from, err
	}
	work -= len(undos) / stepsPerWork
	for _, undo := range undos {
		work -= workPerRow * undo.Rows(tables)
		if work < 0 {
			return nil, ErrCostly
		}
	}
	snapshot, err := from.Snapshot.Rewind(undos, tables)
	if err != nil {
		f.cfg.Logger.Error("feed: cannot rebuild a recent version", "error", err)
		return nil, fmt.Errorf("%w: %w", ErrGone, err)
	}
	state := follower.View{Position: logentry.Position{Version: version}, Snapshot: snapshot, ProvenAt: provenAt}
	view := f.newView(state, *from.status.Load())
	close(view.replaced)
	return view, nil
}

// find returns the first view at or above a version, and the undos that lead back from it.
func (r *recent) find(work int, version placement.Version) (from *View, undos []*placement.Undo, provenAt bootclock.Instant, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i, exact := slices.BinarySearchFunc(r.views, version, func(v *View, version placement.Version) int {
		return cmp.Compare(v.state.Position.Version, version)
	})
	switch {
	case exact:
		return r.views[i], nil, 0, nil
	case len(r.views) == 0:
		return nil, nil, 0, ErrGone
	case i == len(r.views):
		return nil, nil, 0, ErrAhead
	case len(r.steps) == 0 || version < r.steps[0].undo.Version():
		if i := slices.IndexFunc(r.kept, func(v *View) bool { return v.state.Position.Version == version }); i >= 0 {
			return r.kept[i], nil, 0, nil
		}
		return nil, nil, 0, ErrGone
	}
	from = r.views[i]
	oldest := r.steps[0].undo.Version()
	steps := r.steps[version-oldest : from.state.Position.Version-oldest]
	if len(steps)/stepsPerWork > work {
		return nil, nil, 0, ErrCostly
	}
	undos = make([]*placement.Undo, len(steps))
	for i := range steps {
		undos[i] = steps[i].undo
	}
	return from, undos, steps[0].provenAt, nil
}

// noteDelta is told of each delta that leads from the current view to the next.
func (r *recent) noteDelta(before *placement.Snapshot, d *placement.Delta, after *placement.Snapshot) {
	r.applied = append(r.applied, before.UndoOf(d, after))
}

func (r *recent) add(now bootclock.Instant, v *View) {
	applied := r.applied
	r.applied = nil

	r.mu.Lock()
	defer r.mu.Unlock()
	if v.Snapshot == nil || v.state.Overdue {
		// The next copy will share nothing with these, or they are in doubt.
		r.views, r.kept, r.steps, r.stepsSize = nil, nil, nil, 0
		return
	}
	if len(r.views) > 0 {
		last := r.views[len(r.views)-1]
		r.addSteps(now, last, applied, v)
		if last.state.Position == v.state.Position { // v is only a newer proof
			r.views = r.views[:len(r.views)-1]
		}
	}
	r.views = append(r.views, v)
	r.trim(now, v)
}

func (r *recent) addSteps(now bootclock.Instant, last *View, applied []*placement.Undo, next *View) {
	if last.state.Position.Version+uint64(len(applied)) != next.state.Position.Version {
		r.steps, r.stepsSize = nil, 0 // Nothing leads back across the gap.
		return
	}
	for _, undo := range applied {
		r.steps = append(r.steps, step{undo, last.state.ProvenAt, now})
		r.stepsSize += stepBytes + undo.Size()
	}
}

func (r *recent) trim(now bootclock.Instant, current *View) {
	for len(r.steps) > 0 && (r.stepsSize > r.stepBudget || now.Sub(r.steps[0].replacedAt) > r.maxAge) {
		r.stepsSize -= stepBytes + r.steps[0].undo.Size()
		r.steps[0] = step{}
		r.steps = r.steps[1:]
	}
	// Snapshots share structure, so the cost of all the views is what has changed since the oldest.
	for len(r.views) > 1 {
		oldest := &r.views[0].state
		if current.state.Churn-oldest.Churn <= r.viewBudget && current.state.ProvenAt.Sub(oldest.ProvenAt) < r.maxAge {
			break
		}
		r.views[0] = nil
		r.views = r.views[1:]
	}
}
