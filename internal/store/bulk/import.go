package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/idset"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

const progressEvery = 250 * time.Millisecond

var (
	errOutOfDate = errors.New("the file is out of date")
	errSwapLost  = refusal.New(refusal.Changed, "a writer has changed data that was being replaced")
)

// Import is the difference between a file, known to be good, and the store.
type Import struct {
	job      *Job
	force    bool
	counts   client.ImportProgress
	servers  []string
	declared declaration
	// data has the ops that add, replace or drop data, in these tables. moves has the rest,
	// but for those in strict tables, which may need widenings first.
	data, moves, strictMoves, widenings *spool
	tables                              map[string]bool
	renumbered                          map[string]bool            // The tables in which moves change a partition.
	takes, gives                        bool                       // Data.
	settings                            map[string]placement.Attrs // That the file gives tables.
	// following has the segments, in these tables, whose servers the lines that replace them keep.
	following       idset.Set
	followingTables map[string]bool
	work            uint64 // A hash of the names in data.
}

// swaps reports whether the import's data may take the place of other data. To commit
// only part of that would lose rows or count them twice.
func (im *Import) swaps() bool { return im.takes && im.gives }

// Version returns the head at which the file was checked.
func (im *Import) Version() uint64 { return im.counts.Version }

// Close ends the import, and frees the disk that it uses.
func (im *Import) Close() {
	im.job.Close()
	for _, s := range im.spools() {
		if *s != nil {
			(*s).close()
		}
	}
}

func (im *Import) spools() []**spool {
	return []**spool{&im.data, &im.moves, &im.strictMoves, &im.widenings}
}

// small reports whether all of the import fits in one change.
func (im *Import) small() bool {
	return im.data.bytes+im.moves.bytes+im.strictMoves.bytes <= changeBytes
}

// Commit makes the difference. It calls report at the start, from time to time,
// and last with Done or Error set, which it also returns.
func (im *Import) Commit(ctx context.Context, report func(client.ImportProgress)) client.ImportProgress {
	run := &importRun{Import: im, done: im.counts}
	finished := make(chan error, 1)
	report(im.counts)
	go func() { finished <- run.settle(ctx) }()
	tick := time.NewTicker(progressEvery)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			report(run.progress())
		case err := <-finished:
			last := run.progress()
			switch {
			case err == nil:
				last.Done = true
			case errors.Is(err, errOutOfDate):
				last.Error = err.Error()
			default:
				last.Error = fmt.Sprintf("the import stopped, and can be run again: %v", err)
			}
			report(last)
			return last
		}
	}
}

// importRun is an import that is being committed.
type importRun struct {
	*Import

	mu   sync.Mutex
	done client.ImportProgress
	// ofData is the share of done that is ops in [Import.data].
	ofData struct{ committed, kept int }
}

func (r *importRun) progress() client.ImportProgress {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.done
}

// settle commits the import, or says why its swap cannot be.
func (r *importRun) settle(ctx context.Context) error {
	if r.counts.DryRun {
		return r.foresee(ctx)
	}
	// One that resumes may have lost already, and must then leave its stage to be discarded.
	if err := r.checkSwap(ctx); err != nil {
		return err
	}
	hasSecondPass := !r.small() && r.strictMoves.lines > 0
	if hasSecondPass {
		if err := r.foresee(ctx); err != nil {
			return err
		}
	}
	err := r.commit(ctx)
	if refusal.Is(err, refusal.Changed) {
		if lost := r.checkSwap(ctx); errors.Is(lost, errOutOfDate) {
			return lost
		}
	}
	if err != nil {
		return err
	}
	if hasSecondPass {
		err := r.commitSpools(ctx, partBytes, nil, r.strictMoves)
		if err != nil && r.data.lines > 0 {
			r.keepRest(err)
		} else if err != nil {
			return err
		}
	}
	own, err := r.job.finish(ctx)
	r.count(own, nil, nil)
	return err
}

// keepRest counts as kept what a second pass has not committed.
func (r *importRun) keepRest(cause error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.done.Kept = r.done.Added + r.done.Changed + r.done.Removed - r.done.Committed
	r.done.Note = stoppedLate(cause)
}

// checkSwap returns [errOutOfDate], and counts all data as kept, if a writer has changed any that is swapped.
func (r *importRun) checkSwap(ctx context.Context) error {
	if !r.swaps() {
		return nil
	}
	if _, err := r.job.later.Read(); err != nil {
		return err
	}
	n, first, err := r.overtakenData(ctx)
	if err != nil || n == 0 {
		return err
	}
	r.countData(0, 0, r.data.lines)
	return fmt.Errorf("%w: a writer has changed %v since the import began. To swap the rest could lose rows or count them twice, "+
		"so no data was changed. Make the file again, from the data as it is now", errOutOfDate, first)
}

// overtakenData counts the ops in [Import.data] whose segments a writer has changed.
func (r *importRun) overtakenData(ctx context.Context) (n int, first premise.Subject, _ error) {
	if !r.job.later.Any() {
		return 0, first, nil
	}
	err := r.data.replay(func(op []byte) error {
		if subject := subjectOf(op); r.job.later.Has(subject) {
			if n++; n == 1 {
				first = subject
			}
		}
		return ctx.Err()
	})
	return n, first, err
}
