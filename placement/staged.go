package placement

import (
	"errors"
	"iter"
	"strings"
)

// A table's next generation is built beside it, as a table that no reader is shown.
//
//	orders   ──●───────●───────●────────────●──▶   what queries read
//	           │ Take                       ▲ Take
//	staged     └──●──●──●──●──●──●──●──●────┘      ordinary deltas
//
// It starts with all of the table's nodes shared, and both steps copy one pointer.
// The store sees to it that a segment which both have is the same in both.

// stagedMark starts the name of a staged table. UTF-8 has no such byte, so no
// writer can give it, and staged tables sort after all others.
const stagedMark = "\xff"

// StagedName is for the store. It returns the name that a table's next generation has in deltas.
func StagedName(table string) string { return stagedMark + table }

// IsStaged is for the store. It reports whether a name came from [StagedName].
func IsStaged(name string) bool { return strings.HasPrefix(name, stagedMark) }

// TableOf is for the store. It undoes [StagedName], and leaves other names alone.
func TableOf(name string) string { return strings.TrimPrefix(name, stagedMark) }

// Stored is [Snapshot.Table] for any name that a delta may have.
//
// Internal use only.
func (s *Snapshot) Stored(name string) *Table {
	if t := s.tables.get(name); t != nil && !t.skipped {
		return t
	}
	return nil
}

// Staged returns the next generation of a table, or nil if none is being built.
// Its settings are the store's notes on it.
//
// Internal use only.
func (s *Snapshot) Staged(table string) *Table { return s.Stored(StagedName(table)) }

// StagedTables yields every next generation held.
//
// Internal use only.
func (s *Snapshot) StagedTables() iter.Seq[*Table] {
	return func(yield func(*Table) bool) {
		for t := range s.tables.all() {
			if !t.skipped && IsStaged(t.name) && !yield(t) {
				return
			}
		}
	}
}

// Switched returns a table as it would be if it took its next generation now.
//
// Internal use only.
func (s *Snapshot) Switched(table string) *Table {
	return s.Table(table).taking(table, s.Staged(table))
}

// WithoutStaged returns the snapshot less every next generation, for a restore.
//
// Internal use only.
func (s *Snapshot) WithoutStaged() *Snapshot {
	var names []string
	for t := range s.StagedTables() {
		names = append(names, t.name)
	}
	next := *s
	next.tables = s.tables.with(nil, names)
	return &next
}

// base returns the table that td edits, which may be nil.
func (s *Snapshot) base(td *TableDelta) *Table {
	own := s.tables.get(td.Name)
	switch {
	case !td.Take:
		return own
	case IsStaged(td.Name):
		return own.taking(td.Name, s.Table(TableOf(td.Name)))
	}
	return own.taking(td.Name, s.Staged(td.Name))
}

// taking returns t's name and settings over other's segments. Either may be nil.
func (t *Table) taking(name string, other *Table) *Table {
	var h *heading
	if t != nil {
		h = t.heading
	} else {
		h = newHeading(name, nil)
	}
	if other == nil {
		return newTable(h, tree{})
	}
	next := newTable(h, other.tree)
	next.origins = other.origins
	for kind := range indexKinds {
		next.indexes[kind].Store(other.lazy(kind))
	}
	return next
}

func (td *TableDelta) checkTake() error {
	if td.Take && (td.Drop || len(td.Remove)+len(td.Put) > 0) {
		return errors.New("Take cannot go with Drop, Remove or Put") //nolint:staticcheck // It names a field.
	}
	return nil
}

// What a table's delta starts from, as encoded. The last needs formatSizes.
const (
	fromItself = iota
	fromNothing
	fromCounterpart
)

func (td *TableDelta) start() byte {
	switch {
	case td.Drop:
		return fromNothing
	case td.Take:
		return fromCounterpart
	}
	return fromItself
}

// PeekTake is for the store. It reports in constant time whether an encoded delta
// changes no server, and has Take in its first table.
func PeekTake(b []byte) bool {
	d := newDecoder(b)
	d.format()
	d.Uint()    // the version
	d.fixed64() // the digest
	if servers, retired, tables := d.Uint(), d.Uint(), d.Uint(); servers+retired > 0 || tables == 0 {
		return false
	}
	d.Bytes()   // the name
	d.fixed64() // the digest
	return d.Uint() == fromCounterpart
}

// Has reports whether t has a segment with the id, start and partition of s.
//
// Internal use only.
func (t *Table) Has(s *Segment) bool {
	if t.Len() == 0 {
		return false
	}
	_, _, found := t.find(s.key())
	return found
}

// Besides yields the segments of t that another generation does not have.
//
// Internal use only.
func (t *Table) Besides(other *Table) iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		for theirs, ours := range t.ChangesSince(other) {
			if theirs != nil {
				continue
			}
			t.origins.fill(ours)
			if !yield(ours) {
				return
			}
		}
	}
}

// Switch is for the store. It is a table on either side of the delta in which it
// took its next generation. What the two have in common may be left out of both.
type Switch struct {
	Table         string
	Before, After *Table
}

// Switches returns those of d, given that it made after of s.
//
// Internal use only.
func (s *Snapshot) Switches(d *Delta, after *Snapshot) (switches []Switch) {
	for i := range d.Tables {
		if td := &d.Tables[i]; td.Take && !IsStaged(td.Name) {
			switches = append(switches, Switch{td.Name, s.Table(td.Name), after.Table(td.Name)})
		}
	}
	return switches
}

// NewSwitch makes a [Switch] of the segments that went and those that came.
func NewSwitch(table string, before, after []Segment) (Switch, error) {
	everyServer := &serverList{byID: make([]*Server, MaxServerID+1)}
	build := func(segments []Segment) (*Table, error) {
		return (*Table)(nil).apply(&TableDelta{Name: table, Put: segments}, everyServer, false, nil)
	}
	was, err := build(before)
	if err != nil {
		return Switch{}, err
	}
	is, err := build(after)
	return Switch{table, was, is}, err
}

// Edits yields, once for each name that the switch changed, the segment that had
// it and the one that has it. Nil stands for none.
func (w Switch) Edits() iter.Seq2[*Segment, *Segment] {
	return func(yield func(before, after *Segment) bool) {
		for before := range w.Before.Besides(w.After) {
			var after *Segment
			if s, found := w.After.Lookup(before.Name); found {
				after = &s
			}
			if !yield(before, after) {
				return
			}
		}
		for after := range w.After.Besides(w.Before) {
			if _, _, found := w.Before.lookup(after.Name); !found && !yield(nil, after) {
				return
			}
		}
	}
}

// Changes reports whether the switch changed what a name stands for.
func (w Switch) Changes(name string) bool {
	before, was := w.Before.Lookup(name)
	after, is := w.After.Lookup(name)
	return was != is || before.ID != after.ID
}
