package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

var (
	// ErrPending reports that [Feed.Named] is getting a version, or its lease. Call it again shortly.
	ErrPending = errors.New("the store has yet to supply that version, or a lease on it")
	// ErrNoLease reports that the store is out of reach, or has not finished its upgrade. The version may not be gone.
	ErrNoLease = errors.New("the store cannot lease that version now")

	errCutOff = fmt.Errorf("%w: it is out of reach", ErrNoLease)
)

// named serves the versions that queries name. It does nothing until one does. See journal/named-versions.md.
//
//	Named ─▶ leases ── none, or due ──▶ ask the store
//	           └─▶ shelf ── not there ──▶ rebuild from recent, or else by the store's way back
type named struct {
	store *client.Store
	tasks sync.WaitGroup

	mu  sync.Mutex
	ctx context.Context // nil unless the feed runs
	// Both are replaced when the follower's copy is in doubt, so work under way then goes to waste.
	leases *leases
	shelf  *shelf

	owed map[renewal]bool // nil unless a task is renewing them
}

// Named returns a view of one version, whose replicas the store keeps under a lease. Each call prolongs that.
// With tables, only those are kept, and the view may hold only those. With none, the lease of an old version is not prolonged. Its servers have their present addresses, and are down if they are now.
//
// The view lacks later changes on purpose, so its age and staleness are those of the current view. Its growing
// segments go on taking rows, so do not read them.
//
// [client.CurrentVersion] stands for the latest at each call. A lease serves later versions too, so a caller that waits for one gets no older view for that.
//
// Named never blocks. It returns [ErrPending] while it works, [ErrAhead] if the current view does not include the version,
// [ErrGone] once the store no longer keeps it, and [ErrNoLease] if the store cannot say.
func (f *Feed) Named(version placement.Version, tables ...string) (*View, error) {
	return f.leased(version, tables, tables)
}

// leased takes a lease on some tables, and returns a view of others.
func (f *Feed) leased(version placement.Version, leased, tables []string) (*View, error) {
	n, current, now := &f.named, f.View(), bootclock.Now()
	if latest, known := current.Version(); known && version == client.CurrentVersion {
		version = latest
	}
	if !current.Includes(version) {
		return nil, ErrAhead
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	switch err := n.checkLease(now, version, leased); {
	case errors.Is(err, ErrPending) && current.old(): // Queries would only pile up.
		return nil, errCutOff
	case err != nil:
		return nil, err
	}
	if version == current.Snapshot.Version() {
		n.noteRead(now, version, leased, current.lacks)
		return current, nil
	}
	if n.leases.rechecking(now) && !current.old() {
		return nil, ErrPending
	}
	kept := n.shelf.find(now, version, tables)
	switch {
	case kept == nil:
		f.shelve(version, slices.Clone(tables))
		return nil, ErrPending
	case kept.err != nil:
		return nil, kept.err
	}
	state := current.state
	state.Position, state.Snapshot, state.HoldFrom = logentry.Position{Version: version}, kept.readable(current.Snapshot), 0
	view := &View{Snapshot: state.Snapshot, state: state, feed: f, replaced: current.replaced, status: current.status, unleased: current.unleased}
	n.noteRead(now, version, leased, view.lacks)
	return view, nil
}

func (v *View) lacks(table string) bool { return v.Snapshot.Table(table) == nil }

// Prolong keeps up the lease on what [Feed.Named] has given, for a caller that goes on reading it. It never blocks.
// It returns [ErrGone] once the store has said that the lease has ended. Servers also say which segments they lack.
func (f *Feed) Prolong(version placement.Version, tables ...string) error {
	n, now := &f.named, bootclock.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.checkLease(now, version, tables); errors.Is(err, ErrGone) {
		return err
	}
	n.noteRead(now, version, tables, func(string) bool { return false }) // The caller is reading them.
	return nil
}

// WaitNamed is [Feed.Named] for a caller that can wait. It returns [ErrPending] or [ErrAhead] only once ctx has ended.
func (f *Feed) WaitNamed(ctx context.Context, version placement.Version, tables ...string) (*View, error) {
	return f.waitLeased(ctx, version, tables, tables)
}

// WaitListing is [Feed.WaitNamed] for a caller that has yet to learn which tables it reads. The view has them all,
// but the caller must give [Feed.Named] each one whose replicas it needs.
func (f *Feed) WaitListing(ctx context.Context, version placement.Version) (*View, error) {
	return f.waitLeased(ctx, version, []string{client.NoTable}, nil)
}

func (f *Feed) waitLeased(ctx context.Context, version placement.Version, leased, tables []string) (*View, error) {
	poll := backoff.Policy{First: time.Millisecond, Longest: 20 * time.Millisecond}
	for tries := 1; ; tries++ {
		view, err := f.leased(version, leased, tables)
		if !errors.Is(err, ErrPending) && !errors.Is(err, ErrAhead) || !backoff.Sleep(ctx, poll.Pause(tries)) {
			return view, err
		}
	}
}

// start lets tasks begin, and returns how to end them.
func (n *named) start(ctx context.Context) (stop func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	n.ctx = ctx
	return func() {
		n.mu.Lock()
		n.ctx = nil
		n.mu.Unlock()
		cancel()
		n.tasks.Wait()
	}
}

// begin runs a task beside the queries. The caller holds n.mu.
func (n *named) begin(task func(context.Context)) {
	if ctx := n.ctx; ctx != nil {
		n.tasks.Go(func() { task(ctx) })
	}
}

// noteView is told of each view that is published.
func (n *named) noteView(v *View) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if v.Snapshot == nil || v.state.Overdue {
		// A restore may have ended every lease, and the next copy will share nothing with these.
		n.leases, n.shelf = new(leases), &shelf{budget: n.shelf.budget}
	}
	n.shelf.trim(bootclock.Now(), v.state.Churn)
}
