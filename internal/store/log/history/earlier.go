package history

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/idset"
	"github.com/tidemark/tidemark/placement"
)

// Earlier is a version as the log gives it back, in bounded memory. It must be closed.
type Earlier struct {
	// Snapshot has that version's servers and tables. It has the wanted segments too, unless so many have changed
	// since that they went to disk: only [Earlier.Segments] then gives them. It may have any other as the head does.
	Snapshot *placement.Snapshot

	wanted  func(Ref) bool
	changed *Sorted // Those that Snapshot has as the head does.
}

// Rewind undoes entries, which must end at head. Its cost grows with what they changed, not with the size of the tables.
func Rewind(ctx context.Context, head *placement.Snapshot, entries []logentry.Entry, wanted func(Ref) bool, scratchDir string) (*Earlier, error) {
	past, err := Sort(ctx, entries, wanted, scratchDir)
	if err != nil {
		return nil, err
	}
	e := &Earlier{Snapshot: head, wanted: wanted, changed: past}
	if len(entries) == 0 {
		return e, nil
	}
	version := entries[0].Version - 1
	if e.Snapshot, err = past.held.drainInto(head); err != nil {
		past.Close()
		return nil, fmt.Errorf("going back to version %d: %w", version, err)
	}
	e.Snapshot = e.Snapshot.WithVersion(version)
	return e, nil
}

// Close frees any scratch file.
func (e *Earlier) Close() { e.changed.Close() }

// Segments yields a table's wanted segments. Tables must be asked for in order of name.
func (e *Earlier) Segments(table string) iter.Seq2[placement.Segment, error] {
	return func(yield func(placement.Segment, error) bool) {
		stored := e.Snapshot.Table(table)
		later := idset.Set{}
		for ref, old := range e.changed.while(func(ref Ref) bool { return ref.Table <= table }) {
			if ref.Table != table {
				continue
			}
			if s, listed := stored.Lookup(ref.Name); listed {
				later.Add(s.ID)
			}
			if old != nil && !yield(*old, nil) {
				return
			}
		}
		if err := e.changed.Err(); err != nil {
			yield(placement.Segment{}, err)
			return
		}
		for s := range stored.All() {
			if e.wanted(Ref{table, s.Name}) && !later.Has(s.ID) && !yield(s, nil) {
				return
			}
		}
	}
}

// Lookup returns a wanted segment. They must be asked for in order of [Ref.Compare], and each once.
func (e *Earlier) Lookup(ref Ref) (s placement.Segment, found bool, _ error) {
	s, found = e.Snapshot.Table(ref.Table).Lookup(ref.Name)
	for other, old := range e.changed.while(func(other Ref) bool { return other.Compare(ref) <= 0 }) {
		if other != ref {
			continue
		}
		if found = old != nil; found {
			s = *old
		}
	}
	return s, found, e.changed.Err()
}

// Servers yields the version's. The snapshot also has those that came later, which its other segments may list.
func (e *Earlier) Servers() iter.Seq[placement.Server] {
	return func(yield func(placement.Server) bool) {
		for s := range e.Snapshot.Servers() {
			if !strings.HasPrefix(s.Name, laterMark) && !yield(s) {
				return
			}
		}
	}
}
