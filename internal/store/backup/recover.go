package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"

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
	unasked := at.Unasked
	b, past, err := readDisk(ctx, at)
	if err != nil {
		return nil, err
	}
	// The router that an earlier run rolled forward from may be gone by now.
	seed := at.EarlierSeed()
	b.NextID = max(b.NextID, seed.FirstID)
	if past.lacks(seed.From) && !o.NoRollForward {
		if b.Snapshot, err = readSeed(seed); err != nil {
			return nil, fmt.Errorf("the placement of an earlier recovery: %w. Give --no-roll-forward to do without it", err)
		}
		b.Version, past = seed.From.Version, lineageAt(seed.From)
	}
	r, err := startEpoch(ctx, at, b, past, o)
	if r != nil {
		maps.Copy(r.Unasked, unasked)
	}
	return r, err
}

func readDisk(ctx context.Context, at *consensus.Offline) (b Backup, past lineage, _ error) {
	file, err := at.CheckpointPath()
	if err != nil {
		return b, past, err
	}
	err = at.Salvage(ctx, func(log *changelog.Log) (err error) {
		if b.Snapshot, past.hashes, err = replay(ctx, log, checkpointfile.File(file)); err == nil {
			b.Version = b.Snapshot.Version()
			b.NextID, err = log.NextID(ctx)
		}
		return err
	})
	b.Identity, past.head = at.Identity, b.Version
	past.committed = func() (uint64, error) { return at.Committed(ctx) }
	return b, past, err
}

func readSeed(seed consensus.EarlierSeed) (*placement.Snapshot, error) {
	file, err := os.Open(seed.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	snapshot, err := placement.Read(bufio.NewReader(file), nil)
	if err != nil {
		return nil, err
	}
	return snapshot.WithVersion(seed.From.Version), nil
}

// replay builds the head of a log that nobody is writing. It returns the hash of each version from the checkpoint on.
func replay(ctx context.Context, log *changelog.Log, file checkpointfile.File) (*placement.Snapshot, []logentry.Hash, error) {
	start, err := keeper.ReadCheckpoint(ctx, log, file, nil)
	if errors.Is(err, changelog.ErrInFiles) {
		return nil, nil, fmt.Errorf("%w. Leave this member stopped and recover another, or copy another's etcd/checkpoint here", err)
	} else if err != nil {
		return nil, nil, err
	}
	snapshot, hashes := start.Snapshot, []logentry.Hash{start.At.Hash}
	_, err = log.Read(ctx, start.At, func(entries []logentry.Entry) (err error) {
		deltas := make([]*placement.Delta, len(entries))
		for i, e := range entries {
			if deltas[i], err = placement.DecodeDelta(e.Delta); err != nil {
				return fmt.Errorf("version %d: %w", e.Version, err)
			}
			hashes = append(hashes, e.Hash)
		}
		snapshot, err = snapshot.Apply(deltas...)
		return err
	})
	return snapshot, hashes, err
}
