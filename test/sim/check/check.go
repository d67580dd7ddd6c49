// Package check judges the record of a simulation. It imports nothing of the product.
package check

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/test/sim/model"
)

// Kind names a promise that was broken.
type Kind string

// The kinds of violation.
const (
	LastCopy       Kind = "last-copy"        // The store gave up rows that no other disk had.
	LastServedCopy Kind = "last-served-copy" // It gave up rows that only stopped servers or absent volumes had.
	ReadTwice      Kind = "read-twice"       // An answer has a row twice.
	Unread         Kind = "unread"           // An answer lacks a row that no write deleted, and does not say so.
	Unwritten      Kind = "unwritten"        // An answer has a row that was deleted, or whose write was refused.
	CommittedTwice Kind = "committed-twice"  // A change and its repeat got different versions.
	Denied         Kind = "denied"           // The repeat of a committed change got a final refusal.
	Behind         Kind = "behind"           // An answer's version is below one that it must have reached.
	LeasedCopy     Kind = "leased-copy"      // The store unloaded a replica of a leased version.
	Unfixed        Kind = "unfixed"          // The answer for a named version is of another, or has rows that may change.
)

// Violation is one broken promise.
type Violation struct {
	Kind   Kind
	Table  string // Empty if it concerns none.
	Detail string
}

func (v Violation) String() string { return fmt.Sprintf("%s [%s]: %s", v.Kind, v.Table, v.Detail) }

// All returns the first violation of each kind in each table. Later ones mostly follow from it.
func All(r model.Record) []Violation {
	j := &judge{Record: r, effects: effectsOf(r.Writes)}
	j.copies()
	j.leases()
	j.repeats()
	j.versions()
	j.rows()
	return j.found
}

type judge struct {
	model.Record
	effects map[*model.Row][]*effect
	found   []Violation
}

func (j *judge) report(kind Kind, table, format string, args ...any) {
	if !slices.ContainsFunc(j.found, func(v Violation) bool { return v.Kind == kind && v.Table == table }) {
		j.found = append(j.found, Violation{kind, table, fmt.Sprintf(format, args...)})
	}
}

func (j *judge) repeats() {
	for _, w := range j.Writes {
		if len(w.Versions) > 1 {
			j.report(CommittedTwice, "", "%s was acknowledged as versions %v", w.Name, w.Versions)
		}
		if w.Denied {
			j.report(Denied, "", "%s was acknowledged as version %d, and its repeat was refused", w.Name, w.By)
		}
	}
}

// versions relies on each router's being asked one query at a time.
func (j *judge) versions() {
	served := map[string]uint64{}
	for _, a := range j.Answers {
		if a.Named != 0 {
			continue
		}
		if a.Version < served[a.Router] {
			j.report(Behind, "", "%s went back from version %d to %d at %s", a.Router, served[a.Router], a.Version, model.Clock(a.Asked))
		}
		served[a.Router] = a.Version
		for _, w := range j.Writes {
			if w.Outcome == model.Done && w.By > a.Version && w.Heard.Before(a.Fresh) {
				j.report(Behind, "", "%s took version %d for fresh at %s, after %s had got %d", a.Router, a.Version, model.Clock(a.Fresh), w.Name, w.By)
			}
		}
	}
}
