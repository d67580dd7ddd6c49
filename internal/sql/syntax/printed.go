package syntax

// Some trees mean the same after they are printed and parsed, and yet differ. This file gives both one form,
// so that any difference which is left is one of meaning.

import (
	"encoding/json"
	"slices"
	"strings"
)

func asPrinted(n Node) Node {
	switch {
	case n.Is("is_operator") && strings.HasSuffix(n.Function(), "like_escape"):
		return n.With(Node{"is_operator": false})
	case n.Is("has_ignore_nulls") && !n.Is("ignore_nulls"): // RESPECT NULLS
		return n.With(Node{"has_ignore_nulls": false})
	case n.Function() == "struct_pack" && n.Len("arguments") > 0:
		return withFieldAliases(n)
	case n.Len("group_sets") > 1:
		return groupsInOrderOfUse(n)
	case n.Class() == "STAR":
		return withSortedLists(n)
	case n.IsSource():
		return bareValues(n)
	}
	return n
}

// withSortedLists is for the EXCLUDE, REPLACE and RENAME of a star, which DuckDB keeps in no order.
func withSortedLists(star Node) Node {
	key := func(item any) string {
		if pair, _ := item.(Node); pair["key"] != nil {
			item = pair["key"]
		}
		return Node{"key": item}.Key()
	}
	for _, field := range []string{"exclude_list", "qualified_exclude_list", "replace_list", "rename_list"} {
		if list, _ := star[field].([]any); len(list) > 1 {
			sorted := slices.SortedFunc(slices.Values(list), func(a, b any) int { return strings.Compare(key(a), key(b)) })
			star = star.With(Node{field: sorted})
		}
	}
	return star
}

// withFieldAliases is for the struct that DuckDB makes of `[x FOR x IN list IF test]`. Once printed, its fields have their names as aliases too.
func withFieldAliases(call Node) Node {
	var fields []Node
	for _, field := range call.Children("arguments") {
		if value := field.Child("expression"); value.Text("alias") == "" {
			field = field.With(Node{"expression": value.As(field.Text("name"))})
		}
		fields = append(fields, field)
	}
	return call.With(Node{"arguments": List(fields...)})
}

// groupsInOrderOfUse is for such as `ROLLUP (a), b`, which is printed as `GROUPING SETS ((b), (a, b))`.
func groupsInOrderOfUse(query Node) Node {
	// With no arguments, grouping() shows the order.
	if Has(query, func(n Node) bool { return n.Type() == "GROUPING_FUNCTION" && n.Len("children") == 0 }) {
		return query
	}
	written, places := query.Children("group_expressions"), map[int64]int{}
	var groups, sets []any
	for _, set := range items[[]any](query["group_sets"]) {
		var members []int
		for _, member := range items[json.Number](set) {
			old, _ := member.Int64() // DuckDB wrote it.
			if _, placed := places[old]; !placed {
				places[old] = len(groups)
				groups = append(groups, written[old])
			}
			members = append(members, places[old])
		}
		slices.Sort(members)
		sets = append(sets, List(members...))
	}
	return query.With(Node{"group_expressions": List(groups...), "group_sets": sets})
}

// bareValues takes away the `SELECT *` that a VALUES list gains each time that it is printed and parsed.
func bareValues(source Node) Node {
	query := source.Subquery()
	list, selected := query.Child("from_table"), query.Children("select_list")
	if list.Type() == "EXPRESSION_LIST" && source.Text("alias") == list.Text("alias") && source.SaysOnly("type", "alias", "subquery") &&
		query.SaysOnly("type", "select_list", "from_table", "aggregate_handling") && query.Text("aggregate_handling") == "STANDARD_HANDLING" &&
		len(selected) == 1 && selected[0].Class() == "STAR" && selected[0].SaysOnly("class", "type") {
		return list
	}
	return source
}

// SaysOnly reports whether all of n's other fields are empty.
func (n Node) SaysOnly(fields ...string) bool {
	for field, value := range n {
		var empty bool
		switch value := value.(type) {
		case Node:
			empty = value.SaysOnly()
		case []any:
			empty = len(value) == 0
		default:
			empty = value == nil || value == "" || value == false
		}
		if !empty && !slices.Contains(fields, field) {
			return false
		}
	}
	return true
}
