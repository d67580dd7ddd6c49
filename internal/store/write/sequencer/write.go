package sequencer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

// An append costs every member a sync and several wake-ups, whatever it holds.
// So appends are spaced by the size of the last, which makes groups grow once
// changes come faster than one for each spacingPerJob. Below that rate the
// spacing is shorter than an append takes, and nothing waits.
const (
	spacingPerJob = 250 * time.Microsecond
	maxSpacing    = 3 * time.Millisecond
)

// timePerMiB is added to the time that an append may take.
const timePerMiB = 500 * time.Millisecond

var errOvertaken = errors.New("another member wrote to the log")

// writeGroups commits each group in turn, until anything is in doubt.
func (t *term) writeGroups(last logentry.Position, full <-chan *group) error {
	for {
		// The channel is taken before the head, so that no version slips between them.
		changed := t.cfg.History.Changed()
		if head, _ := t.cfg.History.Head(); head != last {
			return errOvertaken
		}
		select {
		case <-t.ctx.Done():
			return t.ctx.Err()
		case <-changed:
		case g := <-full:
			began := time.Now()
			err := t.write(g)
			g.finish(err != nil)
			if err != nil {
				return err
			}
			last = g.tip
			t.written.Store(last.Version)
			time.Sleep(min(maxSpacing, time.Duration(len(g.jobs))*spacingPerJob) - time.Since(began))
		}
	}
}

// write commits the group. Either way that it succeeds, it has shown that the
// group was built on the true head, which its refusals and repeats rely on.
func (t *term) write(g *group) error {
	if len(g.entries()) == 0 {
		// With nothing to compare and swap, only a quorum read can show that. It has its own time limit.
		head, err := t.cfg.Keeper.Head(t.ctx)
		if err == nil && head != g.after {
			err = errOvertaken
		}
		return err
	}
	began := time.Now()
	mebibytes := (g.bytes[smallQueue] + g.bytes[largeQueue] + g.bytes[rosterQueue] + g.bytes[balancerQueue]) >> 20
	ctx, cancel := context.WithTimeout(t.ctx, etcdTimeout+time.Duration(mebibytes)*timePerMiB)
	defer cancel()
	// The entries may come back from the log before Append returns.
	t.cfg.Keeper.Expect(g.versions)
	defer t.cfg.Keeper.Expect(nil)
	if err := t.cfg.Log.Append(ctx, g.after, g.entries()); err != nil {
		return fmt.Errorf("appending versions %d to %d: %w", g.after.Version+1, g.tip.Version, err)
	}
	t.metrics.appendSeconds.Observe(time.Since(began).Seconds())
	t.metrics.groupSize.Observe(float64(len(g.entries())))
	return t.cfg.Keeper.Apply(g.entries())
}
