package syntax

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Parameter returns the number of a parameter such as $1, or 0 for any other Node.
func (n Node) Parameter() int {
	number, err := strconv.ParseUint(n.Text("identifier"), 10, 16)
	if n.Class() != "PARAMETER" || err != nil {
		return 0
	}
	return int(number)
}

// Fill gives parameters their values, $1 first.
func Fill(query Node, values []Node) (_ Node, err error) {
	// DuckDB would print only what comes before it.
	if Has(List(values...), func(n Node) bool { return strings.ContainsRune(n.Text("text"), 0) }) {
		return nil, &Invalid{"a parameter cannot hold a zero byte"}
	}
	added := 0 // It is counted first, since each place may copy its value.
	var fill func(n Node) Node
	fill = func(n Node) Node {
		switch number := n.Parameter(); {
		case added > MaxSize:
			return n
		case n.IsQuery() && picksByParameter(n):
			err = &Invalid{"a parameter cannot be a whole item of ORDER BY, GROUP BY or DISTINCT ON"}
			return n
		case n.Class() == "CAST" && n.Child("child").Parameter() > 0:
			return ExactCast(n.Map(fill))
		case n.Class() != "PARAMETER":
			return plainIn(n, n.Map(fill))
		case number == 0 || number > len(values):
			err = &Invalid{fmt.Sprintf("parameter $%s has no value", n.Text("identifier"))}
			return n
		default:
			added += Size(values[number-1])
			return values[number-1].As(n.Text("alias"))
		}
	}
	if query = fill(query); added > MaxSize || Size(query) > MaxSize {
		return nil, ErrSize
	}
	return query, err
}

// picksByParameter reports whether a query has a parameter where a literal would be the number of a selected item. DuckDB rejects that too.
func picksByParameter(query Node) bool {
	items := query.Children("group_expressions")
	for _, modifier := range query.Children("modifiers") {
		items = append(items, modifier.Children("distinct_on_targets")...)
		for _, order := range modifier.Children("orders") {
			items = append(items, order.Child("expression"))
		}
	}
	return slices.ContainsFunc(items, func(item Node) bool {
		return item.Parameter() > 0 || item.Class() == "COLLATE" && item.Child("child").Parameter() > 0
	})
}

// plainIn turns `x = ANY($1)`, once it is filled with a list, into `x IN (...)`, by which segments can be pruned.
func plainIn(written, filled Node) Node {
	if written.AnyOf().Parameter() == 0 {
		return filled
	}
	list := filled.AnyOf()
	if list.Function() != "list_value" || list.Len("arguments") == 0 {
		return filled
	}
	return In(filled.Child("child"), list.Arguments()...).As(filled.Text("alias"))
}

// AnyOf returns the list in `x = ANY(list)`, which DuckDB parses as a subquery, or nil.
func (n Node) AnyOf() Node {
	if n.Text("subquery_type") != "ANY" || n.Text("comparison_type") != "COMPARE_EQUAL" {
		return nil
	}
	query := n.Subquery()
	items := query.Children("select_list")
	bare := query.Child("from_table").Type() == "EMPTY" && query.Len("modifiers")+query.Len("group_sets") == 0 &&
		query.Child("where_clause") == nil && query.Child("having") == nil && query.Child("qualify") == nil
	if !bare || len(items) != 1 || items[0].Function() != "unnest" || items[0].Len("arguments") != 1 {
		return nil
	}
	return items[0].Arguments()[0]
}
