package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/checkpointfile"
	"github.com/tidemark/tidemark/internal/store/log/keeper"
	"github.com/tidemark/tidemark/placement"
)

// Recover is a [Restore] from the stopped member's own disk, for when too few
// members are left to show that it lacks nothing.
func Recover(ctx context.Context, at *consensus.Offline, o Options) (*Report, error) {
	if o.Overrule {
		at.Overrule()
	}
	if err := at.CheckBest(ctx, o.Network); err != nil {
		return nil, err
	}
	unasked, unstated := at.Unasked, at.CheckLost(o.Lost, o.Founders)
	from, err := readDisk(ctx, at)
	switch seed, seeded := at.OwnSeed(); {
	case errors.Is(err, changelog.ErrNoLog) && seeded:
		// The members elected a leader, but the seed never reached their log. It is all that this epoch has.
		err = from.keep(ctx, o.Network, seed)
	case errors.Is(err, changelog.ErrNoLog):
		err = fmt.Errorf("%w: the store stopped before its placement was loaded. To go by the log from before, if any, rename %s. "+
			"Then recover the member that was restored or recovered, or this one if that is lost", err, at.LogDir())
	case err == nil && seeded && from.past.lacks(seed.From) && !o.NoRollForward:
		// Such as that of a later backup: a recovery is meant to undo nothing.
		err = from.keep(ctx, o.Network, seed)
	}
	if err != nil {
		return nil, err
	}
	// The comparison still runs, so that the operator sees what the routers have before giving a member up.
	o.DryRun = o.DryRun || unstated != nil
	o.logsCompared = true
	r, err := startEpoch(ctx, at, from, o)
	if r != nil {
		maps.Copy(r.Unasked, unasked)
		r.Log = at.Salvaged()
	}
	return r, errors.Join(err, unstated)
}

func readDisk(ctx context.Context, at *consensus.Offline) (b base, _ error) {
	b.Identity = at.Identity
	file, err := at.CheckpointPath()
	if err != nil {
		return b, err
	}
	err = at.Salvage(ctx, func(log *changelog.Log) (err error) {
		if b.past.ancestry, err = log.Ancestry(ctx, logentry.Ancestry{}); err != nil {
			return err
		}
		if b.Snapshot, err = replay(ctx, log, checkpointfile.File(file), &b.past); err != nil {
			return err
		}
		b.Version, b.past.head = b.Snapshot.Version(), b.Snapshot.Version()
		b.NextID, err = log.NextID(ctx)
		return err
	})
	return b, err
}

// replay builds the head of a log that nobody is writing. It gives past the hash and digest of each version from the checkpoint on.
func replay(ctx context.Context, log *changelog.Log, file checkpointfile.File, past *lineage) (*placement.Snapshot, error) {
	start, err := keeper.ReadCheckpoint(ctx, log, file, nil)
	if errors.Is(err, changelog.ErrInFiles) {
		return nil, fmt.Errorf("%w. Leave this member stopped and recover another, or copy another's etcd/checkpoint here", err)
	} else if err != nil {
		return nil, err
	}
	snapshot := start.Snapshot
	past.hashes, past.digests = []logentry.Hash{start.At.Hash}, []uint64{snapshot.Digest()}
	_, err = log.Read(ctx, start.At, func(entries []logentry.Entry) (err error) {
		deltas := make([]*placement.Delta, len(entries))
		for i, e := range entries {
			if deltas[i], err = placement.DecodeDelta(e.Delta); err != nil {
				return fmt.Errorf("version %d: %w", e.Version, err)
			}
			past.hashes, past.digests = append(past.hashes, e.Hash), append(past.digests, deltas[i].Digest())
		}
		snapshot, err = snapshot.Apply(deltas...)
		return err
	})
	return snapshot, err
}
