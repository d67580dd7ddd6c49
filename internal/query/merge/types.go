package merge

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/query/columns"
)

// types is what results in Arrow's format have said of their columns.
type types struct {
	byName map[string]declared
	// untyped is set once a row has come as JSON.
	untyped bool
}

type declared struct {
	columns.Type      // the widest of its kind
	disputed     bool // another result has another
}

// hasUnit reports whether a type's numbers mean nothing beside those of any other.
func hasUnit(t columns.Type) bool { return t.Kind == columns.Date || t.Kind == columns.Timestamp }

func widest(t columns.Type) columns.Type {
	switch t.Kind {
	case columns.Int, columns.Uint, columns.Float:
		t.Width = 8
	case columns.Decimal:
		t.Width = 16
	case columns.Text:
		t.Width = 4 // enough for MaxMemory
	}
	return t
}

var errFields = fmt.Errorf("merge: the rows have over %d columns between them", columns.MostFields)

// note takes in one result's schema.
func (ts *types) note(fields []columns.Field, spec *Spec) error {
	if ts.byName == nil {
		ts.byName = map[string]declared{}
	}
	for _, f := range fields {
		if _, named := spec.byName[f.Name]; !named && !spec.whole() {
			continue
		}
		t := widest(f.Type)
		switch known := ts.byName[f.Name].Type; {
		case known.Kind == columns.Null:
			ts.byName[f.Name] = declared{Type: t}
		case known == t || t.Kind == columns.Null:
		case hasUnit(known) || hasUnit(t):
			return fmt.Errorf("merge: column %.60q is %v in one result, and %v in another", f.Name, known, t)
		default:
			ts.byName[f.Name] = declared{known, true}
		}
	}
	if len(ts.byName) > columns.MostFields {
		return errFields
	}
	return nil
}

// check judges all the results together.
func (ts *types) check() error {
	for name, t := range ts.byName {
		if ts.untyped && hasUnit(t.Type) {
			return fmt.Errorf("merge: column %.60q is %v in one result, and another is JSON, which has no such type", name, t.Type)
		}
	}
	return nil
}

// agreed returns the type that every result gave a column, or else the null type.
func (ts *types) agreed(name string) columns.Type {
	if t := ts.byName[name]; !t.disputed && !ts.untyped {
		return t.Type
	}
	return columns.Type{}
}

func (ts *types) reset() {
	clear(ts.byName)
	ts.untyped = false
}
