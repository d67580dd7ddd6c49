package bulk

import (
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// Say that version 1 splits A into B and C, and version 2 drops B. A revert of both brings back A, and has no need to
// touch B. A later revert of version 2 alone would then bring back B, whose rows are in A.
// So a revert that brings back a segment counts as a change of every name that its run ties to that one,
// or added: that may have been a reload. See [trade].

// heedOverlaps counts those names as changed, for the other reverts that the job has newly read of.
func (r *reversion) heedOverlaps() {
	steps := r.job.later.Overlaps()
	for _, step := range steps[r.overlaps:] {
		var back []history.Ref
		for edit := range premise.Edits(step) {
			if edit.After != nil && !edit.SameData() {
				back = append(back, edit.Ref)
			}
		}
		if len(back) == 0 {
			continue
		}
		isTied := r.tiedTo(back, premise.Job(step.Token))
		for ref := range r.run.before.Segments {
			if isTied(ref) {
				r.job.later.Add(premise.Segment(ref.Table, ref.Name))
			}
		}
		for _, w := range r.run.lone {
			for before := range w.Edits() {
				if before != nil && isTied(history.Ref{Table: w.Table, Name: before.Name}) {
					r.job.later.Add(premise.Segment(w.Table, before.Name))
				}
			}
		}
	}
	r.overlaps = len(steps)
}

// tiedTo returns a test for the names that another revert's run ties to some segments. If the run cannot be read, any name may be.
func (r *reversion) tiedTo(refs []history.Ref, other premise.Job) func(history.Ref) bool {
	from, to := other.Run()
	var theirs *run
	entries, _, err := r.job.History.Since(from - 1)
	if err == nil {
		theirs, err = readRun(entries[:to-from+1])
	}
	if err != nil {
		return func(history.Ref) bool { return true }
	}
	roots := map[history.Ref]bool{}
	for _, ref := range refs {
		roots[theirs.root(ref)] = true
	}
	return func(ref history.Ref) bool {
		_, changed := theirs.filled[ref]
		return roots[theirs.root(ref)] || changed && theirs.before.Segments[ref] == nil
	}
}

// read returns the head up to which the job knows what others have changed, unless another revert has overtaken it by then.
func (r *reversion) read() (*placement.Snapshot, error) {
	head, err := r.job.later.Read()
	if err != nil {
		return nil, err
	}
	if len(r.job.later.Overlaps()) > r.overlaps {
		return nil, errOvertaken
	}
	return head, nil
}
