package sequencer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/store/refusal"
)

const (
	// doorTurns is how many small changes order their first loads at once.
	doorTurns = 64
	// lineLength is how many may be ready for the builder before new ones wait. It is several groups of heavy changes.
	lineLength = 256
	// doorPatience is how long one waits there. Writers give an attempt up after a few seconds. If the backlog
	// grew to that, each change would order its loads just in time to be abandoned, and none would commit.
	doorPatience = time.Second
)

// ErrBacklog turns away a change that would wait too long.
var ErrBacklog = refusal.New(refusal.Busy, "too many changes are waiting, so nothing was changed")

// door keeps a backlog of small changes where it costs nothing: before their loads are ordered.
//
// Further in, a change has pins and waiters, stands in the roster's line ahead of the confirmations that
// would finish others, and wastes its loads if its writer gives up. No change holds the door while it waits
// for a server. See journal/overload.md.
type door struct {
	turns *semaphore.Weighted
	line  *semaphore.Weighted // Held by a change that waits for the builder.

	waiting  atomic.Int64
	lastWait atomic.Int64 // Of the last change to pass or give up.
}

func newDoor() *door {
	return &door{turns: semaphore.NewWeighted(doorTurns), line: semaphore.NewWeighted(lineLength)}
}

// Backlogged reports whether a new small change should get [ErrBacklog] unread. To parse it and work it out,
// only for the door to turn it away, would take the cores that clear the backlog.
func (s *Sequencer) Backlogged() bool {
	t := s.open.Load()
	return t != nil && t.door.crowded()
}

func (d *door) crowded() bool {
	return d.waiting.Load() >= 2*lineLength && time.Duration(d.lastWait.Load()) >= doorPatience/2
}

// enter waits until the builder's line has room. The caller then orders its loads, and calls passed.
func (d *door) enter(ctx context.Context) (passed func(), err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, doorPatience, ErrBacklog)
	defer cancel()
	began := time.Now()
	d.waiting.Add(1)
	defer func() {
		d.waiting.Add(-1)
		d.lastWait.Store(int64(time.Since(began)))
	}()
	if d.turns.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	if d.line.Acquire(ctx, 1) != nil {
		d.turns.Release(1)
		return nil, context.Cause(ctx)
	}
	d.line.Release(1)
	return func() { d.turns.Release(1) }, nil
}
