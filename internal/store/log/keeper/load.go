package keeper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/checkpointfile"
	"github.com/tidemark/tidemark/placement"
)

// load replaces the history with the checkpoint and the log. Entries from
// before the checkpoint are kept too: they answer repeats and reads of the log.
func (k *Keeper) load(ctx context.Context, peers Peers) error {
	began, log := time.Now(), k.cfg.Log
	// Neither needs the other, and each takes seconds in a large store.
	var start checkpointfile.Checkpoint
	var o opening
	var reading errgroup.Group
	reading.Go(func() (err error) {
		start, err = ReadCheckpoint(ctx, log, k.cfg.File, peers)
		return err
	})
	reading.Go(func() (err error) {
		o, err = readOpening(ctx, log, k.cfg.KeepBytes)
		return err
	})
	if err := reading.Wait(); err != nil {
		return err
	}
	at, read := start.At, time.Since(began)
	if o.base.Version > at.Version {
		return changelog.ErrTrimmed
	}
	r := replay{Keeper: k, snapshot: start.Snapshot, base: o.base}
	start.Snapshot = nil // It would keep alive whatever the log replaces.
	if err := r.add(o.entries); err != nil {
		return err
	}
	o.entries = nil
	if _, err := log.Read(ctx, o.end, r.add); err != nil {
		return err
	}
	if err := r.flush(); err != nil {
		return err
	}
	replayed := time.Since(began) - read

	k.mu.Lock()
	defer k.mu.Unlock()
	k.expected = nil
	k.growth.reset(at.Version, start.Size, r.grown)
	k.cfg.Loaded(r.snapshot)
	k.cfg.Logger.Info("loaded the log", "checkpoint", at.Version, "version", r.snapshot.Version(), "took", time.Since(began), "reading", read, "replaying", replayed)
	return k.cfg.History.Reset(r.base, r.kept, r.snapshot)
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
