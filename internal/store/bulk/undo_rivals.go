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

// checkReloads refuses to bring back data that the run took, beside what may be the same rows under another name.
func (u *undoer) checkReloads(head *placement.Snapshot) error {
	for _, table := range sortedKeys(u.returning) {
		var arrivals []placement.Segment
		for _, name := range hybrid.ReadWhole(head, table) {
			arrivals = append(arrivals, u.later.Arrivals(head, name)...)
		}
		if len(arrivals) == 0 || u.partial {
			continue
		}
		resembles := premise.Resembling(head.Table(table).Settings(), slices.Values(arrivals))
		for s := range u.unreplaced.in(table) {
			if resembles(s) {
				return refusal.New(refusal.NeedsForce, "segment %q of table %q would come back, but a writer has since added data that may be of its time, "+
					"so its rows may count twice: revert that version too; or set force if they are other rows", s.Name, table)
			}
		}
		repeats := premise.Repeating(slices.Values(arrivals))
		for s := range u.returning.in(table) {
			if repeats(s) {
				return refusal.New(refusal.NeedsForce, "segment %q of table %q would come back, but a writer has since added one that looks like the same data, "+
					"so its rows may count twice: revert that version too; or set force if they are other rows", s.Name, table)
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

// segmentsByTable has runs of segments, since those of a switch are too many to list.
type segmentsByTable map[string][]iter.Seq[*placement.Segment]

func (b segmentsByTable) add(table string, segments iter.Seq[*placement.Segment]) {
	b[table] = append(b[table], segments)
}

func (b segmentsByTable) addOne(table string, s *placement.Segment) {
	b.add(table, func(yield func(*placement.Segment) bool) { yield(s) })
}

func (b segmentsByTable) in(tables ...string) iter.Seq[*placement.Segment] {
	return func(yield func(*placement.Segment) bool) {
		for _, table := range tables {
			for _, some := range b[table] {
				for s := range some {
					if !yield(s) {
						return
					}
				}
			}
		}
	}
}

// noteUnreplaced is given segments that are undone together: those whose data comes back, and those whose data goes.
func (u *undoer) noteUnreplaced(returning, leaving segmentsByTable) {
	for table := range returning {
		u.returning[table] = append(u.returning[table], returning[table]...)
		if len(leaving) == 0 { // A dropped table has millions of these.
			u.unreplaced[table] = append(u.unreplaced[table], returning[table]...)
			continue
		}
		segments := premise.Unreplaced(u.head.Table(table).Settings(), returning.in(table), leaving.in(hybrid.ReadWhole(u.head, table)...))
		for range segments { // A table with none must have no entry.
			u.unreplaced.add(table, segments)
			break
		}
	}
}

// taken yields the segments whose data the switch took, and whose names are still as it left them.
func (w *loneSwitch) taken(now *placement.Table) iter.Seq[*placement.Segment] {
	return func(yield func(*placement.Segment) bool) {
		for before, after := range w.Edits() {
			if before == nil || after != nil && after.ID == before.ID {
				continue
			}
			if s, inUse := now.Lookup(before.Name); (!inUse || after != nil && s.ID == after.ID) && !yield(before) {
				return
			}
		}
	}
}

// given yields the segments whose data the switch brought.
func (w *loneSwitch) given(yield func(*placement.Segment) bool) {
	for before, after := range w.Edits() {
		if after != nil && (before == nil || before.ID != after.ID) && !yield(after) {
			return
		}
	}
}
