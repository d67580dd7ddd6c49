package dialect

// This file sorts and groups by a numeric's full form. Its value is cut to a DECIMAL or a double, where some that differ in PostgreSQL are equal.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// keyOf returns text that sorts and ties as an approximate numeric does in PostgreSQL. Any other value is its own key.
func (r *rewriter) keyOf(v value) (_ value, isText bool) {
	if r.groupsByAll || !r.isApproximate(v) {
		return v, false
	}
	f := r.decidingForm(v)
	if f == nil {
		r.mustTie(v)
		return v, false
	}
	return r.key(f), true
}

// sortKeyOf is keyOf for a SELECT's own order. A value with no full form sorts by its own digits there, and is refused if its neighbour is too near to call.
func (r *rewriter) sortKeyOf(v value) (_ value, differs bool) {
	if r.groupsByAll || !r.isApproximate(v) || !v.is(numeric) || !r.isRepeatable(v) || r.decidingForm(v) != nil {
		return r.keyOf(v)
	}
	if v.sortsAs != nil {
		return *v.sortsAs, true
	}
	if v.node == nil || syntax.Has(v.node, func(n syntax.Node) bool { return n.Class() == "WINDOW" }) { // A column of a * has no node.
		return r.keyOf(v)
	}
	return r.matchable(v, r.sql("lag($1) OVER (ORDER BY $1)", v).as(v.kind()), r.sql("lead($1) OVER (ORDER BY $1)", v).as(v.kind())), true
}

// isRepeatable reports whether v has the same value if it is written again. The clock stands still for a statement.
func (r *rewriter) isRepeatable(v value) bool {
	return !syntax.Has(v.node, func(n syntax.Node) bool {
		return r.functions.Of(n)&(syntax.Unstable|syntax.Unnests) != 0 && syntax.ClockType(n.Function()) == ""
	})
}

// byKeys puts keys in place of some values. A field of n lists those, or orders by them.
func (r *rewriter) byKeys(n syntax.Node, field string, values []value) syntax.Node {
	return withKeys(n, field, values, r.keyOf)
}

func withKeys(n syntax.Node, field string, values []value, keyOf func(value) (value, bool)) syntax.Node {
	nodes := n.Children(field)
	for i, node := range nodes[:min(len(nodes), len(values))] {
		key, differs := keyOf(values[i])
		if !differs {
			continue
		}
		if nodes[i] = key.node; node.Class() == "" {
			nodes[i] = node.With(syntax.Node{"expression": key.node})
		}
		n = n.With(syntax.Node{field: syntax.List(nodes...)})
	}
	return n
}

// distinctByKeys makes a DISTINCT ON of a DISTINCT, if an item has a key.
func (r *rewriter) distinctByKeys(modifier syntax.Node, items []value) syntax.Node {
	const field = "distinct_on_targets"
	if !slices.ContainsFunc(items, r.isApproximate) {
		return modifier
	}
	positions := make([]syntax.Node, len(items))
	for i := range items {
		positions[i] = syntax.Integer(int64(i + 1))
	}
	return r.byKeys(modifier.With(syntax.Node{field: syntax.List(positions...)}), field, items)
}

// groupedByKeys adds each group's key to the sets that have the group.
func (r *rewriter) groupedByKeys(query syntax.Node, groups []value) syntax.Node {
	keys := make([]syntax.Node, len(groups))
	for at, group := range groups {
		// DuckDB would make NULL of each equal constant too, and PostgreSQL 15 does not sort by such a key.
		if group.node != nil && r.isConstant(group.node) && !isInEverySet(query, at) {
			r.refuse("a constant as a key of ROLLUP, CUBE or GROUPING SETS", "write each set as a query, with UNION ALL")
		}
		if key, isText := r.keyOf(group); isText {
			keys[at] = key.node
		} else if number, isObject := r.objectNumber(group); isObject { // The group may be its name, and ORDER BY goes by this.
			keys[at] = number.node
		}
	}
	return query.WithGroupsBeside(keys)
}

func isInEverySet(query syntax.Node, group int) bool {
	sets, _ := query["group_sets"].([]any)
	return !slices.ContainsFunc(sets, func(set any) bool {
		members, _ := set.([]any)
		return !slices.ContainsFunc(members, func(member any) bool { return fmt.Sprint(member) == strconv.Itoa(group) })
	})
}

// keys returns the columns of a query's result in place of those keys that give their positions or names. A name in inputs is not one.
func (rel relation) keys(keys []value, inputs relation) []value {
	columns := rel.values()
	return each(keys, func(key value) value {
		digits, _ := key.node.Literal("INTEGER")
		at, err := strconv.Atoi(digits)
		if name, isBare := bareName(key.node); isBare && inputs.best(name) < 0 {
			at = rel.best(name) + 1
		}
		if at < 1 || at > len(columns) || err != nil && key.node.Class() != "COLUMN_REF" {
			return key
		}
		return columns[at-1]
	})
}

func (rel relation) values() []value {
	values := make([]value, len(rel.columns))
	for i, c := range rel.columns {
		values[i].kind = c.kind
		if item, ok := rel.items[i]; ok && !rel.open {
			values[i] = item
		}
	}
	return values
}

// modifiers rewrites a query's ORDER BY, DISTINCT and LIMIT. rel is its result.
func (r *rewriter) modifiers(query syntax.Node, s *scope, rel relation) syntax.Node {
	modifiers := query.Children("modifiers")
	var sorted []value
	for i, modifier := range modifiers {
		rewritten, keys := keyedBy(syntax.Node{"modifier": modifier}, func(n syntax.Node) value {
			if name, isBare := bareName(n); isBare && rel.best(name) >= 0 && modifier.Type() != "LIMIT_MODIFIER" {
				return r.column(n, s) // It names an item, and not the group of that name.
			}
			return r.expression(n, s)
		}, "modifier")
		sorted = append(sorted, rel.keys(keys, relation{})...)
		switch modifiers[i] = rewritten.Child("modifier"); {
		case modifier.Type() == "ORDER_MODIFIER":
			keyOf := r.keyOf
			if query.Type() == "SELECT_NODE" && !slices.ContainsFunc(modifiers, func(n syntax.Node) bool { return n.Type() == "DISTINCT_MODIFIER" }) {
				keyOf = r.sortKeyOf
			}
			modifiers[i] = withKeys(modifiers[i], "orders", rel.keys(keys, relation{}), keyOf)
			modifiers[i] = withKeys(modifiers[i], "orders", rel.keys(keys, relation{}), r.objectNumber)
		case modifier.Type() != "DISTINCT_MODIFIER":
		case len(keys) == 0:
			modifiers[i] = r.distinctByKeys(modifiers[i], rel.values())
		default:
			modifiers[i] = r.byKeys(modifiers[i], "distinct_on_targets", rel.keys(keys, relation{}))
		}
	}
	// Unless it sorts by such a call, PostgreSQL chooses its rows before it makes many of each, and DuckDB after.
	choosesRows := slices.ContainsFunc(query.Children("modifiers"), func(n syntax.Node) bool { return n.Len("distinct_on_targets") > 0 })
	if choosesRows && r.unnests(query.Children("select_list")) && !r.unnests(nodesOf(sorted)) {
		r.refuse("DISTINCT ON beside a selected call that gives rows, such as unnest,", "choose the rows in a subquery")
	}
	return query.With(syntax.Node{"modifiers": syntax.List(modifiers...)})
}

// unnests reports whether any of some expressions gives many rows for one.
func (r *rewriter) unnests(expressions []syntax.Node) (found bool) {
	syntax.Walk(syntax.List(expressions...), func(n syntax.Node) bool {
		found = found || r.functions.Of(n)&syntax.Unnests != 0
		return !n.IsQuery()
	})
	return found
}

// window rewrites a call's PARTITION BY and the ORDER BY beside it.
func (c *call) window() {
	var partitions, orders []value
	c.node, partitions = c.keyed(c.node, c.scope, "partitions")
	c.node, orders = c.keyed(c.node, c.scope, "orders")
	c.node = c.byKeys(c.node, "partitions", partitions)
	subtracts := func(bound string) bool {
		return strings.HasPrefix(c.node.Text(bound), "EXPR_") && strings.HasSuffix(c.node.Text(bound), "_RANGE")
	}
	if subtracts("start") || subtracts("end") {
		if len(orders) == 1 && orders[0].is(float4) { // PostgreSQL works out the bounds in doubles.
			c.node = withKeys(c.node, "orders", orders, func(v value) (value, bool) { return c.to(doubleKind, v), true })
		}
		c.mustTie(orders...)
	} else {
		c.node = c.byKeys(c.node, "orders", orders)
	}
}

// sortOf names a call or a cast and the calls within it, whatever its columns and constants are.
func sortOf(n syntax.Node) string {
	var within []string
	syntax.Walk(n, func(n syntax.Node) bool {
		if name := n.Function(); name != "" {
			within = append(within, name)
		}
		return true
	})
	slices.Sort(within)
	return n.Function() + n.Child("type_expr").Text("type_name") + " of " + strings.Join(within, " ")
}

func sortsOf(groups []syntax.Node) (sorts []string) {
	for _, group := range groups {
		sorts = append(sorts, sortOf(group))
	}
	return sorts
}

func areColumns(groups []syntax.Node) bool {
	return !slices.ContainsFunc(groups, func(n syntax.Node) bool { return n.Class() != "COLUMN_REF" && n.Class() != "CONSTANT" })
}
