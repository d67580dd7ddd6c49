package keeper

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// replayBytes of deltas are decoded and applied together. That is enough for every core, and takes about ten times as much memory.
const replayBytes = 4 << 20

// opening is the start of the log in etcd.
type opening struct {
	base, end logentry.Position
	entries   []logentry.Entry
}

var errEnough = errors.New("enough of the log has been read")

// readOpening stops at the head, or after about so many bytes.
func readOpening(ctx context.Context, log *changelog.Log, bytes int64) (o opening, err error) {
	if o.base, err = log.Oldest(ctx); err != nil {
		return o, err
	}
	o.end, err = log.Read(ctx, o.base, func(entries []logentry.Entry) error {
		for _, e := range entries {
			bytes -= history.Weight(e)
		}
		if o.entries = append(o.entries, entries...); bytes <= 0 {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return o, err
}

// replay takes a checkpoint's snapshot through the log, and keeps as much of that as the history should have.
type replay struct {
	*Keeper
	snapshot *placement.Snapshot
	grown    int64 // Bytes of log since the checkpoint.

	waiting      []logentry.Entry // Those after the snapshot.
	waitingBytes int

	base      logentry.Position
	kept      []logentry.Entry
	keptBytes int64
}

func (r *replay) add(entries []logentry.Entry) error {
	for _, e := range entries {
		r.kept, r.keptBytes = append(r.kept, e), r.keptBytes+history.Weight(e)
		if e.Version <= r.snapshot.Version() {
			continue
		}
		r.grown += int64(e.Size())
		r.waiting, r.waitingBytes = append(r.waiting, e), r.waitingBytes+len(e.Delta)
		if r.waitingBytes >= replayBytes {
			if err := r.flush(); err != nil {
				return err
			}
		}
	}
	if len(r.waiting) == 0 { // Otherwise those may begin a lease that reaches further back.
		r.trim()
	}
	return nil
}

// flush applies the entries that wait.
func (r *replay) flush() (err error) {
	cores := runtime.GOMAXPROCS(0)
	deltas := make([]*placement.Delta, len(r.waiting))
	var decoding errgroup.Group
	for some := range slices.Chunk(r.waiting, 1+len(r.waiting)/cores) {
		decoding.Go(func() (err error) {
			for _, e := range some {
				if deltas[e.Version-r.waiting[0].Version], err = placement.DecodeDelta(e.Delta); err != nil {
					return fmt.Errorf("version %d: %w", e.Version, err)
				}
			}
			return nil
		})
	}
	if err := decoding.Wait(); err != nil {
		return err
	}
	if r.snapshot, err = r.snapshot.Replay(cores, deltas); err != nil {
		return err
	}
	r.waiting, r.waitingBytes = nil, 0
	r.trim()
	return nil
}

func (r *replay) trim() {
	for most := r.versionsKept(r.snapshot); uint64(len(r.kept)) > most || r.keptBytes > r.cfg.KeepBytes; {
		r.base, r.keptBytes = r.kept[0].Position(), r.keptBytes-history.Weight(r.kept[0])
		r.kept[0], r.kept = logentry.Entry{}, r.kept[1:]
	}
}
