package keeper

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

const (
	trimEvery        = time.Second
	longestTendPause = 30 * time.Second
	// A checkpoint is due after this much log, however few versions it holds.
	checkpointBytes = 16 << 20
	// A checkpoint waits for bulkQuiet without a [Version.isBulk], for at most
	// maxBulkDelay, as it would be out of date at once.
	bulkBytes    = 256 << 10
	bulkQuiet    = 2 * time.Second
	maxBulkDelay = time.Minute
)

// growth is how far the log has outgrown the checkpoint last read or written here.
type growth struct {
	version    atomic.Uint64 // That checkpoint's.
	previous   atomic.Uint64 // That of the one before.
	checkpoint atomic.Int64  // Its size.
	since      atomic.Int64  // Bytes of log applied since.
	bulk       atomic.Pointer[time.Time]
}

// isBulk reports whether v only fills a job's stage, or is a large change of any writer's.
func (v Version) isBulk() bool {
	shows := func(t placement.TableDelta) bool { return !placement.IsStaged(t.Name) }
	return v.Entry.Size() >= bulkBytes || len(v.Delta.Tables) > 0 && !slices.ContainsFunc(v.Delta.Tables, shows)
}

func (g *growth) add(v Version) {
	g.since.Add(int64(v.Entry.Size()))
	if v.isBulk() {
		g.bulk.Store(new(time.Now()))
	}
}

func (g *growth) reset(version uint64, checkpoint, since int64) {
	g.previous.Store(0)
	g.version.Store(version)
	g.checkpoint.Store(checkpoint)
	g.since.Store(since)
}

// saved notes a new checkpoint, which covers so many bytes of the growth.
func (g *growth) saved(version uint64, checkpoint, covered int64) {
	g.previous.Store(g.version.Swap(version))
	g.checkpoint.Store(checkpoint)
	g.since.Add(-covered)
}

// due reports whether the log is worth a checkpoint, and has grown by at least
// so many bytes.
func (g *growth) due(cfg Config, least float64) bool {
	head, grown := cfg.History.Extent().Head, g.since.Load()
	versions := head - min(g.version.Load(), head)
	return versions > 0 && (versions >= cfg.KeepVersions/2 || grown >= checkpointBytes) && float64(grown) >= least
}

func (g *growth) importing() bool {
	bulk := g.bulk.Load()
	return bulk != nil && time.Since(*bulk) < bulkQuiet
}

// trimHistory spares what arrived within the last tick, so that a burst does
// not push a follower that is keeping up off the end of a short log.
func (k *Keeper) trimHistory(ctx context.Context) {
	h := k.cfg.History
	for {
		release := h.Hold(h.Extent().Head)
		if !backoff.Sleep(ctx, trimEvery) {
			release()
			return
		}
		_, head := h.Head()
		h.Trim(k.versionsKept(head), k.cfg.KeepBytes)
		release()
	}
}

// versionsKept reaches back to every leased version, which a router may have to rebuild. The limit on bytes still holds.
func (k *Keeper) versionsKept(head *placement.Snapshot) uint64 {
	if head != nil {
		if leases := ledger.LeasesOf(head); len(leases) > 0 {
			return max(k.cfg.KeepVersions, head.Version()-leases.Oldest())
		}
	}
	return k.cfg.KeepVersions
}

// repeat runs a chore every second until ctx ends, and less often while it fails.
func (k *Keeper) repeat(ctx context.Context, failed string, chore func(context.Context) error) {
	retry := backoff.Policy{First: 2 * trimEvery, Longest: longestTendPause}
	for pause, failures := trimEvery, 0; backoff.Sleep(ctx, pause); {
		if k.Err() != nil {
			continue
		}
		if err := chore(ctx); err == nil {
			pause, failures = trimEvery, 0
		} else if ctx.Err() == nil {
			k.metrics.tendFailures.Inc()
			k.cfg.Logger.Warn(failed, "cause", err)
			// Each try may encode the whole placement, and leave its pieces in etcd.
			failures++
			pause = retry.Pause(failures)
		}
	}
}

// Tend keeps the log's checkpoint recent and trims the log in etcd, until ctx
// ends. One member at a time should run it, though more do no harm.
func (k *Keeper) Tend(ctx context.Context) {
	t := tender{Keeper: k, saved: time.Now()}
	k.repeat(ctx, "could not checkpoint or trim the log", t.tend)
}

type tender struct {
	*Keeper
	saved     time.Time // When a checkpoint was last written to etcd, or not due.
	filed     uint64    // The log's checkpoint is known to have reached this version.
	trimmed   time.Time
	trimmedTo uint64
	seen      uint64 // The head at the last trim.
}

func (t *tender) tend(ctx context.Context) error {
	extent := t.cfg.History.Extent()
	tendCheckpoint := t.tendFiles
	if t.cfg.File == "" {
		tendCheckpoint = t.tendEtcd
	}
	if err := tendCheckpoint(ctx); err != nil {
		return err
	}
	// Trimming also deletes abandoned blobs, so it is needed while the log grows, too.
	rest := 10 * time.Second
	if extent.Head == t.seen {
		rest = time.Minute
	}
	if t.trimmedTo == extent.Oldest && time.Since(t.trimmed) < rest {
		return nil
	}
	if err := t.cfg.Log.Trim(ctx, extent.Oldest); err != nil {
		return err
	}
	oldest, err := t.cfg.Log.Oldest(ctx)
	if err != nil {
		return err
	}
	t.metrics.trimmed.Set(float64(oldest.Version))
	t.trimmed = time.Now()
	t.trimmedTo = extent.Oldest
	t.seen = extent.Head
	return nil
}

// tendEtcd writes a checkpoint to etcd if one is due. They are spaced by their
// size, so that they never write more than twice what the log does, and a start
// replays about half a checkpoint's worth.
func (t *tender) tendEtcd(ctx context.Context) error {
	least := float64(t.growth.checkpoint.Load() / 2)
	if t.growth.due(t.cfg, least) {
		// Another leader may have written one since this member last did.
		at, err := t.cfg.Log.Checkpoint(ctx)
		if err != nil && !errors.Is(err, changelog.ErrNoCheckpoint) {
			return err
		}
		t.growth.version.Store(at.Version)
	}
	if !t.growth.due(t.cfg, least) {
		t.saved = time.Now()
		return nil
	}
	if t.growth.importing() && time.Since(t.saved) < maxBulkDelay {
		return nil
	}
	grown := t.growth.since.Load()
	head, size, err := t.checkpoint(ctx, t.cfg.Log.SaveCheckpoint)
	if err != nil {
		return err
	}
	t.growth.saved(head.Version, size, grown)
	t.saved = time.Now()
	t.trimmed = time.Time{}
	return nil
}

// checkpoint encodes the head and has save store it. It goes by way of a scratch
// file: saving gently can take minutes, and a snapshot held that long under
// changes comes to share little with the head.
func (k *Keeper) checkpoint(ctx context.Context, save func(context.Context, logentry.Position, io.WriterTo) error) (head logentry.Position, size int64, err error) {
	began := time.Now()
	head, snapshot := k.cfg.History.Head()
	// A checkpoint outlives the log behind it, so a bad copy must never become one.
	if err := snapshot.Verify(); err != nil {
		k.Repair(err)
		return head, 0, err
	}
	var content io.WriterTo
	file, err := durable.Scratch(k.cfg.Dir)
	if err == nil {
		defer file.Close()
		content, size, err = stage(file, snapshot)
	}
	if err != nil { // That costs memory for a while. An untrimmed log would fill etcd.
		k.cfg.Logger.Warn("cannot write a scratch file, so the checkpoint is saved from memory", "cause", err)
		k.metrics.tendFailures.Inc() // Nothing else alerts on that disk.
		content = snapshot
		if size, err = snapshot.WriteTo(io.Discard); err != nil {
			return head, 0, err
		}
	}
	if err := save(ctx, head, content); err != nil {
		return head, 0, err
	}
	k.metrics.checkpoints.Inc()
	k.cfg.Logger.Info("wrote a checkpoint", "version", head.Version, "bytes", size, "took", time.Since(began))
	return head, size, nil
}

// stage encodes a snapshot into an empty file, and returns a reader of that.
func stage(file io.ReadWriteSeeker, snapshot *placement.Snapshot) (_ readBack, size int64, err error) {
	written := xxh3.New()
	if size, err = snapshot.WriteTo(io.MultiWriter(file, written)); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	return readBack{file, written.Sum64()}, size, err
}

// readBack fails at its end unless it has read what was written, so that a
// damaged scratch file never replaces the one checkpoint.
type readBack struct {
	from io.Reader
	sum  uint64
}

func (r readBack) WriteTo(w io.Writer) (int64, error) {
	read := xxh3.New()
	n, err := io.Copy(io.MultiWriter(w, read), r.from)
	if err == nil && read.Sum64() != r.sum {
		err = errors.New("the checkpoint's scratch file is not what was written to it")
	}
	return n, err
}
