package split

// This file splits the aggregates that need all of a group's values: exact quantiles, and those with DISTINCT.
// A server sends the values as one list, which aggregates of the same expression share.

import (
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

var exactQuantiles = []string{"median", "quantile", "quantile_cont", "quantile_disc"}

// takesValues reports whether a call is such an aggregate, of its first argument. Any other argument is then a constant.
func takesValues(call syntax.Node) bool {
	byName := slices.ContainsFunc(call.Children("arguments"), func(argument syntax.Node) bool { return argument.Text("name") != "" })
	return !byName && call.Len("arguments") > 0 && (slices.Contains(exactQuantiles, call.Function()) || call.Is("distinct") && call.Len("arguments") == 1)
}

// valuesOf returns the aggregate that lists them. No aggregate in [merging] takes notice of a NULL.
func valuesOf(call syntax.Node) syntax.Node {
	value := call.Arguments()[0]
	known := syntax.Node{"class": "OPERATOR", "type": "OPERATOR_IS_NOT_NULL", "children": syntax.List(value)}
	filter := syntax.And(append(syntax.Conditions(call.Child("filter")), known))
	return syntax.Call("list", value).With(syntax.Node{"distinct": call.Is("distinct"), "filter": filter})
}

// groupByValue reports whether all that is sent is one set with no FILTER, and if so has servers group by its value. A list is made on one thread.
func (s *pushed) groupByValue() bool {
	if len(s.sent) != 1 || len(syntax.Conditions(s.sent[0].Child("filter"))) > 1 {
		return false
	}
	name := s.sent[0].Text("alias")
	s.sent[0] = s.sent[0].Arguments()[0].As(name)
	s.server = s.server.With(syntax.Node{"group_expressions": syntax.List(syntax.Column(name)), "group_sets": []any{[]any{0}}})
	return true
}

// onValues returns the call as the last step makes it, on a column of such lists.
func onValues(call syntax.Node, lists string) syntax.Node {
	// With no rows there is no list, and list_concat makes an empty one of that.
	values := syntax.Call("list_concat", syntax.Call("flatten", syntax.Call("list", syntax.Column(lists))), syntax.Call("list_value"))
	if call.Is("distinct") {
		values = syntax.Call("list_distinct", values)
	}
	return syntax.Call("list_aggregate", append([]syntax.Node{values, syntax.String(call.Function())}, call.Arguments()[1:]...)...)
}

// onUnnested is onValues for DISTINCT where the last step gets a row for each value.
// DuckDB's aggregate is over ten times as fast as list_distinct on a long list. The rows that this adds
// have no states or lists, so no other aggregate takes notice of them.
func onUnnested(call syntax.Node, values string) syntax.Node {
	arguments := append([]syntax.Node{syntax.Column(values)}, call.Arguments()[1:]...)
	return syntax.Call(call.Function(), arguments...).With(syntax.Node{"distinct": true})
}

// canMergeSets reports whether list_distinct agrees with DISTINCT on some of a part's columns.
// It does not where equal values are stored differently, as 30 days and 720 hours are.
func (p *planner) canMergeSets(part string, sets []string) bool {
	if len(sets) == 0 {
		return true
	}
	return !slices.ContainsFunc(p.alone(everything(syntax.Table(part, ""))), func(c duck.Column) bool {
		return slices.Contains(sets, c.Name) && holdsType(c.Type, "INTERVAL", "VARIANT")
	})
}

// plainQuantile turns `percentile_cont(q) WITHIN GROUP (ORDER BY x)` into `quantile_cont(x, q)`. Under DESC it takes -q, as DuckDB does.
func plainQuantile(call syntax.Node) syntax.Node {
	orders := call.Child("order_bys").Children("orders")
	if call.Function() != "quantile_cont" && call.Function() != "quantile_disc" || call.Len("arguments") != 1 || len(orders) != 1 {
		return call
	}
	share := call.Arguments()[0]
	if orders[0].Type() == "DESCENDING" {
		if share = fromTheTop(share); share == nil {
			return call
		}
	}
	return syntax.Call(call.Function(), orders[0].Child("expression"), share).With(syntax.Node{"filter": call["filter"], "distinct": call.Is("distinct")})
}

// fromTheTop negates a literal above zero, or a list of those. It returns nil for anything else.
func fromTheTop(share syntax.Node) syntax.Node {
	if share.Function() == "list_value" {
		shares := share.Arguments()
		for i := range shares {
			if shares[i] = fromTheTop(shares[i]); shares[i] == nil {
				return nil
			}
		}
		return syntax.Call("list_value", shares...)
	}
	text, isNumber := share.Literal("NUMERIC")
	if value, _ := strconv.ParseFloat(text, 64); !isNumber || value <= 0 {
		return nil
	}
	return syntax.Number("-" + text)
}
