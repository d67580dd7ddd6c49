package split

// This file lets a part prune by subqueries that read no table, such as those which settle.go has answered.

import (
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// conditionsOn is ownConditions, with those whose subqueries give the same rows wherever they run.
func (p *planner) conditionsOn(query, table syntax.Node) []syntax.Node {
	var blank func(n syntax.Node) syntax.Node
	blank = func(n syntax.Node) syntax.Node {
		if n.Class() != "SUBQUERY" {
			return n.Map(blank)
		}
		return syntax.Node{"child": n["child"]}
	}
	return slices.DeleteFunc(syntax.Conditions(query.Child("where_clause")), func(condition syntax.Node) bool {
		return len(ownConditions(query.With(syntax.Node{"where_clause": blank(condition)}), table)) == 0 ||
			ownHas(condition, func(n syntax.Node) bool { return n.Class() == "SUBQUERY" && !p.isConstant(n.Subquery()) })
	})
}

func (p *planner) isConstant(subquery syntax.Node) bool {
	return !syntax.Has(subquery, func(n syntax.Node) bool {
		return n.Type() == "BASE_TABLE" || n.IsQuery() && !p.isRowByRow(n) || p.does(syntax.Aggregates)(n) || cannotTravel(n)
	}) && p.alone(subquery) != nil
}

// withAnswers returns a condition with the values of such subqueries in their places. It is only for pruning.
// A kept plan works them out again, since they may go by the clock.
func (p *planner) withAnswers(n syntax.Node) syntax.Node {
	if n.Class() != "SUBQUERY" {
		return n.Map(p.withAnswers)
	}
	columns := p.alone(n.Subquery())
	if len(columns) != 1 || !survivesAsText(columns[0].Type) {
		return n
	}
	texts, ok := p.textsOf(n.Subquery(), columns[0].Type)
	if !ok || len(texts) == 0 || slices.Contains(texts, nil) {
		return n
	}
	cast, values := p.cast(syntax.Null(), columns[0].Type), make([]syntax.Node, len(texts))
	for i, text := range texts {
		values[i] = cast.With(syntax.Node{"child": syntax.String(*text)})
	}
	switch {
	case n.Text("subquery_type") == "SCALAR" && len(values) == 1:
		return values[0]
	case isAny(n) && n.Text("comparison_type") == "COMPARE_EQUAL":
		return syntax.In(n.Child("child"), values...)
	}
	return n
}
