package history

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// Undo encodes what d, once sealed, overwrites in before, as a delta that is
// never applied:
//
//	Servers   each changed or retired server, as it was
//	Retire    each server that is new
//	Drop      set for a table that is new
//	Settings  a table's settings, if d replaces them or drops the table
//	Put       each replaced or removed segment, as it was
//
// New segments are not listed, so most adds need no bytes at all.
func Undo(before *placement.Snapshot, d *placement.Delta) ([]byte, error) {
	var undo placement.Delta
	for _, s := range d.Servers {
		if old, ok := before.Server(s.ID); ok {
			undo.Servers = append(undo.Servers, old)
		} else {
			undo.Retire = append(undo.Retire, s.ID)
		}
	}
	for _, id := range d.Retire {
		if old, ok := before.Server(id); ok {
			undo.Servers = append(undo.Servers, old)
		}
	}
	for i := range d.Tables {
		if u := undoTable(before.Stored(d.Tables[i].Name), &d.Tables[i]); u.Drop || u.Settings != nil || len(u.Put) > 0 {
			undo.Tables = append(undo.Tables, u)
		}
	}
	if len(undo.Servers)+len(undo.Retire)+len(undo.Tables) == 0 {
		return nil, nil
	}
	return undo.AppendRecord(make([]byte, 0, 256))
}

func undoTable(old *placement.Table, d *placement.TableDelta) placement.TableDelta {
	undo := placement.TableDelta{Name: d.Name, Drop: old == nil}
	if old == nil {
		return undo
	}
	if d.Drop || d.Settings != nil {
		if undo.Settings = old.Settings(); undo.Settings == nil {
			undo.Settings = placement.Attrs{}
		}
	}
	if d.Drop && placement.IsStaged(d.Name) {
		return undo // Nothing in it was ever shown.
	}
	if d.Drop {
		undo.RecordAll(old)
		return undo
	}
	most := min(old.Len(), len(d.Remove)+len(d.Put))
	for s := range d.Overwritten(old) {
		if undo.Put == nil {
			undo.Put = make([]placement.Segment, 0, most)
		}
		undo.Put = append(undo.Put, s)
	}
	return undo
}

// Step is an entry, decoded.
type Step struct {
	Meta
	Delta  *placement.Delta
	Before *placement.Delta // As [Undo] describes.
	// Switches has the segments of each table that took its next generation.
	// Those are in neither delta.
	Switches []placement.Switch

	unread iter.Seq2[string, *placement.Segment] // Before's puts, if it comes without them.
}

// Decode opens an entry, and leaves out what it staged. One that drops a table is opened as by [Scan].
func Decode(e logentry.Entry) (Step, error) {
	s, err := decodeWhole(e)
	if err != nil {
		return Step{}, err
	}
	return s.shown(e)
}

// Scan is [Decode] for a read, whose memory is bounded. Before comes without any Put, since
// for a table that was dropped those are the whole table. [Step.Overwritten] yields them.
func Scan(e logentry.Entry) (Step, error) {
	s, err := decode(e, func(*placement.Delta) bool { return true })
	if err != nil {
		return Step{}, err
	}
	return s.shown(e)
}

// shown leaves out what the step of e staged, and adds what it switched.
func (s Step) shown(e logentry.Entry) (_ Step, err error) {
	staged := func(td placement.TableDelta) bool { return placement.IsStaged(td.Name) }
	s.Delta.Tables = slices.DeleteFunc(s.Delta.Tables, staged)
	s.Before.Tables = slices.DeleteFunc(s.Before.Tables, staged)
	if e.Switches != nil {
		s.Switches, err = e.Switches()
	}
	return s, err
}

func decodeWhole(e logentry.Entry) (Step, error) { return decode(e, dropsATable) }

func dropsATable(d *placement.Delta) bool {
	return slices.ContainsFunc(d.Tables, func(td placement.TableDelta) bool { return td.Drop })
}

// decode leaves Before's puts unread if scans says so of the entry's delta.
func decode(e logentry.Entry, scans func(*placement.Delta) bool) (s Step, err error) {
	s.Before = new(placement.Delta)
	if s.Meta, err = DecodeMeta(e.Meta); err == nil {
		s.Delta, err = placement.DecodeDelta(e.Delta)
	}
	switch {
	case err != nil || len(s.Undo) == 0:
	case scans(s.Delta):
		s.Before, s.unread, err = placement.ScanDelta(s.Undo)
	default:
		s.Before, err = placement.DecodeDelta(s.Undo)
	}
	if err != nil {
		return Step{}, fmt.Errorf("version %d: %w", e.Version, err)
	}
	return s, nil
}

// Overwritten yields each segment that the step replaced or removed, other than by a switch, as it was.
func (s Step) Overwritten() iter.Seq2[Ref, *placement.Segment] {
	return func(yield func(Ref, *placement.Segment) bool) {
		if s.unread != nil {
			for table, old := range s.unread {
				if !placement.IsStaged(table) && !yield(Ref{table, old.Name}, old) {
					return
				}
			}
		}
		for _, t := range s.Before.Tables {
			for i := range t.Put {
				if !yield(Ref{t.Name, t.Put[i].Name}, &t.Put[i]) {
					return
				}
			}
		}
	}
}

// Ref names a segment.
type Ref struct{ Table, Name string }

// Compare orders by table, then name.
func (r Ref) Compare(other Ref) int {
	return cmp.Or(strings.Compare(r.Table, other.Table), strings.Compare(r.Name, other.Name))
}

// Touched yields each segment that the step changed, some more than once. The
// first time, it comes with what it was before, or nil if it was new.
func (s Step) Touched() iter.Seq2[Ref, *placement.Segment] {
	return func(yield func(Ref, *placement.Segment) bool) {
		for _, w := range s.Switches {
			for before, after := range w.Edits() {
				if !yield(Ref{w.Table, cmp.Or(before, after).Name}, before) {
					return
				}
			}
		}
		for ref, old := range s.Overwritten() {
			if !yield(ref, old) {
				return
			}
		}
		for _, t := range s.Delta.Tables {
			for i := range t.Put {
				if !yield(Ref{t.Name, t.Put[i].Name}, nil) {
					return
				}
			}
		}
	}
}

// Touches reports whether the step changed a segment.
func (s Step) Touches(ref Ref) bool {
	for _, w := range s.Switches {
		if w.Table == ref.Table {
			return w.Changes(ref.Name)
		}
	}
	s.Switches = nil
	for touched := range s.Touched() {
		if touched == ref {
			return true
		}
	}
	return false
}
