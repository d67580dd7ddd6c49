package history

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// SortTables is [Sort] for the servers and some tables, or all. It opens no entry that is only about another table,
// so a large import costs nothing here unless its table is wanted.
func SortTables(ctx context.Context, entries []logentry.Entry, tables []string, scratchDir string) (*Sorted, error) {
	wanted := func(table string) bool { return len(tables) == 0 || slices.Contains(tables, table) }
	var concerned []logentry.Entry
	for _, e := range entries {
		if heading := placement.PeekDelta(e.Delta); heading.Mixed || wanted(string(heading.Table)) {
			concerned = append(concerned, switchingOnly(e, wanted))
		}
	}
	return Sort(ctx, concerned, func(ref Ref) bool { return wanted(ref.Table) }, scratchDir)
}

// FromFirstChange returns the entries from the first that changes a table.
func FromFirstChange(entries []logentry.Entry, table string) ([]logentry.Entry, error) {
	for i, e := range entries {
		if heading := placement.PeekDelta(e.Delta); !heading.Mixed && string(heading.Table) != table {
			continue
		}
		step, err := Scan(switchingOnly(e, func(name string) bool { return name == table }))
		if err != nil {
			return nil, err
		}
		if len(step.Switches) > 0 || slices.ContainsFunc(step.Delta.Tables, func(td placement.TableDelta) bool { return td.Name == table }) {
			return entries[i:], nil
		}
	}
	return nil, nil
}

// switchingOnly hides an entry's switches of other tables. The entry is a few bytes, but a switch takes as long to read as its table.
func switchingOnly(e logentry.Entry, wanted func(table string) bool) logentry.Entry {
	if all := e.Switches; all != nil {
		e.Switches = func() ([]placement.Switch, error) {
			switches, err := all()
			return slices.DeleteFunc(slices.Clone(switches), func(w placement.Switch) bool { return !wanted(w.Table) }), err
		}
	}
	return e
}

// Back emits the sealed deltas that take head, at which the entries end, back to before them. Their versions go on from
// head's, and mean nothing. It is for a follower, whose copy of the earlier version then shares most of its memory with the head.
func (s *Sorted) Back(head *placement.Snapshot, emit func(*placement.Delta) error) (err error) {
	now := head
	step := func(d *placement.Delta) error {
		if now, err = now.Seal(d); err != nil {
			return err
		}
		return emit(d)
	}
	if err := step(s.held.fleetFrom(now)); err != nil {
		return err
	}
	some := newPast()
	for ref, old := range s.Segments() {
		if some.Segments[ref] = old; len(some.Segments) < sealSegments {
			continue
		}
		if err := step(some.takeSegments(now)); err != nil {
			return err
		}
	}
	if err := s.Err(); err != nil {
		return err
	}
	last := some.takeSegments(now)
	for id, old := range s.Servers {
		if _, listed := now.Server(id); listed && old == nil {
			last.Retire = append(last.Retire, id)
		}
	}
	return step(last)
}
