package split

// This file decides whether servers can run a query's FROM and WHERE. They can if each resulting row
// comes from one row of one table, the driver, and from tables that every server has whole.

import (
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// driverOf takes a query with no WITH queries. It returns nil if there is no driver.
// The conditions are some that each of the driver's rows must meet to count.
func (p *planner) driverOf(query syntax.Node) (driver syntax.Node, conditions []syntax.Node) {
	input := syntax.List(query.Child("from_table"), query.Child("where_clause"))
	// An aggregate in a subquery's WHERE or FROM groups a query around it.
	if syntax.Has(input, func(n syntax.Node) bool {
		return n.IsQuery() && !p.isRowByRow(n) || p.does(syntax.Aggregates)(n) || cannotTravel(n) || isStored(n)
	}) {
		return nil, nil
	}
	var tables, spread []syntax.Node
	syntax.Walk(input, func(n syntax.Node) bool {
		if t := meaningOf(n).table; t != nil {
			tables = append(tables, n)
			if !t.Everywhere {
				spread = append(spread, n)
			}
		}
		return true
	})
	if len(spread) > 1 {
		return nil, nil
	}
	if len(spread) == 1 {
		tables = spread
	}
	for _, table := range tables {
		if holder := holderOf(query, meaningOf(table)); holder != nil {
			return table, p.conditionsOn(holder, table)
		}
	}
	return nil, nil
}

// holderOf returns the query whose own FROM has a table, if each join on the way to it keeps its rows.
func holderOf(query syntax.Node, table *meaning) syntax.Node {
	for _, source := range keptSources(query.Child("from_table")) {
		if meaningOf(source) == table {
			return query
		}
		if source.Type() == "SUBQUERY" {
			if holder := holderOf(source.Subquery(), table); holder != nil {
				return holder
			}
		}
	}
	return nil
}

// isRowByRow reports whether a query deals with each row by itself. Its result is then also the same on
// every server. One that gives a column a collation does not count, since rows travel without that.
func (p *planner) isRowByRow(query syntax.Node) bool {
	return query.Type() == "SELECT_NODE" && query.Len("modifiers") == 0 && query.Child("qualify") == nil && !p.isGrouped(query) &&
		!ownHas(query["select_list"], isClass("WINDOW")) && !syntax.Has(query["select_list"], collates)
}

func collates(n syntax.Node) bool { return n.Class() == "COLLATE" }

// cannotTravel reports whether a source is an unusual kind of join, or gives columns a collation.
func cannotTravel(n syntax.Node) bool {
	if n.Type() == "JOIN" {
		return !slices.Contains([]string{"REGULAR", "CROSS", "ASOF"}, n.Text("ref_type"))
	}
	return n.IsSource() && n.Type() != "SUBQUERY" && syntax.Has(n, collates)
}
