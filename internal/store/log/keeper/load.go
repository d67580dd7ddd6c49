package keeper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/checkpointfile"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// load replaces the history with the checkpoint and the log. Entries from
// before the checkpoint are kept too: they answer repeats and reads of the log.
func (k *Keeper) load(ctx context.Context) error {
	began, log := time.Now(), k.cfg.Log
	start, err := ReadCheckpoint(ctx, log, k.cfg.File, k.cfg.Peers)
	if err != nil {
		return err
	}
	at, snapshot := start.At, start.Snapshot
	start.Snapshot = nil // It would keep alive whatever the log replaces.
	base, err := log.Oldest(ctx)
	if err != nil {
		return err
	}
	if base.Version > at.Version {
		return changelog.ErrTrimmed
	}
	var (
		kept             []logentry.Entry
		keptBytes, grown int64
		deltas           []*placement.Delta
	)
	_, err = log.Read(ctx, base, func(entries []logentry.Entry) (err error) {
		deltas = deltas[:0]
		for _, e := range entries {
			kept, keptBytes = append(kept, e), keptBytes+history.Weight(e)
			if e.Version <= at.Version {
				continue
			}
			d, err := placement.DecodeDelta(e.Delta)
			if err != nil {
				return fmt.Errorf("version %d: %w", e.Version, err)
			}
			deltas, grown = append(deltas, d), grown+int64(e.Size())
		}
		if snapshot, err = snapshot.Apply(deltas...); err != nil {
			return err
		}
		for most := k.versionsKept(snapshot); uint64(len(kept)) > most || keptBytes > k.cfg.KeepBytes; {
			base, keptBytes = kept[0].Position(), keptBytes-history.Weight(kept[0])
			kept[0], kept = logentry.Entry{}, kept[1:]
		}
		return nil
	})
	if err != nil {
		return err
	}

	k.mu.Lock()
	defer k.mu.Unlock()
	k.expected = nil
	k.growth.reset(at.Version, start.Size, grown)
	k.cfg.Loaded(snapshot)
	k.cfg.Logger.Info("loaded the log", "checkpoint", at.Version, "version", snapshot.Version(), "took", time.Since(began))
	return k.cfg.History.Reset(base, kept, snapshot)
}

// ReadCheckpoint returns a placement from which the log can be read on. It takes the
// member's own file if that will do, then etcd's checkpoint, then another member's
// file, which becomes its own. The file may be empty and peers nil.
func ReadCheckpoint(ctx context.Context, log *changelog.Log, file checkpointfile.File, peers Peers) (checkpointfile.Checkpoint, error) {
	least, err := log.Checkpoint(ctx)
	if err != nil && !errors.Is(err, changelog.ErrNoCheckpoint) {
		return checkpointfile.Checkpoint{}, err
	}
	accept := func(at logentry.Position) error {
		// The log may be trimmed up to its checkpoint at any moment.
		if at.Version < least.Version {
			return fmt.Errorf("it is of version %d, and %d or later is needed", at.Version, least.Version)
		}
		return log.Passes(ctx, at)
	}
	c, failures := file.Read(accept)
	if failures == nil {
		return c, nil
	}
	c, err = readFromEtcd(ctx, log)
	if !errors.Is(err, changelog.ErrInFiles) {
		return c, err
	}
	if peers != nil {
		for _, name := range peers.Others() {
			err := peers.Stream(ctx, name, checkpointfile.ContentPath, func(r io.Reader) (err error) {
				c, err = file.Adopt(r, accept)
				return err
			})
			if err == nil {
				return c, nil
			}
			failures = fmt.Errorf("%w; from %s: %w", failures, name, err)
		}
	}
	return checkpointfile.Checkpoint{}, fmt.Errorf("%w, and none will do: %w", changelog.ErrInFiles, failures)
}

func readFromEtcd(ctx context.Context, log *changelog.Log) (checkpointfile.Checkpoint, error) {
	at, content, err := log.OpenCheckpoint(ctx)
	if errors.Is(err, changelog.ErrNoCheckpoint) {
		return checkpointfile.Checkpoint{At: at, Snapshot: placement.Empty(at.Version)}, nil
	} else if err != nil {
		return checkpointfile.Checkpoint{}, err
	}
	defer content.Close()
	return checkpointfile.Decode(at, content)
}
