package dialect

// This file carries a numeric's full form out of a subquery, in a hidden column beside its own. Those that nothing reads are taken out again.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const hiddenPrefix = "tidemark digits "

// carried names the hidden column that has another in full, as text.
type carried struct {
	name string
	// isFormula says that it is worth reading even to round the value. isOneQuotient is as for the formula.
	isFormula, isOneQuotient bool
}

// goesByPlaces reports whether a statement could take a hidden column for another, or names an item as one.
func goesByPlaces(query syntax.Node) bool {
	return syntax.Has(query, func(n syntax.Node) bool {
		return n.Text("ref_type") == "NATURAL" || isHidden(n) || n.Class() == "POSITIONAL_REFERENCE"
	})
}

func hasStar(query syntax.Node) (has bool) {
	syntax.Walk(query, func(n syntax.Node) bool {
		has = has || n.Class() == "STAR"
		if from := n.Child("from_table"); from.Type() == "EXPRESSION_LIST" && !syntax.Has(n, func(n syntax.Node) bool { return n.Class() == "SUBQUERY" }) {
			return n.Child("cte_map").Len("map") > 0 // VALUES is parsed as a * of its rows.
		}
		return true
	})
	return has
}

func isHidden(item syntax.Node) bool {
	return strings.HasPrefix(duck.Fold(item.Text("alias")), hiddenPrefix)
}

func (rel relation) hasCarried() bool {
	return slices.ContainsFunc(rel.columns, func(c column) bool { return c.carried != nil })
}

// carrying adds hidden items to a SELECT, and notes them in its columns.
func (r *rewriter) carrying(query syntax.Node, rel relation) syntax.Node {
	byAllItems := slices.ContainsFunc(query.Children("modifiers"), func(n syntax.Node) bool {
		return n.Type() == "DISTINCT_MODIFIER" && n.Len("distinct_on_targets") == 0
	})
	if !r.carries || r.groupsByAll || byAllItems || rel.open {
		return query
	}
	items := query.Children("select_list")
	for at := range rel.columns {
		v := rel.items[at]
		if v.formula == nil && v.full == nil || !r.isRepeatable(v) {
			continue
		}
		if f := r.fullOf(v); f != nil {
			r.hidden++
			hidden := &carried{name: fmt.Sprint(hiddenPrefix, r.hidden), isFormula: v.lacksDigits() && fitsParts(f), isOneQuotient: f.isOneQuotient()}
			rel.columns[at].carried, items = hidden, append(items, r.fullText(f).node.As(hidden.name))
		}
	}
	return query.With(syntax.Node{"select_list": syntax.List(items...)})
}

// withCarried gives a reference to a source's column the full form that its hidden one has. beside names another column of that source.
func (r *rewriter) withCarried(v value, c column, beside func(name string) syntax.Node) value {
	if r.groupsByAll {
		return v
	}
	return c.carried.readBy(v, typed(beside(c.carried.name), textKind))
}

func (c *carried) readBy(v, hidden value) value {
	f := operand(hidden)
	if f.ofOneQuotient = c.isOneQuotient; c.isFormula {
		v.formula = f
	}
	return v.inFull(func() *formula { return f })
}

func columnName(at int) string { return "column " + strconv.Itoa(at) }

// overQuery makes a source of a query, and returns references to its columns.
func (r *rewriter) overQuery(query syntax.Node, columns []column) (source syntax.Node, values []value) {
	var names []string
	for at, c := range columns {
		v := value{node: syntax.Column(columnName(at)), kind: c.kind, size: nodeSize}
		if c.carried != nil {
			v = c.carried.readBy(v, typed(syntax.Column(c.carried.name), textKind))
		}
		names, values = append(names, columnName(at)), append(values, v)
	}
	return syntax.Derived(query, "converted").With(syntax.Node{"column_name_alias": syntax.List(names...)}), values
}

// withoutHidden is for a query whose columns are counted.
func withoutHidden(query syntax.Node) syntax.Node {
	if items := query.Children("select_list"); slices.ContainsFunc(items, isHidden) {
		return query.With(syntax.Node{"select_list": syntax.List(slices.DeleteFunc(items, isHidden)...)})
	}
	return query
}

// withoutUnread takes out the hidden items that nothing reads, and then those that only they read.
func withoutUnread(query syntax.Node) syntax.Node {
	read, dropped := map[string]bool{}, false
	syntax.Walk(query, func(n syntax.Node) bool {
		if path := n.Names("column_names"); len(path) > 0 {
			read[path[len(path)-1]] = true
		}
		return true
	})
	isUnread := func(item syntax.Node) bool { return isHidden(item) && !read[item.Text("alias")] }
	var drop func(syntax.Node) syntax.Node
	drop = func(n syntax.Node) syntax.Node {
		if items := n.Children("select_list"); slices.ContainsFunc(items, isUnread) {
			n, dropped = n.With(syntax.Node{"select_list": syntax.List(slices.DeleteFunc(items, isUnread)...)}), true
		}
		return n.Map(drop)
	}
	if query = drop(query); dropped {
		return withoutUnread(query)
	}
	return query
}
