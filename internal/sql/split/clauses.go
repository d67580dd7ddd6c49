package split

// This file asks questions of one SELECT.

import (
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// afterWhere returns the clauses that work on the rows which FROM and WHERE give.
func afterWhere(query syntax.Node) syntax.Node {
	clauses := syntax.Node{}
	for _, field := range []string{"select_list", "group_expressions", "having", "qualify", "modifiers"} {
		if value, ok := query[field]; ok {
			clauses[field] = value
		}
	}
	return clauses
}

// ownHas is syntax.Has that does not look into subqueries.
func ownHas(value any, match func(syntax.Node) bool) (found bool) {
	syntax.Walk(value, func(n syntax.Node) bool {
		found = found || !n.IsQuery() && match(n)
		return !found && !n.IsQuery()
	})
	return found
}

func isClass(classes ...string) func(syntax.Node) bool {
	return func(n syntax.Node) bool { return slices.Contains(classes, n.Class()) }
}

func (p *planner) does(traits syntax.Traits) func(syntax.Node) bool {
	return func(n syntax.Node) bool { return p.functions.Of(n)&traits != 0 }
}

func groupsByAll(query syntax.Node) bool {
	return query.Text("aggregate_handling") != "STANDARD_HANDLING"
}

func (p *planner) isGrouped(query syntax.Node) bool {
	return query.Len("group_sets") > 0 || query.Len("group_expressions") > 0 || groupsByAll(query) || query.Child("having") != nil ||
		ownHas(afterWhere(query), p.does(syntax.Aggregates))
}

// isAll reports whether an ORDER BY's expression is ALL, which means the selected items and not the sources' columns.
func isAll(order syntax.Node) bool {
	e := order.Child("expression")
	return order.Text("null_order") != "" && e.Class() == "STAR" && e.Is("columns") && e.Child("expr") == nil &&
		e.Text("relation_name") == "" && e.Len("exclude_list")+e.Len("qualified_exclude_list")+e.Len("replace_list")+e.Len("rename_list") == 0
}

// hasStar reports whether clauses take columns without naming them.
func hasStar(clauses any) (found bool) {
	syntax.Walk(clauses, func(n syntax.Node) bool {
		found = found || n.Class() == "STAR" || n.Class() == "POSITIONAL_REFERENCE" || n.Text("ref_type") == "NATURAL"
		orders := n.Children("orders")
		return !n.IsQuery() && (n.Type() != "ORDER_MODIFIER" || len(orders) != 1 || !isAll(orders[0]))
	})
	return found
}

// mentioned returns the columns of a source that clauses could mean, their subqueries included. It errs toward
// too many, which costs only bytes: a name that lost its column could quietly come to mean an alias.
func mentioned(clauses any, alias string, columns []duck.Column) []duck.Column {
	alias = duck.Fold(alias)
	all, names := hasStar(clauses), namesIn(clauses)
	syntax.Walk(clauses, func(n syntax.Node) bool {
		path := n.Names("column_names")
		// A source's own name means its whole row.
		all = all || len(path) > 0 && path[len(path)-1] == alias || duck.Fold(n.Text("relation_name")) == alias
		return true
	})
	return slices.DeleteFunc(slices.Clone(columns), func(c duck.Column) bool { return !all && !names[duck.Fold(c.Name)] })
}

// namesIn returns each word in clauses that could name a column, folded.
func namesIn(clauses any) map[string]bool {
	names := map[string]bool{}
	syntax.Walk(clauses, func(n syntax.Node) bool {
		for _, name := range slices.Concat(n.Names("column_names"), n.Names("using_columns")) {
			names[name] = true
		}
		return true
	})
	return names
}

// leaves returns the sources that a FROM joins.
func leaves(from syntax.Node) []syntax.Node {
	if from.Type() == "JOIN" {
		return append(leaves(from.Child("left")), leaves(from.Child("right"))...)
	}
	return []syntax.Node{from}
}

// usingColumns returns the names that a FROM's joins merge.
func usingColumns(from syntax.Node) []string {
	if from.Type() != "JOIN" {
		return nil
	}
	return slices.Concat(from.Names("using_columns"), usingColumns(from.Child("left")), usingColumns(from.Child("right")))
}

// mayMerge reports whether a bare name could mean a column that one of a FROM's joins merges, whichever other source has it too.
func mayMerge(from syntax.Node, name string) bool {
	if from.Type() != "JOIN" {
		return false
	}
	mayHave := func(source syntax.Node) bool {
		if t := meaningOf(source).table; t != nil {
			_, ok := t.Column(name)
			return ok
		}
		return true
	}
	left, right := from.Child("left"), from.Child("right")
	return slices.Contains(from.Names("using_columns"), name) || mayMerge(left, name) || mayMerge(right, name) ||
		from.Text("ref_type") == "NATURAL" && slices.ContainsFunc(leaves(left), mayHave) && slices.ContainsFunc(leaves(right), mayHave)
}

// merges counts the joins that make one column of two that a FROM would give.
func merges(from syntax.Node, name string) int {
	switch {
	case from.Type() != "JOIN":
		return 0
	case hidesRight(from):
		return merges(from.Child("left"), name)
	}
	count := merges(from.Child("left"), name) + merges(from.Child("right"), name)
	if slices.Contains(from.Names("using_columns"), name) {
		count++
	}
	return count
}

func hidesRight(join syntax.Node) bool {
	return join.Text("join_type") == "SEMI" || join.Text("join_type") == "ANTI"
}

// keeps reports whether each row of a join comes from just one row of a side, whatever that side's other rows are.
// Such a side may be shared out among servers, or filtered before the join.
func keeps(join syntax.Node, side string) bool {
	kind := join.Text("join_type")
	switch join.Text("ref_type") {
	case "REGULAR", "CROSS":
		return kind == "INNER" || side == "right" && kind == "RIGHT" || side == "left" && slices.Contains([]string{"LEFT", "SEMI", "ANTI"}, kind)
	case "ASOF":
		return side == "left" && (kind == "INNER" || kind == "LEFT")
	}
	return false
}

// keptSources returns the sources that every join above them keeps.
func keptSources(from syntax.Node) (sources []syntax.Node) {
	if from.Type() != "JOIN" {
		return []syntax.Node{from}
	}
	for _, side := range []string{"left", "right"} {
		if keeps(from, side) {
			sources = append(sources, keptSources(from.Child(side))...)
		}
	}
	return sources
}

// ownConditions returns those of a query's WHERE that can be tested on one of its tables, before any join.
func ownConditions(query, table syntax.Node) []syntax.Node {
	from, m := query.Child("from_table"), meaningOf(table)
	var aliases []string
	for _, source := range leaves(from) {
		if meaningOf(source) != m {
			aliases = append(aliases, duck.Fold(aliasOf(source)))
		}
	}
	alias := duck.Fold(aliasOf(table))
	if slices.Contains(aliases, alias) || !slices.ContainsFunc(keptSources(from), func(n syntax.Node) bool { return meaningOf(n) == m }) {
		return nil
	}
	isColumn := func(name string) bool {
		_, ok := m.table.Column(name)
		return ok
	}
	hasFields := func(name string) bool {
		column, _ := m.table.Column(name)
		return IsNested(column.Type) || column.Type == "JSON"
	}
	foreign := func(n syntax.Node) bool {
		switch path := n.Names("column_names"); {
		case len(path) == 0:
			return isClass("SUBQUERY", "STAR", "POSITIONAL_REFERENCE", "LAMBDA")(n)
		case len(path) > 1 && path[0] == alias && isColumn(path[1]):
			return false
		case len(path) > 1 && (slices.Contains(aliases, path[0]) || !hasFields(path[0])):
			return true
		default:
			return !isColumn(path[0]) || mayMerge(from, path[0])
		}
	}
	return slices.DeleteFunc(syntax.Conditions(query.Child("where_clause")), func(condition syntax.Node) bool { return syntax.Has(condition, foreign) })
}

// aliasOf returns the name by which a query knows a source.
func aliasOf(source syntax.Node) string {
	if source.Text("alias") == "" {
		return source.Child("function").Function()
	}
	return source.Text("alias")
}
