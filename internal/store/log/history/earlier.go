package history

import (
	"fmt"
	"iter"
	"strings"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// Earlier is a version as the log gives it back, in bounded memory. It has all of that version's servers and
// tables, but only a page of the wanted segments that have changed since. [Earlier.Segments] moves on to the rest.
type Earlier struct {
	// Snapshot is right for the wanted segments within the page. It may have any other as the head does.
	Snapshot *placement.Snapshot

	head    *placement.Snapshot
	entries []logentry.Entry
	wanted  func(Ref) bool
	after   Ref
	through *Ref // Nil on the last page.
}

// Rewind undoes entries, which must end at head. Its cost grows with what they changed, not with the size of the tables.
func Rewind(head *placement.Snapshot, entries []logentry.Entry, wanted func(Ref) bool) (*Earlier, error) {
	e := &Earlier{Snapshot: head, head: head, entries: entries, wanted: wanted}
	if len(entries) == 0 {
		return e, nil
	}
	return e, e.undo()
}

// Segments yields a table's wanted segments, and turns the pages that this takes. So tables must be asked for in order of name.
func (e *Earlier) Segments(table string) iter.Seq2[placement.Segment, error] {
	return func(yield func(placement.Segment, error) bool) {
		for {
			for s := range e.Snapshot.Table(table).All() {
				if ref := (Ref{table, s.Name}); e.wanted(ref) && ref.within(e.after, e.through) && !yield(s, nil) {
					return
				}
			}
			if e.through == nil || e.through.Table > table {
				return
			}
			e.after = *e.through
			e.Snapshot = nil // Or two pages would be held at once.
			if err := e.undo(); err != nil {
				yield(placement.Segment{}, err)
				return
			}
		}
	}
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

func (e *Earlier) undo() error {
	version := e.entries[0].Version - 1
	page, err := pageAfter(e.entries, e.wanted, e.after, pageSegments)
	if err == nil {
		e.Snapshot, err = page.drainInto(e.head)
	}
	if err != nil {
		return fmt.Errorf("going back to version %d: %w", version, err)
	}
	e.Snapshot, e.through = e.Snapshot.WithVersion(version), page.through
	return nil
}
