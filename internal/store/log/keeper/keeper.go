// Package keeper holds a member's history in step with the log in etcd. It
// loads it, applies and checks each version, repairs a copy that fails its
// digest, and keeps both logs bounded.
package keeper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/checkpointfile"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// Config says what a [Keeper] keeps, and who must hear of it.
type Config struct {
	Log     *changelog.Log
	History *history.History
	Dir     string // For scratch files.
	// File is this member's own checkpoint, and Peers reaches the others'. Without
	// a file, as with an external etcd, checkpoints go to etcd.
	File  checkpointfile.File
	Peers Peers
	// FilesPatience is how long an overgrown log waits for a member's file.
	FilesPatience time.Duration
	// KeepVersions and KeepBytes bound the log; whichever is met first applies.
	KeepVersions uint64
	KeepBytes    int64
	// Applied is given every version in order, before it is published, and the snapshot that the first follows.
	Applied func(before *placement.Snapshot, versions []Version)
	// Loaded is called instead when the history is replaced as a whole.
	Loaded func(*placement.Snapshot)
	// Loading, if set, is told whenever the history stops or starts being fit to serve.
	Loading    func(bool)
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Version is an entry with its decoded delta and the snapshot that it makes.
type Version struct {
	Entry    logentry.Entry
	Delta    *placement.Delta
	Snapshot *placement.Snapshot
}

// Keeper is the only writer of its history.
type Keeper struct {
	cfg     Config
	metrics metrics
	fault   atomic.Pointer[error] // Why the history must not be served, if so.
	started chan struct{}
	start   sync.Once
	reads   readRounds
	growth  growth

	mu        sync.Mutex // Held while the history moves.
	expected  []Version
	unindexed unindexed
	restart   context.CancelCauseFunc // Ends the current run of following.
}

// New returns a keeper that does nothing until [Keeper.Run].
func New(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, metrics: newMetrics(cfg.Registerer, cfg.History), started: make(chan struct{}), restart: func(error) {}, unindexed: unindexed{}}
	k.setFault(errors.New("loading the log"))
	return k
}

// Err says why the history must not be served, or is nil.
func (k *Keeper) Err() error {
	return *k.fault.Load()
}

func (k *Keeper) setFault(err error) {
	k.fault.Store(&err)
	if k.cfg.Loading != nil {
		k.cfg.Loading(err != nil)
	}
}

// Started is closed once the history has first been fit to serve.
func (k *Keeper) Started() <-chan struct{} { return k.started }

// Run follows the log until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var chores sync.WaitGroup
	defer chores.Wait()
	chores.Go(func() { k.trimHistory(ctx) })
	chores.Go(func() { k.scrub(ctx) })
	reload := backoff.Policy{First: 10 * time.Millisecond, Longest: time.Second}
	var peers Peers
	if k.cfg.Peers != nil {
		peers = &impatient{Peers: k.cfg.Peers, logger: k.cfg.Logger}
	}
	for failures := 1; ctx.Err() == nil; failures++ {
		err := k.load(ctx, peers)
		if err == nil {
			failures = 1
			err = k.follow(ctx)
		}
		if ctx.Err() == nil {
			k.setFault(fmt.Errorf("loading the log again: %w", err))
			k.cfg.Logger.Warn("loading the log again", "cause", err)
		}
		backoff.Sleep(ctx, reload.Pause(failures))
	}
}

func (k *Keeper) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	k.mu.Lock()
	k.restart = cancel
	k.setFault(nil)
	k.mu.Unlock()
	k.start.Do(func() { close(k.started) })
	go k.keepNamesIndexed(ctx)
	if k.cfg.File != "" {
		// The next load may replace the file, so nothing may still be writing it.
		var filing sync.WaitGroup
		defer filing.Wait()
		filing.Go(func() { k.keepFile(ctx) })
	}
	head, _ := k.cfg.History.Head()
	cancel(k.cfg.Log.Follow(ctx, head, k.Apply))
	return context.Cause(ctx)
}

// scrub finds damage in leaves that no change touches, which would otherwise be
// exported and backed up. It takes about a second for ten million segments.
func (k *Keeper) scrub(ctx context.Context) {
	for backoff.Sleep(ctx, 5*time.Minute) {
		if _, snapshot := k.cfg.History.Head(); snapshot != nil {
			if err := snapshot.Verify(); err != nil {
				k.Repair(err)
			}
		}
	}
}

// Repair stops the snapshot being served, and rebuilds it from the checkpoint.
func (k *Keeper) Repair(cause error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.repair(cause)
}

func (k *Keeper) repair(cause error) {
	k.metrics.repairs.Inc()
	k.setFault(fmt.Errorf("repairing its copy: %w", cause))
	k.restart(cause)
}

// Expect hands over versions that the sequencer is about to append, so that
// they need not be worked out again when they come back from the log.
func (k *Keeper) Expect(group []Version) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.expected = group
}

// Apply publishes committed entries, skipping those that the history has.
func (k *Keeper) Apply(entries []logentry.Entry) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := k.Err(); err != nil {
		return err
	}
	head, snapshot := k.cfg.History.Head()
	for len(entries) > 0 && entries[0].Version <= head.Version {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return nil
	}
	began := time.Now()
	before := snapshot
	published, versions := make([]logentry.Entry, len(entries)), make([]Version, len(entries))
	for i, e := range entries {
		v, err := k.next(head, snapshot, e)
		if err != nil {
			err = fmt.Errorf("version %d: %w", e.Version, err)
			k.repair(err)
			return err
		}
		published[i] = history.WithSwitches(e, snapshot, v.Delta, v.Snapshot)
		versions[i] = v
		k.growth.add(v)
		k.unindexed.note(v, began)
		head, snapshot = e.Position(), v.Snapshot
	}
	k.cfg.Applied(before, versions)
	k.metrics.apply.Observe(time.Since(began).Seconds())
	return k.cfg.History.Publish(published, snapshot)
}

func (k *Keeper) next(head logentry.Position, snapshot *placement.Snapshot, e logentry.Entry) (v Version, err error) {
	if !e.Follows(head) {
		return v, history.ErrDiverged
	}
	if len(k.expected) > 0 && k.expected[0].Entry.Hash == e.Hash {
		v, k.expected = k.expected[0], k.expected[1:]
		return v, nil
	}
	v.Entry = e
	if v.Delta, err = placement.DecodeDelta(e.Delta); err != nil {
		return v, err
	}
	v.Snapshot, err = snapshot.Apply(v.Delta)
	return v, err
}
