// Package premise judges work that was prepared on one version against what has
// been committed since.
//
//	       prepared here          history's head       the true head
//	log ────────o──────────────────────o────────────────────o
//	            └── [Later] tells a job what to leave ──┘
//	            └── [Guard] refuses a change, in the sequencer's queue ──┘
//
// A job is an import or a revert: many changes, worked out on any member. Both
// types go by one account of what a version changed, which is [Job.Changed]. Only the
// guard sees the true head, so only its verdict counts. Later saves a job from
// sending what would be refused.
package premise

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

type kind uint8

const (
	segment kind = iota
	replicas
	moves
	imported
	joined
	setting
	server
	table
	contents
)

// Subject is one thing that a version can change, and an op can rest on.
type Subject struct {
	kind        kind
	table, name string
	id          placement.SegmentID
}

// Segment is one segment. For a plain change that takes in its replicas, and for a job it does not.
func Segment(table, name string) Subject { return Subject{kind: segment, table: table, name: name} }

// Replicas is where a segment's data is kept, for as long as it has the given id.
func Replicas(table, name string, id placement.SegmentID) Subject {
	return Subject{kind: replicas, table: table, name: name, id: id}
}

// Moves changes, for a job, with the replicas of any segment of a table.
func Moves(table string) Subject { return Subject{kind: moves, table: table} }

// Imported changes, for a job, when an import gives a table a new segment.
func Imported(table string) Subject { return Subject{kind: imported, table: table} }

// Joined changes when a table is joined as a half of a hybrid table, anew or in another way.
func Joined(half string) Subject { return Subject{kind: joined, table: half} }

// Setting is one setting of a table.
func Setting(table, key string) Subject { return Subject{kind: setting, table: table, name: key} }

// Server is what writers have said of a server. Its coming and going is not.
func Server(name string) Subject { return Subject{kind: server, name: name} }

// Table changes when the table is dropped, and only then.
func Table(name string) Subject { return Subject{kind: table, table: name} }

// Contents changes with anything in the table.
func Contents(table string) Subject { return Subject{kind: contents, table: table} }

// Within returns the table that s is in, as a subject.
func (s Subject) Within() (_ Subject, ok bool) { return Table(s.table), s.kind != server }

func (s Subject) String() string {
	switch s.kind {
	case segment, replicas:
		return fmt.Sprintf("segment %q of table %q", s.name, s.table)
	case moves:
		return fmt.Sprintf("the servers of a segment of table %q", s.table)
	case setting:
		return fmt.Sprintf("setting %q of table %q", s.name, s.table)
	case server:
		return fmt.Sprintf("server %q", s.name)
	}
	return fmt.Sprintf("table %q", s.table)
}

// Edit is what a version did to one segment. Nil stands for absent.
type Edit struct {
	history.Ref
	Before, After *placement.Segment
}

// SameData reports whether the edit left the segment's data as it was.
func (e Edit) SameData() bool {
	return e.Before != nil && e.After != nil && e.Before.ID == e.After.ID
}

// Edits yields each segment that a version changed, once.
func Edits(step history.Step) iter.Seq[Edit] {
	return func(yield func(Edit) bool) {
		for _, w := range step.Switches {
			for before, after := range w.Edits() {
				if !yield(Edit{history.Ref{Table: w.Table, Name: cmp.Or(before, after).Name}, before, after}) {
					return
				}
			}
		}
		put := map[history.Ref]*placement.Segment{}
		for _, t := range step.Delta.Tables {
			for i := range t.Put {
				put[history.Ref{Table: t.Name, Name: t.Put[i].Name}] = &t.Put[i]
			}
		}
		for ref, old := range step.Overwritten() {
			if !yield(Edit{ref, old, put[ref]}) {
				return
			}
			delete(put, ref)
		}
		for ref, added := range put {
			if !yield(Edit{ref, nil, added}) {
				return
			}
		}
	}
}

// BesidesSegments returns all else that a version changed.
func BesidesSegments(step history.Step) (changed []Subject) {
	if step.Writer != observer {
		// A new server is only in the delta, and a retired one only in the undo record.
		for _, servers := range [...][]placement.Server{step.Delta.Servers, step.Before.Servers} {
			for _, s := range servers {
				changed = append(changed, Server(s.Name))
			}
		}
	}
	before := map[string]placement.Attrs{}
	for _, t := range step.Before.Tables {
		before[t.Name] = t.Settings
	}
	for _, t := range step.Delta.Tables {
		if t.Drop {
			changed = append(changed, Table(t.Name))
		}
		if t.Drop || t.Settings != nil {
			for _, key := range DifferingKeys(before[t.Name], t.Settings) {
				changed = append(changed, Setting(t.Name, key))
			}
		}
		if history, live, isHybrid := plan.HalvesOf(t.Settings); isHybrid && hybrid.Joins(before[t.Name], t.Settings) {
			changed = append(changed, Joined(history), Joined(live))
		}
		changed = append(changed, Contents(t.Name))
	}
	return changed
}

// DifferingKeys returns the keys whose values differ, in no order.
func DifferingKeys(a, b placement.Attrs) (keys []string) {
	for key, value := range a {
		if b[key] != value {
			keys = append(keys, key)
		}
	}
	for key := range b {
		if _, ok := a[key]; !ok {
			keys = append(keys, key)
		}
	}
	return keys
}
