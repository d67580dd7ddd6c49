package split

// A dashboard tool wraps a saved query in a subquery, and puts its range of time outside. This file repeats such a condition inside, where it prunes.

import (
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// repeatInward does so at every level of a resolved query, from the outside in.
func (p *planner) repeatInward(n syntax.Node) syntax.Node {
	if p.stopped() {
		return n
	}
	if from := n.Child("from_table"); n.Type() == "SELECT_NODE" && n.Child("where_clause") != nil {
		var visit func(source syntax.Node) syntax.Node
		visit = func(source syntax.Node) syntax.Node {
			if source.Type() == "SUBQUERY" && source.Len("column_name_alias") == 0 {
				return p.withOuterTests(source, n)
			}
			for _, side := range []string{"left", "right"} {
				if source.Type() == "JOIN" && keeps(source, side) {
					source = source.With(syntax.Node{side: visit(source.Child(side))})
				}
			}
			return source
		}
		n = n.With(syntax.Node{"from_table": visit(from)})
	}
	return n.Map(p.repeatInward)
}

// withOuterTests gives a subquery of one table those conditions of the query around it that compare the table's time or key with constants.
func (p *planner) withOuterTests(source, outer syntax.Node) syntax.Node {
	query, from, alias := source.Subquery(), outer.Child("from_table"), duck.Fold(source.Text("alias"))
	table := query.Child("from_table")
	t := meaningOf(table).table
	namesakes := slices.DeleteFunc(leaves(from), func(other syntax.Node) bool { return duck.Fold(aliasOf(other)) != alias })
	if t == nil || len(namesakes) != 1 || !p.isRowByRow(query) {
		return source
	}
	var added []syntax.Node
	for _, column := range []string{t.Time, t.Key} {
		name := passedOnAs(query, t, column)
		if name == "" || mayMerge(from, name) {
			continue
		}
		for _, condition := range syntax.Conditions(outer.Child("where_clause")) {
			tests := testsOf([]syntax.Node{condition}, alias, name)
			if len(tests) == 0 || syntax.Has(syntax.List(tests[0].values...), isClass("COLUMN_REF", "SUBQUERY", "STAR", "POSITIONAL_REFERENCE")) {
				continue
			}
			added = append(added, condition.Map(func(operand syntax.Node) syntax.Node {
				if operand.Class() == "COLUMN_REF" {
					return syntax.Column(table.Text("alias"), column)
				}
				return operand
			}))
		}
	}
	if added == nil {
		return source
	}
	if own := query.Child("where_clause"); own != nil {
		added = append(syntax.Conditions(own), added...)
	}
	query = query.With(syntax.Node{"where_clause": syntax.And(added)})
	return source.With(syntax.Node{"subquery": source.Child("subquery").With(syntax.Node{"node": query})})
}

// passedOnAs returns the folded name under which a query of one table surely gives a column unchanged, or "".
// Of items with one name, the first keeps it.
func passedOnAs(query syntax.Node, t *Table, column string) string {
	if column = duck.Fold(column); column == "" {
		return ""
	}
	alias, taken := duck.Fold(query.Child("from_table").Text("alias")), map[string]bool{}
	for _, item := range query.Children("select_list") {
		path, name := item.Names("column_names"), duck.Fold(item.Text("alias"))
		if name == "" && len(path) > 0 {
			name = path[len(path)-1]
		}
		switch {
		case isPlainStar(item, alias) && !taken[column]:
			return column
		case name == "", taken[name], hasStar(item), ownHas(item, func(n syntax.Node) bool { return n.Function() == "unnest" || n.Function() == "unlist" }):
			return "" // The names that follow are not known.
		case slices.Equal(path, []string{column}), slices.Equal(path, []string{alias, column}):
			return name
		}
		taken[name] = true
	}
	return ""
}

func isPlainStar(item syntax.Node, alias string) bool {
	of := duck.Fold(item.Text("relation_name"))
	return item.Class() == "STAR" && !item.Is("columns") && item.Text("alias") == "" && (of == "" || of == alias) &&
		item.Len("exclude_list")+item.Len("qualified_exclude_list")+item.Len("replace_list")+item.Len("rename_list") == 0
}
