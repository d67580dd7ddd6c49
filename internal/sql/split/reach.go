package split

// This file tells which expressions some of a statement's texts can reach.
// A text reaches the calls around it, and the columns that are made from those. One that only picks or orders rows reaches nothing.
// Columns are told apart by name, since the statement is not yet bound.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

type reach struct {
	isText  func(syntax.Node) bool
	columns map[string]bool // the names of those that are reached
	sources map[string]bool // for the name of each, whether any of its columns is
	bare    map[string]bool // the names that are cast to a time with no source's name before them
	unnamed bool            // Only binding would tell a reached column's name, so it could be any.
	present bool            // The statement has such a text.
	grew    bool
}

func (p *planner) reachOf(query syntax.Node, isText func(syntax.Node) bool) *reach {
	r := &reach{isText: isText, columns: map[string]bool{}, sources: map[string]bool{}, bare: map[string]bool{}}
	r.present = syntax.Has(query, isText)
	for r.grew = r.present; r.grew; {
		r.grew = false
		syntax.Walk(query, func(n syntax.Node) bool {
			r.learn(n)
			return !p.stopped()
		})
	}
	return r
}

// has reports whether a text can be in the value of an expression, or in a column of a query or a source.
func (r *reach) has(n syntax.Node) (found bool) {
	switch {
	case !r.present:
		return false
	case r.isText(n):
		return true
	case n == nil, givesNoText(n):
		return false
	case n.Class() == "COLUMN_REF":
		return r.hasColumn(n.Names("column_names"))
	case n.Class() == "POSITIONAL_REFERENCE", n.Class() == "STAR" && n.Is("columns"):
		return len(r.columns) > 0
	case n.Type() == "BASE_TABLE":
		return r.sources[duck.Fold(n.Text("table_name"))]
	case n.Type() == "SELECT_NODE":
		items := n.Children("select_list")
		return slices.ContainsFunc(items, r.has) || hasStar(n["select_list"]) && r.has(n.Child("from_table"))
	}
	for field, value := range n {
		if !slices.Contains(steering, field) {
			syntax.Walk(value, func(child syntax.Node) bool {
				found = found || r.has(child)
				return false
			})
		}
	}
	return found
}

// steering lists the fields whose values are no part of their node's.
var steering = []string{"when_expr", "filter", "filter_expr", "order_bys", "orders", "partitions", "condition", "modifiers", "cte_map"}

func givesNoText(n syntax.Node) bool {
	return isClass("COMPARISON", "CONJUNCTION", "BETWEEN")(n) || castsToTimes(n)
}

func castsToTimes(n syntax.Node) bool {
	_, depth := n.TimeListCast()
	return depth > 0 || n.TimeCast() != ""
}

func (r *reach) hasColumn(path []string) bool {
	last := path[len(path)-1]
	// GROUP BY must still match `e.ts::date` with `ts::date`, so those are treated alike.
	if reached, isSource := r.sources[path[0]]; isSource && !reached && len(path) > 1 && !r.columns[path[0]] && !r.bare[last] {
		return false
	}
	namedForCall := r.columns[""] && strings.Contains(last, "(")
	return r.unnamed || namedForCall || r.sources[last] || slices.ContainsFunc(path, func(name string) bool { return r.columns[name] })
}

// hasAt is has for one column of a query or a source.
func (r *reach) hasAt(n syntax.Node, i int) bool {
	switch items := n.Children("select_list"); {
	case n.Type() == "SUBQUERY":
		return r.hasAt(n.Subquery(), i)
	case n.Type() == "SET_OPERATION_NODE" && n.Text("setop_type") != "UNION_BY_NAME":
		return slices.ContainsFunc(selectsOf(n), func(side syntax.Node) bool { return r.hasAt(side, i) })
	case i < len(items) && !slices.ContainsFunc(items[:i+1], mayBeSeveral):
		return r.has(items[i])
	case len(items) == 1 && isWholeStar(items[0]):
		return r.hasAt(n.Child("from_table"), i)
	case n.Type() == "EXPRESSION_LIST":
		rows, _ := n["values"].([]any)
		return slices.ContainsFunc(rows, func(row any) bool {
			cells := syntax.Node{"row": row}.Children("row")
			return i < len(cells) && r.has(cells[i])
		})
	}
	return r.has(n)
}

func isWholeStar(item syntax.Node) bool {
	return item.Class() == "STAR" && !item.Is("columns") && item.Text("relation_name") == "" &&
		item.Len("exclude_list")+item.Len("qualified_exclude_list")+item.Len("replace_list") == 0
}

func mayBeSeveral(item syntax.Node) bool { return hasStar(item) || item.Function() == "unnest" }

// selectsOf returns the sides of a set operation, and theirs.
func selectsOf(query syntax.Node) (selects []syntax.Node) {
	syntax.Walk(query, func(n syntax.Node) bool {
		if n.Type() == "SELECT_NODE" {
			selects = append(selects, n)
		}
		return n.Type() == "SET_OPERATION_NODE"
	})
	return selects
}

// learn notes the names that n gives to what is reached.
func (r *reach) learn(n syntax.Node) {
	switch defined := n.Child("value").Child("query_node"); {
	case defined != nil:
		r.noteSource(n.Text("key"), defined, n.Child("value").Names("aliases"))
	case n.IsSource():
		r.learnSource(n)
	case n.Type() == "SET_OPERATION_NODE":
		for i, item := range selectsOf(n)[0].Children("select_list") {
			switch path := item.Names("column_names"); {
			case hasStar(item):
				r.noteUnnamed(r.has(n))
			case !r.hasAt(n, i):
			case item.Text("alias") == "" && len(path) > 0:
				r.noteColumn(path[len(path)-1])
			default:
				r.noteColumn(item.Text("alias"))
			}
		}
	case n.IsQuery():
		for _, item := range n.Children("select_list") {
			r.noteUnnamed(hasStar(item) && (item.Len("rename_list") > 0 || item.Is("columns") || item.Class() != "STAR") && r.has(n))
			if r.has(item) {
				r.noteColumn(item.Text("alias"))
			}
		}
	default:
		// These name an item, a struct's field, or what a star replaces.
		for _, field := range []string{"alias", "name", "key"} {
			if n.Text(field) != "" && r.has(n) {
				r.noteColumn(n.Text(field))
			}
		}
		if castsToTimes(n) {
			syntax.Walk(n, r.noteBare)
		}
		for _, argument := range n.Arguments() {
			if argument.Class() == "LAMBDA" && r.has(n) {
				for name := range namesIn(argument.Child("lhs")) {
					r.noteColumn(name)
				}
			}
		}
	}
}

func (r *reach) learnSource(n syntax.Node) {
	r.noteSource(n.Text("alias"), n, n.Names("column_name_alias"))
	switch rows, _ := n["values"].([]any); {
	case n.Type() == "TABLE_FUNCTION" && r.has(n):
		r.noteColumn(n.Child("function").Function())
	case len(rows) > 0 && r.has(n):
		first, _ := rows[0].([]any)
		for i := range first {
			r.noteColumn(fmt.Sprint("col", i))
		}
	}
}

func (r *reach) noteSource(name string, n syntax.Node, columns []string) {
	name = duck.Fold(name)
	if !r.sources[name] {
		r.sources[name] = r.has(n)
		r.grew = r.grew || r.sources[name]
	}
	for i, column := range columns {
		if r.hasAt(n, i) {
			r.noteColumn(column)
		}
	}
}

func (r *reach) noteColumn(name string) {
	name = duck.Fold(name)
	r.grew = r.grew || !r.columns[name]
	r.columns[name] = true
}

func (r *reach) noteBare(n syntax.Node) (descend bool) {
	if path := n.Names("column_names"); len(path) == 1 && !r.bare[path[0]] {
		r.bare[path[0]] = true
		r.grew = true
	}
	return true
}

func (r *reach) noteUnnamed(reached bool) {
	if reached && !r.unnamed {
		r.unnamed = true
		r.grew = true
	}
}
