package syntax

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

// Column refers to a column, by its name or by its source's and its own.
func Column(path ...string) Node {
	return Node{"class": "COLUMN_REF", "type": "COLUMN_REF", "column_names": List(path...)}
}

// Star is *, or with a source's name, its columns alone.
func Star(source string) Node {
	return Node{"class": "STAR", "type": "STAR", "relation_name": source, "columns": false}
}

func literal(kind, text string) Node {
	return Node{"class": "CONSTANT", "type": "VALUE_CONSTANT", "literal": Node{"kind": kind, "text": text}}
}

// String is a literal whose type comes from where it stands.
func String(text string) Node { return literal("STRING", text) }

// Integer is a literal, or in GROUP BY and the like, the number of a selected item.
func Integer(n int64) Node { return literal("INTEGER", strconv.FormatInt(n, 10)) }

// Number is a literal that is written as in JSON.
func Number(text string) Node {
	if strings.ContainsAny(text, ".eE") {
		return literal("NUMERIC", text)
	}
	return literal("INTEGER", text)
}

// Null is the literal.
func Null() Node { return literal("NULL_LITERAL", "") }

// Literal returns the text of a literal of one kind, such as STRING or INTEGER.
func (n Node) Literal(kind string) (text string, ok bool) {
	return n.Child("literal").Text("text"), n.Child("literal").Text("kind") == kind
}

// Cast converts to a type whose name is one word.
func Cast(value Node, kind string) Node { return cast(value, typeNamed(kind)) }

// CastToList converts to a list of such a type.
func CastToList(value Node, item string) Node {
	return cast(value, typeNamed("list").With(Node{"children": List(typeNamed(item))}))
}

func cast(value, kind Node) Node {
	return Node{"class": "CAST", "type": "OPERATOR_CAST", "child": value, "try_cast": false, "type_expr": kind}
}

func typeNamed(name string) Node {
	return Node{"class": "TYPE", "type": "TYPE", "type_name": name, "qualified_name": Node{"path": List(name)}}
}

// Call calls a function. An argument's alias is its name.
func Call(name string, arguments ...Node) Node {
	named := make([]any, len(arguments))
	for i, argument := range arguments {
		named[i] = Node{"name": argument.Text("alias"), "expression": argument}
	}
	return Node{
		"class": "FUNCTION", "type": "FUNCTION", "function_name": name, "qualified_name": Node{"path": List(name)}, "arguments": named,
		"order_bys": Node{"type": "ORDER_MODIFIER"}, "distinct": false, "is_operator": false, "export_state": false, "is_legacy_function_call": false,
	}
}

// In is `value IN (list)`.
func In(value Node, list ...Node) Node {
	return Node{"class": "OPERATOR", "type": "COMPARE_IN", "children": List(append([]Node{value}, list...)...)}
}

// And joins conditions. It is nil for none.
func And(conditions []Node) Node {
	switch len(conditions) {
	case 0:
		return nil
	case 1:
		return conditions[0]
	}
	return Node{"class": "CONJUNCTION", "type": "CONJUNCTION_AND", "children": List(conditions...)}
}

// Conditions is the reverse of [And].
func Conditions(n Node) (conditions []Node) {
	if n == nil {
		return nil
	}
	if n.Type() != "CONJUNCTION_AND" {
		return []Node{n}
	}
	for _, child := range n.Children("children") {
		conditions = append(conditions, Conditions(child)...)
	}
	return conditions
}

// Table is a source.
func Table(name, alias string) Node {
	return Node{"type": "BASE_TABLE", "sample": nil, "alias": alias, "table_name": name, "qualified_name": Node{"path": List(name)}}
}

// Derived makes a query into a source.
func Derived(query Node, alias string) Node {
	return Node{"type": "SUBQUERY", "sample": nil, "alias": alias, "subquery": Node{"node": query}}
}

// SideBySide is a source that pairs the first rows of two others, then their second rows, and so on.
func SideBySide(left, right Node) Node {
	return Node{"type": "JOIN", "sample": nil, "left": left, "right": right, "join_type": "INNER", "ref_type": "POSITIONAL", "delim_flipped": false, "is_implicit": false}
}

// Select is a query with no other clause.
func Select(items []Node, from Node) Node {
	return Node{"type": "SELECT_NODE", "cte_map": Node{}, "select_list": List(items...), "from_table": from, "aggregate_handling": "STANDARD_HANDLING"}
}

// NoSource is the FROM of a query that has none.
func NoSource() Node { return Node{"type": "EMPTY", "sample": nil} }

// WithGroupsBeside returns a query with more groups. Each is in the sets that have the group at its place in more, where nil adds none.
func (n Node) WithGroupsBeside(more []Node) Node {
	groups, added := n.Children("group_expressions"), map[string]int{}
	for at, group := range more {
		if group != nil {
			added[strconv.Itoa(at)], groups = len(groups), append(groups, group)
		}
	}
	if len(added) == 0 {
		return n
	}
	var sets []any
	for _, set := range items[[]any](n["group_sets"]) {
		var own, beside []json.Number
		for _, member := range set {
			own = append(own, json.Number(fmt.Sprint(member)))
			if at, ok := added[fmt.Sprint(member)]; ok {
				beside = append(beside, json.Number(strconv.Itoa(at)))
			}
		}
		sets = append(sets, List(append(own, beside...)...))
	}
	if n = n.With(Node{"group_expressions": List(groups...), "group_sets": sets}); len(sets) > 1 {
		return groupsInOrderOfUse(n)
	}
	return n
}
