// Package bulk does the jobs that may be too big for one change: importing a
// placement, and reverting a run of versions. Both come down to ordinary
// changes, so they meet the same checks and run on any member. Package premise
// decides what they must leave alone because a writer has changed it meanwhile,
// and package stage keeps their data out of sight until all of it is in.
package bulk

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// inBatches packs the items that feed adds into batches of up to maxBytes, commits
// them in no particular order, and waits for them all. A larger item goes alone.
func inBatches[T any](
	ctx context.Context, othersIdle func() bool, maxBytes int, size func(T) int,
	feed func(add func(T) error) error, commit func(context.Context, []T) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	inFlight := newWindow(othersIdle)
	var filling []T
	var bytes int
	flush := func() {
		batch := filling
		filling, bytes = nil, 0
		if len(batch) > 0 {
			leave := inFlight.enter()
			group.Go(func() error {
				defer leave()
				return commit(ctx, batch)
			})
		}
	}
	err := feed(func(item T) error {
		if bytes+size(item) > maxBytes {
			flush()
		}
		filling = append(filling, item)
		bytes += size(item)
		return ctx.Err()
	})
	if err == nil {
		flush()
	}
	// A failed commit is why feed stopped, so its error says more.
	if failed := group.Wait(); failed != nil {
		return failed
	}
	return err
}

// feedOf adds the items of a slice.
func feedOf[T any](items []T) func(add func(T) error) error {
	return func(add func(T) error) error {
		for _, item := range items {
			if err := add(item); err != nil {
				return err
			}
		}
		return nil
	}
}
