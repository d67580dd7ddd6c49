package split

// This file splits a query that aggregates. A server sends one row for each of its groups, which are never
// coarser than the user's. The last step groups those rows again by the user's own clause.

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// merging lists the aggregates whose states are known to merge, with the most arguments for which that is so.
var merging = map[string]int{
	"count_star": 0, "count": 1, "count_if": 1, "countif": 1, "sum": 1, "avg": 1, "mean": 1, "min": 1, "max": 1,
	"bool_and": 1, "bool_or": 1, "bit_and": 1, "bit_or": 1, "bit_xor": 1, "any_value": 1,
	"stddev": 1, "stddev_pop": 1, "stddev_samp": 1, "variance": 1, "var_pop": 1, "var_samp": 1, "corr": 2, "covar_pop": 2, "covar_samp": 2,
	"arg_min": 2, "arg_max": 2, "min_by": 2, "max_by": 2, "argmin": 2, "argmax": 2,
	"median": 1, "quantile": 2, "quantile_cont": 2, "quantile_disc": 2, "approx_quantile": 2, "approx_count_distinct": 1,
}

// blindToCollation lists those that compare no text.
var blindToCollation = []string{"count_star", "count", "count_if", "countif", "sum", "avg", "mean"}

// sendGroups reports whether it could split the query.
func (p *planner) sendGroups(s *pushed) bool {
	clauses := afterWhere(s.last)
	if hasStar(clauses) || ownHas(clauses, p.does(syntax.Unnests)) || !p.subqueriesStandAlone(s.last) {
		return false
	}
	if groupsByAll(s.last) && !p.surelyGroups(s.last) {
		return false
	}
	collated := syntax.Has(s.server["select_list"], collates)
	s.oneGroup = s.last.Len("group_expressions") == 0 && !groupsByAll(s.last)
	from := s.last.Child("from_table")
	// The table's own name would mean its row with the states in it.
	s.oneView = !s.oneGroup && meaningOf(from).table != nil && !syntax.Has(clauses, func(n syntax.Node) bool {
		path := n.Names("column_names")
		return len(path) > 0 && path[len(path)-1] == duck.Fold(aliasOf(from)) || n.Class() == "STAR" && n.Text("relation_name") != ""
	})
	ok := true
	var merge func(n syntax.Node) syntax.Node
	merge = func(n syntax.Node) syntax.Node {
		if n.IsQuery() {
			return n
		}
		if !p.does(syntax.Aggregates)(n) {
			return n.Map(merge)
		}
		most, known := merging[n.Function()]
		switch call := plainQuantile(n.As("")); {
		case !known, syntax.Has(n, isClass("SUBQUERY")), call.Len("arguments") > most, call.Child("order_bys").Len("orders") > 0:
			ok = false
		case (collated || syntax.Has(n, collates)) && (n.Is("distinct") || !slices.Contains(blindToCollation, n.Function())):
			ok = false
		case takesValues(call):
			lists := s.send(valuesOf(call))
			s.hasLists = true
			if call.Is("distinct") {
				s.sets = append(s.sets, lists)
				if s.unnestsSets() {
					return onUnnested(call, lists).As(n.Text("alias"))
				}
			}
			return onValues(call, lists).As(n.Text("alias"))
		case n.Is("distinct"):
			ok = false
		case n.Function() == "sum": // DuckDB works out many such as sum(x + 1) from one sum(x), but not if their states are exported.
			return syntax.Call("sum", syntax.Column(s.send(call))).As(n.Text("alias"))
		default:
			state := s.send(call.With(syntax.Node{"export_state": true}))
			return syntax.Call("finalize", syntax.Call("combine_aggr", syntax.Column(state))).As(n.Text("alias"))
		}
		return n
	}
	named := p.keepNames(s)
	if named == nil {
		return false
	}
	s.last = s.last.With(afterWhere(named).Map(merge))
	s.server = regroup(s.server.With(afterWhere(s.server).Map(p.withoutDivisions)))
	return ok
}

// withoutDivisions puts stand-ins in place of the functions of aggregates that the last release's servers lack. Servers only bind those.
func (p *planner) withoutDivisions(n syntax.Node) syntax.Node {
	if n.IsQuery() {
		return n
	}
	if arguments := n.Arguments(); n.Function() == "struct_extract" && len(arguments) > 0 && arguments[0].Function() == duck.FormulaInParts && ownHas(n, p.does(syntax.Aggregates)) {
		n = arguments[0].As(n.Text("alias")) // The stand-in has no fields.
	}
	if n = n.Map(p.withoutDivisions); !strings.HasPrefix(n.Function(), duck.FunctionPrefix) || !ownHas(n, p.does(syntax.Aggregates)) {
		return n
	}
	kind := "DOUBLE"
	if n.Function() == duck.FormulaAsKey || n.Function() == duck.FormulaAsText {
		kind = "VARCHAR"
	}
	return syntax.Cast(syntax.Call("sign", syntax.Call("hash", n.Arguments()...)), kind).As(n.Text("alias"))
}

// isKey reports whether a query of one table groups by a bare column. Servers can then send that, and keep no second copy for first.
func (s *pushed) isKey(from source, column duck.Column) bool {
	if !s.oneView || !survivesAsText(column.Type) {
		return false
	}
	items, name := groupedItems{s.last.Children("select_list"), []source{from}}, duck.Fold(column.Name)
	keys := s.last.Children("group_expressions")
	if groupsByAll(s.last) {
		keys = items.items
	}
	return slices.ContainsFunc(keys, func(key syntax.Node) bool {
		if at := items.place(key, false); at >= 0 {
			key = items.items[at]
		}
		path := key.Names("column_names")
		return slices.Equal(path, []string{name}) || slices.Equal(path, []string{duck.Fold(from.alias), name})
	})
}

// surelyGroups is for GROUP BY ALL, which does nothing if no selected item has an aggregate or a column.
func (p *planner) surelyGroups(query syntax.Node) bool {
	return ownHas(query["select_list"], p.does(syntax.Aggregates)) || p.alone(syntax.Select(query.Children("select_list"), syntax.NoSource())) == nil
}

// subqueriesStandAlone reports whether only the last step needs a query's subqueries, and they take nothing
// from it. One that did could hold an aggregate of its rows.
func (p *planner) subqueriesStandAlone(query syntax.Node) bool {
	if syntax.Has(query["group_expressions"], isClass("SUBQUERY")) {
		return false
	}
	return !ownHas(afterWhere(query), func(n syntax.Node) bool {
		return n.Class() == "SUBQUERY" && (groupsByAll(query) || p.alone(n.Subquery()) == nil)
	})
}

// keepNames returns the last step with an alias on each item whose name would otherwise change with its aggregates.
// It returns nil if the query uses such a name, which the alias would take over.
func (p *planner) keepNames(s *pushed) syntax.Node {
	items, used := s.last.Children("select_list"), namesIn(afterWhere(s.last))
	for i, item := range items {
		if item.Text("alias") == "" && ownHas(item, p.does(syntax.Aggregates)) {
			if used[duck.Fold(s.columns[i].Name)] {
				return nil
			}
			items[i] = item.As(s.columns[i].Name)
		}
	}
	return s.last.With(syntax.Node{"select_list": syntax.List(items...)})
}

// regroup returns a query that gives every group, by all of its expressions at once.
func regroup(query syntax.Node) syntax.Node {
	items, groups := query.Children("select_list"), query.Children("group_expressions")
	for i, item := range items {
		if syntax.Has(item, isClass("SUBQUERY", "WINDOW")) {
			// It keeps its place and name. If WHERE or GROUP BY means it, the part fails to bind.
			items[i] = syntax.Call("count_star").As(item.Text("alias"))
		}
	}
	sets, set := []any{}, []any{}
	for i := range groups {
		set = append(set, i)
	}
	if len(set) > 0 {
		sets = append(sets, set)
	}
	// Without an aggregate, a query with no groups would not be grouped at all.
	items = append(items, syntax.Call("count_star").As(own+"rows"))
	var having syntax.Node
	if groupsByAll(query) && query.Child("having") != nil {
		// ALL takes in the columns that HAVING names, so the clause stays, but passes every group.
		having = syntax.And([]syntax.Node{syntax.Cast(syntax.String("true"), "BOOLEAN"), query.Child("having")}).With(syntax.Node{"type": "CONJUNCTION_OR"})
	}
	return query.With(syntax.Node{"select_list": syntax.List(items...), "group_sets": sets, "having": having, "qualify": nil, "modifiers": []any{}})
}
