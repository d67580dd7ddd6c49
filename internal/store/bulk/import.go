package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/idset"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/store/write/stage"
	"github.com/tidemark/tidemark/placement"
)

const progressEvery = 250 * time.Millisecond

var (
	errOutOfDate = errors.New("the file is out of date")
	errSwapLost  = refusal.New(refusal.Changed, "a writer has changed data that was being replaced")
)

// Import is the difference between a file, known to be good, and the store.
type Import struct {
	job     *Job
	force   bool
	counts  client.ImportProgress
	servers []string
	// data has the ops that add, replace or drop data, in these tables. moves has the rest.
	data, moves  *spool
	tables       map[string]bool
	takes, gives bool                       // Data.
	settings     map[string]placement.Attrs // That the file gives tables.
	// following has the segments, in these tables, whose servers the lines that replace them keep.
	following       idset.Set
	followingTables map[string]bool
	work            string
}

// swaps reports whether the import's data may take the place of other data. To commit
// only part of that would lose rows or count them twice.
func (im *Import) swaps() bool { return im.takes && im.gives }

// Version returns the head at which the file was checked.
func (im *Import) Version() uint64 { return im.counts.Version }

// Close ends the import, and frees the disk that it uses.
func (im *Import) Close() {
	im.job.Close()
	for _, s := range [...]*spool{im.data, im.moves} {
		if s != nil {
			s.close()
		}
	}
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
		return nil
	}
	// One that resumes may have lost already, and must then leave its stage to be discarded.
	if err := r.checkSwap(ctx); err != nil {
		return err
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
	return r.job.finish(ctx)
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

// commit changes all data in one version, the last.
func (r *importRun) commit(ctx context.Context) error {
	var declarations []importOp
	for _, name := range r.servers {
		declarations = append(declarations, importOp{encoded: encode(client.Op{Op: client.OpServer, Server: name, State: client.Up})})
	}
	err := inBatches(ctx, changeBytes, importOp.bytes, feedOf(declarations), func(ctx context.Context, ops []importOp) error {
		_, _, err := r.commitBatch(ctx, part{}, ops)
		return err
	})
	if err != nil {
		return err
	}
	if r.data.bytes+r.moves.bytes <= changeBytes {
		return r.commitSpools(ctx, changeBytes, nil, r.moves, r.data)
	}
	if r.data.bytes <= changeBytes {
		if err := r.commitSpools(ctx, partBytes, nil, r.moves); err != nil {
			return err
		}
		return r.commitSpools(ctx, changeBytes, nil, r.data)
	}
	if err := r.job.begin(ctx, sortedKeys(r.tables), r.work, r.swaps()); err != nil {
		return err
	}
	if err := r.commitSpools(ctx, partBytes, r.job.step(stage.Fill), r.data); err != nil {
		return err
	}
	if err := r.commitSpools(ctx, partBytes, nil, r.moves); err != nil {
		return err
	}
	return r.switchTables(ctx)
}

// switchTables ends a staged import.
func (r *importRun) switchTables(ctx context.Context) error {
	order := r.job.step(stage.Switch)
	order.Following = sortedKeys(r.followingTables)
	kept := 0
	version, err := r.job.prevail(ctx, func(head *placement.Snapshot) (_ uint64, err error) {
		switch {
		case r.job.spoilt(head):
			err = errSwapLost
		case r.swaps():
			err = r.followMoves(ctx, head)
		default:
			kept, _, err = r.overtakenData(ctx) // Writers may have displaced what was staged.
		}
		if err != nil {
			return 0, err
		}
		return r.job.send(ctx, part{ops: r.settingOps(head), preparedOn: head.Version(), force: r.force, stage: order})
	})
	if err == nil {
		r.countData(version, r.data.lines-kept, kept)
	}
	return err
}

// importOp is one op of an import.
type importOp struct {
	encoded []byte
	isData  bool
}

func (op importOp) bytes() int { return len(op.encoded) + 1 }

// commitSpools commits the ops of each spool in turn.
func (r *importRun) commitSpools(ctx context.Context, maxBytes int, order *stage.Order, spools ...*spool) error {
	feed := func(add func(importOp) error) error {
		for _, s := range spools {
			if err := s.replay(func(op []byte) error { return add(importOp{op, s == r.data}) }); err != nil {
				return err
			}
		}
		return nil
	}
	return inBatches(ctx, maxBytes, importOp.bytes, feed, func(ctx context.Context, ops []importOp) error {
		version, committed, err := r.commitBatch(ctx, part{force: r.force, stage: order}, ops)
		if err == nil {
			r.count(version, ops, committed)
		}
		return err
	})
}

// count adds a batch to the progress. Those of its ops that were not committed were kept.
func (r *importRun) count(version uint64, ops, committed []importOp) {
	data := func(ops []importOp) (n int) {
		for _, op := range ops {
			if op.isData {
				n++
			}
		}
		return n
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.done.Version = max(r.done.Version, version)
	r.done.Committed += len(committed)
	r.done.Kept += len(ops) - len(committed)
	r.ofData.committed += data(committed)
	r.ofData.kept += data(ops) - data(committed)
}

// countData puts what became of all data in place of what was counted of it so far.
func (r *importRun) countData(version uint64, committed, kept int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.done.Version = max(r.done.Version, version)
	r.done.Committed += committed - r.ofData.committed
	r.done.Kept += kept - r.ofData.kept
}

// commitBatch commits, as p, those ops whose subjects no writer has changed since the import began.
func (r *importRun) commitBatch(ctx context.Context, p part, ops []importOp) (version uint64, committed []importOp, err error) {
	later := r.job.later
	version, err = r.job.prevail(ctx, func(head *placement.Snapshot) (uint64, error) {
		if p.stage != nil && r.job.spoilt(head) {
			return 0, errSwapLost
		}
		p.preparedOn, p.ops, committed = head.Version(), nil, nil
		for _, op := range ops {
			if !later.Any() || !later.Has(subjectOf(op.encoded)) {
				p.ops, committed = append(p.ops, op.encoded), append(committed, op)
			} else if op.isData && r.swaps() {
				return 0, errSwapLost
			}
		}
		if len(p.ops) == 0 {
			return 0, nil
		}
		if p.stage == nil && slices.ContainsFunc(committed, func(op importOp) bool { return op.isData }) {
			p.ops = append(p.ops, r.settingOps(head)...) // Data that is not staged is all in one batch.
		}
		return r.job.send(ctx, p)
	})
	return version, committed, err
}

// subjectOf finds what one of a job's ops sets, at less cost than parsing it.
func subjectOf(op []byte) premise.Subject {
	var table, segment, server string
	// The op has passed the check, so it is well formed.
	_ = jx.DecodeBytes(op).ObjBytes(func(d *jx.Decoder, key []byte) (err error) {
		switch string(key) {
		case "table":
			table, err = d.Str()
		case "segment":
			segment, err = d.Str()
		case "server":
			server, err = d.Str()
		default:
			err = d.Skip()
		}
		return err
	})
	if server != "" {
		return premise.Server(server)
	}
	return premise.Segment(table, segment)
}
