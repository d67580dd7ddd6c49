// Package syntax reads, vets and writes SELECT statements with DuckDB's own parser, so the grammar that is checked is the one that runs.
package syntax

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

// Node is a part of a statement, as json_serialize_sql gives it. Its values are a Node, a []any, or a JSON scalar.
// It is a map, and not a struct for each kind, so that a field which this package does not know is still carried.
// Nodes are shared, and never changed.
type Node map[string]any

// Text returns a field that is a string, or "".
func (n Node) Text(field string) string {
	text, _ := n[field].(string)
	return text
}

// Is reports whether a field is true.
func (n Node) Is(field string) bool { return n[field] == true }

// Child returns a field that is a Node, or nil.
func (n Node) Child(field string) Node {
	child, _ := n[field].(Node)
	return child
}

// Len returns the length of a field that is a list.
func (n Node) Len(field string) int {
	list, _ := n[field].([]any)
	return len(list)
}

// Children returns a field that is a list of Nodes.
func (n Node) Children(field string) []Node { return items[Node](n[field]) }

// Names returns a field that is a list of identifiers, folded.
func (n Node) Names(field string) []string {
	names := items[string](n[field])
	for i, name := range names {
		names[i] = duck.Fold(name)
	}
	return names
}

func items[T any](value any) (found []T) {
	list, _ := value.([]any)
	for _, item := range list {
		if item, ok := item.(T); ok {
			found = append(found, item)
		}
	}
	return found
}

// List makes the value of a field that is a list.
func List[T any](items ...T) []any {
	list := make([]any, len(items))
	for i, item := range items {
		list[i] = item
	}
	return list
}

// Type is the kind of a query, a source, a modifier or an operator.
func (n Node) Type() string { return n.Text("type") }

// Class is the kind of an expression, and "" for anything else.
func (n Node) Class() string { return n.Text("class") }

// IsQuery reports whether n is a SELECT, a UNION or the like.
func (n Node) IsQuery() bool { return strings.HasSuffix(n.Type(), "_NODE") }

// IsSource reports whether n is something that FROM takes.
func (n Node) IsSource() bool {
	_, sampled := n["sample"]
	return sampled && !n.IsQuery()
}

// Function returns the folded name that n calls, or "".
func (n Node) Function() string { return duck.Fold(n.Text("function_name")) }

// Arguments returns those of a call.
func (n Node) Arguments() (arguments []Node) {
	for _, argument := range n.Children("arguments") {
		arguments = append(arguments, argument.Child("expression"))
	}
	return arguments
}

// Subquery returns the query of a subquery, whether that is an expression or a source.
func (n Node) Subquery() Node { return n.Child("subquery").Child("node") }

// With returns a copy with some fields replaced.
func (n Node) With(fields Node) Node {
	changed := maps.Clone(n)
	maps.Copy(changed, fields)
	return changed
}

// As returns an expression under another name, or none.
func (n Node) As(alias string) Node { return n.With(Node{"alias": alias}) }

// Key is equal for nodes that are written alike.
func (n Node) Key() string {
	text, _ := json.Marshal(n) // It came from JSON.
	return string(text)
}

// Walk visits each Node in value, parents first, and passes over the children of one for which visit returns false.
func Walk(value any, visit func(Node) (descend bool)) {
	switch value := value.(type) {
	case Node:
		if value != nil && visit(value) {
			for _, field := range value.branches() {
				Walk(value[field], visit)
			}
		}
	case []any:
		for _, item := range value {
			Walk(item, visit)
		}
	}
}

// Has reports whether any Node in value matches.
func Has(value any, match func(Node) bool) (found bool) {
	Walk(value, func(n Node) bool {
		found = found || match(n)
		return !found
	})
	return found
}

// Map returns n with each Node that is nearest below it put through change.
// Only what changes is copied, so the many rewritings of a large statement share its memory.
func (n Node) Map(change func(Node) Node) Node {
	fields := Node{}
	for _, field := range n.branches() {
		if value, changed := mapValue(n[field], change); changed {
			fields[field] = value
		}
	}
	if len(fields) == 0 {
		return n
	}
	return n.With(fields)
}

func mapValue(value any, change func(Node) Node) (_ any, changed bool) {
	switch value := value.(type) {
	case Node:
		if value != nil {
			after := change(value)
			return after, reflect.ValueOf(after).Pointer() != reflect.ValueOf(value).Pointer()
		}
	case []any:
		var list []any
		for i, item := range value {
			if after, changed := mapValue(item, change); changed {
				if list == nil {
					list = slices.Clone(value)
				}
				list[i] = after
			}
		}
		return list, list != nil
	}
	return nil, false
}

// branches returns the fields that may hold Nodes. They are sorted, so that one statement always gives one plan.
func (n Node) branches() (fields []string) {
	for field, value := range n {
		switch value.(type) {
		case Node, []any:
			fields = append(fields, field)
		}
	}
	slices.Sort(fields)
	return fields
}
