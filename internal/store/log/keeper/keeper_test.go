package keeper_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/keeper"
	"github.com/tidemark/tidemark/placement"
)

// rig is a keeper, and another member that writes to its log.
type rig struct {
	t       *testing.T
	ctx     context.Context
	log     *changelog.Log
	history *history.History
	keeper  *keeper.Keeper

	head     logentry.Position
	snapshot *placement.Snapshot
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{t: t, history: history.New(logentry.Position{}, nil), snapshot: placement.Empty(0)}
	r.log = changelog.Open(membertest.Single(t).Client(), membertest.Identity)
	r.keeper = keeper.New(keeper.Config{
		Log: r.log, History: r.history, Dir: t.TempDir(), KeepVersions: 10, KeepBytes: 1 << 20, Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		Applied: func(*placement.Snapshot, []keeper.Version) {}, Loaded: func(*placement.Snapshot) {},
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	running.Go(func() { r.keeper.Run(ctx) })
	running.Go(func() { r.keeper.Tend(ctx) })
	r.ctx, r.head = ctx, logentry.Genesis(membertest.Identity, 0)
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func withSegment(id uint64) *placement.Delta {
	return &placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{{ID: id, Name: fmt.Sprint(id), End: 1}}}}}
}

func (r *rig) write(n int) {
	for range n {
		d := withSegment(r.head.Version + 1)
		next, err := r.snapshot.Seal(d)
		encoded, encodeErr := d.AppendBinary(nil)
		e := logentry.New(r.head, nil, encoded)
		r.must(errors.Join(err, encodeErr, r.log.Append(r.ctx, r.head, []logentry.Entry{e})))
		r.head, r.snapshot = e.Position(), next
	}
}

func (r *rig) expectInStep() {
	r.t.Helper()
	r.must(r.keeper.Sync(r.ctx))
	if head, snapshot := r.history.Head(); head != r.head || snapshot.Digest() != r.snapshot.Digest() {
		r.t.Fatalf("the keeper is at %v with digest %x, want %v and %x", head, snapshot.Digest(), r.head, r.snapshot.Digest())
	}
}

func (r *rig) awaitTrimmed() {
	for oldest := (logentry.Position{}); oldest.Version < r.head.Version-10; time.Sleep(20 * time.Millisecond) {
		var err error
		oldest, err = r.log.Oldest(r.ctx)
		r.must(err)
	}
}

func TestACopyThatFailsItsDigestIsRebuiltFromTheCheckpoint(t *testing.T) {
	r := newRig(t)
	r.write(30)
	r.awaitTrimmed()
	r.write(2)
	r.expectInStep()

	wrong, err := r.snapshot.Seal(withSegment(999))
	r.must(errors.Join(err, r.history.Reset(r.head, nil, wrong.WithVersion(r.head.Version))))
	r.write(1)
	r.expectInStep()
	if entries, _, err := r.history.Since(r.head.Version - 10); err != nil || len(entries) != 10 {
		t.Fatalf("the log from before the checkpoint was not kept: %d entries, %v", len(entries), err)
	}
}

func TestARestoreReplacesTheHistory(t *testing.T) {
	r := newRig(t)
	r.write(2)
	backup := r.snapshot
	r.write(2)
	r.expectInStep()

	r.head, r.snapshot = logentry.Genesis(membertest.Identity, 1000), backup.WithVersion(1000)
	r.must(r.log.Restore(r.ctx, 1000, 1000, r.snapshot))
	r.write(1)
	r.expectInStep()
	if _, _, err := r.history.Since(4); !errors.Is(err, history.ErrTrimmed) {
		t.Fatalf("a version from before the restore: %v", err)
	}
}
