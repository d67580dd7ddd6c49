package bulk

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// A later writer can build on what a run did, and touch none of its names.

// checkRivals asks for force if one may have. The job has read up to head.
func (u *undoer) checkRivals(head *placement.Snapshot) error {
	return cmp.Or(u.checkJoins(head), u.checkReloads(head), u.checkRemade(head))
}

// watch has the names that the revert counts on staying as they are, if it changes any data.
func (u *undoer) watch() premise.Watch {
	if u.partial || u.undone == (trade{}) {
		return nil
	}
	return premise.WatchOver(u.settled)
}

// checkAgain judges what a stage does not notice, on a head that is later than the undoer's.
func (u *undoer) checkAgain(head *placement.Snapshot, force bool) error {
	changed := func(ref history.Ref) bool { return u.later.Has(premise.Segment(ref.Table, ref.Name)) }
	switch {
	case slices.ContainsFunc(u.settled, changed):
		return errOvertaken
	case force:
		return nil
	}
	return u.checkRivals(head)
}

// checkJoins refuses to change the data of a half that has been joined since. The join spoke of both halves as they were then.
func (u *undoer) checkJoins(head *placement.Snapshot) error {
	changed := map[string]bool{}
	for _, together := range u.segments {
		for _, op := range together {
			if !op.moves {
				changed[op.table] = true
			}
		}
	}
	for _, back := range u.switches {
		changed[back.Table] = true
	}
	for _, table := range sortedKeys(changed) {
		if over := hybrid.Over(head, table); len(over) > 0 && u.later.Has(premise.Joined(table)) {
			return refusal.New(refusal.NeedsForce, "hybrid table %q: a later version has joined %q as it was then, so to undo its data could lose rows or count them twice: "+
				"revert that version too; or set force if that is meant", over[0], table)
		}
	}
	return nil
}

// checkReloads refuses to bring back data that the run dropped, beside what may be the same rows under another name.
func (u *undoer) checkReloads(head *placement.Snapshot) error {
	for _, table := range sortedKeys(u.returning) {
		var arrivals []placement.Segment
		for _, name := range hybrid.ReadWhole(head, table) {
			arrivals = append(arrivals, u.later.Arrivals(head, name)...)
		}
		if len(arrivals) == 0 || u.partial {
			continue
		}
		resembles := premise.Resembling(slices.Values(arrivals))
		for _, some := range u.returning[table] {
			for s := range some {
				if resembles(s) {
					return refusal.New(refusal.NeedsForce, "segment %q of table %q would come back, but a writer has since added data of its time, or with its content or uri, "+
						"so its rows may count twice: revert that version too; or set force if they are other rows", s.Name, table)
				}
			}
		}
	}
	return nil
}

// checkRemade refuses to give numbered segments back to a table that has been made anew, perhaps for keys of another column.
func (u *undoer) checkRemade(head *placement.Snapshot) error {
	for _, table := range sortedKeys(u.renumbered) {
		remade := u.run.changed[premise.Table(table)] && u.later.Has(premise.Setting(table, partition.SettingChecked))
		if remade && keysMayDiffer(head.Table(table).Settings(), u.run.settings(table)) {
			return errOtherKeys(table)
		}
	}
	return nil
}

// noteReturning notes segments that the run took away with nothing in their place, and that the revert brings back.
func (u *undoer) noteReturning(table string, segments iter.Seq[*placement.Segment]) {
	u.returning[table] = append(u.returning[table], segments)
}

// taken yields the segments that the switch took away.
func (w *loneSwitch) taken(yield func(*placement.Segment) bool) {
	for before := range w.Edits() {
		if before != nil && !yield(before) {
			return
		}
	}
}
