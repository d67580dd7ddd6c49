package changelog

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

// ErrInFiles means that etcd has only the checkpoint's position. Each member has
// a file with the placement at that position or a later one.
var ErrInFiles = errors.New("the checkpoint is in the members' files")

// NoteFiled records that every member has a checkpoint on its own disk, at the
// positions given. The log may then be trimmed up to the earliest, and etcd's own
// checkpoint deleted. It does nothing unless that is later than the checkpoint.
func (l *Log) NoteFiled(ctx context.Context, files []logentry.Position) error {
	was, err := l.read(ctx, l.get(checkpointKey), l.get(epochKey))
	if err != nil {
		return err
	}
	current, err := decode[checkpoint](was[0])
	if err != nil && !errors.Is(err, ErrNoLog) {
		return err
	}
	e, err := decode[epoch](was[1])
	if err != nil {
		return err
	}
	earliest := files[0]
	for _, at := range files {
		if at.Version <= current.At.Version {
			return nil
		}
		if at.Version < earliest.Version {
			earliest = at
		}
	}
	// A disk may hold a file from a history that was lost, which stands for nothing.
	for _, at := range files {
		if err := l.Passes(ctx, at); err != nil {
			return err
		}
	}
	return l.commit(ctx, when(l.unchanged(checkpointKey, was[0]), l.unchanged(epochKey, was[1])),
		l.put(checkpointKey, checkpoint{At: earliest, InFiles: true}), l.put(epochKey, epoch{max(e.Format, filedFormat), e.Version}))
}

// Passes returns nil if the log can be read on from a position, and ErrTrimmed if not.
func (l *Log) Passes(ctx context.Context, p logentry.Position) error {
	now, err := l.read(ctx, l.get(oldestKey), l.groupsAfter(max(p.Version, 1)-1, endOfLog, 1))
	if err != nil {
		return err
	}
	oldest, err := decode[logentry.Position](now[0])
	if err != nil || p == oldest {
		return err
	}
	// Groups before the oldest position may be still there, waiting to be deleted.
	if p.Version > oldest.Version && len(now[1].Kvs) > 0 {
		entries, err := l.readGroup(ctx, now[1].Kvs[0].Value)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.Position() == p {
				return nil
			}
		}
	}
	return fmt.Errorf("version %d: %w", p.Version, ErrTrimmed)
}

// Filed returns the version that every member's file must have reached, or 0
// while etcd holds the checkpoint itself.
func (l *Log) Filed(ctx context.Context) (uint64, error) {
	c, err := l.checkpoint(ctx)
	if errors.Is(err, ErrNoCheckpoint) || !c.InFiles && err == nil {
		return 0, nil
	}
	return c.At.Version, err
}
