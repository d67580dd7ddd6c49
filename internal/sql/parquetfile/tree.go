package parquetfile

import (
	"errors"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// Nesting is how a field holds others. It is empty for one that holds none.
type Nesting string

// The nestings.
const (
	Struct Nesting = "struct"
	List   Nesting = "list"
	Map    Nesting = "map"
)

// Field is a column or a part of one, without the groups that Parquet puts around a list's elements and a map's entries.
type Field struct {
	Name string
	// ID is 0 if it has none.
	ID     int
	Nested Nesting
	// Fields are a struct's, a list's element, or a map's key and value.
	Fields []Field
	// Kind is empty for a field with others in it.
	Kind Kind
}

var errSchema = errors.New("its schema is damaged, or nested too deeply")

// Fields returns the file's columns.
func (f *Footer) Fields() ([]Field, error) {
	root, _, err := fieldAt(f.Schema, 0)
	return root.Fields, err
}

// fieldAt reads the first element and those in it, and returns the ones after.
func fieldAt(elements []format.SchemaElement, depth int) (_ Field, rest []format.SchemaElement, _ error) {
	if len(elements) == 0 || depth > mostDepth {
		return Field{}, nil, errSchema
	}
	e, rest := &elements[0], elements[1:]
	f := Field{Name: e.Name, ID: max(0, int(e.FieldID))}
	nested := nestingOf(e)
	for range e.NumChildren.V {
		member, after, err := fieldAt(rest, depth+1)
		if err != nil {
			return f, nil, err
		}
		if nested == Struct && rest[0].RepetitionType.V == format.Repeated { // The oldest form of a list.
			member = Field{Name: member.Name, ID: member.ID, Nested: List, Fields: []Field{member}}
		}
		f.Fields, rest = append(f.Fields, member), after
	}
	if len(f.Fields) == 0 {
		f.Kind = kindOf(e)
		return f, rest, nil
	}
	f.Nested = nested
	switch inner := f.Fields[0]; {
	case nested == Map && len(inner.Fields) != 2:
		return f, nil, errSchema
	case nested == Map, nested == List && len(inner.Fields) == 1 && inner.Name != "array" && inner.Name != f.Name+"_tuple":
		f.Fields = inner.Fields // In an older list the repeated field is itself the element.
	}
	return f, rest, nil
}

func nestingOf(e *format.SchemaElement) Nesting {
	_, isList := e.LogicalType.Value.(*format.ListType)
	_, isMap := e.LogicalType.Value.(*format.MapType)
	switch {
	case isList, e.ConvertedType.V == deprecated.List:
		return List
	case isMap, e.ConvertedType.V == deprecated.Map:
		return Map
	}
	return Struct
}
