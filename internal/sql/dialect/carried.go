package dialect

// This file carries a formula's digits out of a subquery, in hidden columns beside its own. Those that nothing reads are taken out again.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const hiddenPrefix = "tidemark digits "

// carried names the hidden columns that have another's [division.Parts].
type carried struct {
	names []string
	// isOneQuotient is as for the formula.
	isOneQuotient bool
}

// seesAllColumns reports whether a statement could show hidden ones, go by their places, or name an item as one.
func seesAllColumns(query syntax.Node) (sees bool) {
	syntax.Walk(query, func(n syntax.Node) bool {
		sees = sees || n.Class() == "STAR" || n.Class() == "POSITIONAL_REFERENCE" || n.Text("ref_type") == "NATURAL" ||
			strings.HasPrefix(duck.Fold(n.Text("alias")), hiddenPrefix)
		if from := n.Child("from_table"); from.Type() == "EXPRESSION_LIST" && !syntax.Has(n, func(n syntax.Node) bool { return n.Class() == "SUBQUERY" }) {
			return n.Child("cte_map").Len("map") > 0 // VALUES is parsed as a * of its rows.
		}
		return true
	})
	return sees
}

// carrying adds hidden items to a SELECT, and notes them in its columns.
func (r *rewriter) carrying(query syntax.Node, rel relation) syntax.Node {
	isDistinct := slices.ContainsFunc(query.Children("modifiers"), func(n syntax.Node) bool { return n.Type() == "DISTINCT_MODIFIER" })
	if !r.carries || r.groupsByAll || isDistinct {
		return query
	}
	items := query.Children("select_list")
	for at := range rel.columns {
		v, ok := rel.items[at]
		if !ok || !r.fitsParts(v) {
			continue
		}
		hidden := &carried{isOneQuotient: v.formula.isOneQuotient()}
		for _, part := range r.partsOf(r.callOn(duck.FormulaInParts, v.formula, 0, 0)) {
			r.hidden++
			name := fmt.Sprint(hiddenPrefix, r.hidden)
			hidden.names, items = append(hidden.names, name), append(items, part.node.As(name))
		}
		rel.columns[at].carried = hidden
	}
	return query.With(syntax.Node{"select_list": syntax.List(items...)})
}

// withCarried gives a reference to a source's column the formula that its hidden ones make.
func (r *rewriter) withCarried(v value, c column) value {
	if c.carried == nil || r.groupsByAll {
		return v
	}
	path := spelling(v.node, "column_names")
	if len(path) == 1 && c.source != "" { // Each use of a WITH query has the same hidden names, even if it renames the others.
		path = []string{c.source, path[0]}
	}
	var parts []value
	for _, name := range c.carried.names {
		path[len(path)-1] = name
		parts = append(parts, typed(syntax.Column(path...), hugeintKind))
	}
	v.formula = inParts(parts)
	v.formula.ofOneQuotient = c.carried.isOneQuotient
	return v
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
	isUnread := func(item syntax.Node) bool {
		return strings.HasPrefix(item.Text("alias"), hiddenPrefix) && !read[item.Text("alias")]
	}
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
