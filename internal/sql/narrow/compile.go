package narrow

// This file finds what each clause of a SELECT means.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// compiler fills in a shape. Once it has declined, what its methods return is of no use.
type compiler struct {
	Shape
	ctx       context.Context
	conn      *duck.Conn
	functions *syntax.Functions
	statement split.Statement

	// whole is the statement with its values, as its dialect has rewritten it. query is its core, and written that core as it was.
	whole, query, written syntax.Node
	selected              []syntax.Node
	using                 string // the column that a join has once
	groups                []group
	freed, baked          []hole

	declined bool
	err      error // if a fault, and not the statement, made it decline
}

// group is something that rows are grouped by.
type group struct {
	identity string
	side, at int
	kind     scan.Type
}

// require declines the statement unless something holds, and reports whether it does.
func (c *compiler) require(holds bool) bool {
	c.declined = c.declined || !holds
	return holds
}

func (c *compiler) fail(err error) {
	_, unsupported := errors.AsType[*syntax.Unsupported](err)
	_, invalid := errors.AsType[*syntax.Invalid](err)
	if fault, ok := errors.AsType[*duck.Error](err); !c.require(err == nil) && !unsupported && !invalid && (!ok || !fault.BlamesStatement()) {
		c.err = cmp.Or(c.err, err)
	}
}

// try undoes a step that declines. Steps only append to slices, so a shallow copy will do.
func (c *compiler) try(step func()) (worked bool) {
	before := *c
	before.sides = slices.Clone(c.sides)
	if step(); !c.declined {
		return true
	}
	before.err, before.declined = c.err, before.declined || c.err != nil
	*c = before
	return false
}

func (c *compiler) isAggregate(n syntax.Node) bool { return c.functions.Of(n)&syntax.Aggregates != 0 }

func (c *compiler) isGrouped(query syntax.Node) bool {
	return query.Len("group_sets") > 0 || query.Text("aggregate_handling") != "STANDARD_HANDLING" || query.Child("having") != nil || syntax.Has(query, c.isAggregate)
}

// mayBeNarrow spares most other statements the cost of being bound.
func (c *compiler) mayBeNarrow() bool {
	known := c.written.SaysOnly("type", "select_list", "from_table", "where_clause", "group_expressions", "group_sets", "aggregate_handling", "having", "qualify", "modifiers")
	return known && c.written.Len("group_sets") <= 1 && (c.isGrouped(c.written) || isDistinct(c.written) || c.written.Len("modifiers") == 2)
}

func isDistinct(query syntax.Node) bool {
	return query.Len("modifiers") > 0 && query.Children("modifiers")[0].Type() == "DISTINCT_MODIFIER"
}

func (c *compiler) compile() {
	c.writeOutStar()
	c.require(!syntax.Has(c.query, func(n syntax.Node) bool {
		return syntax.IsKeyword(n) && (c.isColumn(n) || c.aliased(n) != nil) || syntax.SessionKeyword(n) != "" && !c.isColumn(n)
	}))
	for _, n := range syntax.Conditions(c.query.Child("where_clause")) {
		side, test := c.sideOf(n), c.condition(n, false)
		c.require(side == 0 || !c.isOuter)
		c.sides[side].where = append(c.sides[side].where, test)
	}
	modifiers := c.query.Children("modifiers")
	c.require(!isDistinct(c.query) || modifiers[0].SaysOnly("type"))
	switch {
	case c.isGrouped(c.query):
		c.group()
	case isDistinct(c.query):
		// A window sees the rows that DISTINCT has yet to merge, and a last step has only the merged ones.
		c.require(!syntax.Has(c.query, func(n syntax.Node) bool { return n.Class() == "WINDOW" }))
		modifiers = modifiers[1:]
		for _, item := range c.selected {
			c.groupBy(item)
		}
	default:
		c.groupRows(modifiers)
	}
	unmet := c.thresholds()
	inGo := len(unmet) == 0 && c.query.Child("qualify") == nil && isSame(c.query, c.whole) && c.try(func() {
		for _, item := range c.selected {
			c.items = append(c.items, c.output(item))
		}
		c.modify(modifiers)
		c.require(slices.EqualFunc(c.items, c.columns, func(o output, column duck.Column) bool { return o.is(column.Type) }))
	})
	if !inGo && c.require(c.first == nil) {
		c.finishInDuckDB(unmet)
	}
	c.require(len(c.groups)+len(c.measures) > 0)
}

func (c *compiler) writeOutStar() {
	for _, item := range c.query.Children("select_list") {
		if item.Class() != "STAR" {
			c.selected = append(c.selected, item)
		} else if c.require(item.SaysOnly("class", "type") && len(c.sides) == 1) {
			for _, column := range c.sides[0].table.Columns {
				c.selected = append(c.selected, syntax.Column(column.Name))
			}
		}
	}
	c.require(!syntax.Has(syntax.List(c.selected...), func(n syntax.Node) bool { return n.Class() == "STAR" }))
}

// numbered returns the selected item whose number an expression is, or nil.
func (c *compiler) numbered(n syntax.Node) syntax.Node {
	text, isNumber := n.Literal("INTEGER")
	if number, _ := strconv.Atoi(text); isNumber && 1 <= number && number <= len(c.selected) {
		return c.selected[number-1]
	}
	return nil
}

func (c *compiler) group() {
	groups := c.query.Children("group_expressions")
	switch sets, _ := c.query["group_sets"].([]any); {
	case c.query.Text("aggregate_handling") == "FORCE_AGGREGATES" && len(groups)+len(sets) == 0:
		groups = slices.DeleteFunc(slices.Clone(c.selected), func(n syntax.Node) bool { return syntax.Has(n, c.isAggregate) })
	case c.require(c.query.Text("aggregate_handling") == "STANDARD_HANDLING") && len(groups)+len(sets) > 0:
		whole, _ := slices.Concat(sets, []any{nil})[0].([]any)
		c.require(len(sets) == 1 && len(whole) == len(groups))
	}
	for _, n := range groups {
		if item := c.numbered(n); item != nil {
			n = item
		} else if item := c.aliased(n); item != nil && !c.isColumn(n) {
			n = item
		}
		c.groupBy(n)
	}
}

func (c *compiler) groupBy(n syntax.Node) {
	if c.groupOf(n) != nil {
		return
	}
	g := group{identity: c.identity(n), side: c.sideOf(n)}
	var key scan.Key
	key, g.kind = c.key(n)
	g.at = len(c.sides[g.side].keys)
	c.sides[g.side].keys, c.groups = append(c.sides[g.side].keys, key), append(c.groups, g)
}

// groupOf returns nil for an expression that rows are not grouped by.
func (c *compiler) groupOf(n syntax.Node) *group {
	identity := c.identity(n)
	at := slices.IndexFunc(c.groups, func(g group) bool { return g.identity == identity })
	if at < 0 {
		return nil
	}
	c.baked = append(c.baked, holesIn(n)...) // With other values it would be another expression.
	return &c.groups[at]
}

// groupRows is for the first rows in some order. They are grouped by all that is shown or sorted by, and counted.
func (c *compiler) groupRows(modifiers []syntax.Node) {
	if !c.require(len(c.sides) == 1 && len(modifiers) == 2 && modifiers[0].Type() == "ORDER_MODIFIER" && modifiers[1].Child("limit") != nil) {
		return
	}
	orders := modifiers[0].Children("orders")
	for _, n := range slices.Concat(c.selected, c.sortedBy(orders)) {
		c.groupBy(n)
	}
	if c.declined {
		return
	}
	key := c.sides[0].keys[c.groupOf(c.sortedBy(orders)[0]).at]
	if f := slices.IndexFunc(c.sides[0].formulas, func(f scan.Formula) bool { return f.Column == key.Column }); f >= 0 {
		c.sides[0].formulas[f].IsLabel = false
	}
	c.require(key.Width == 0)
	c.first = &scan.First{Column: key.Column, Descends: orders[0].Type() == "DESCENDING", NullsFirst: orders[0].Text("null_order") == "NULLS FIRST"}
	c.measure(measure{function: scan.Rows})
}

// late resolves an expression of HAVING or ORDER BY, where a name may be an alias. It declines one that could be either.
func (c *compiler) late(n syntax.Node) syntax.Node {
	if item := c.aliased(n); item != nil && !c.isColumn(n) {
		return item
	}
	c.require(!c.hasAlias(n))
	return n
}

// thresholds takes what it can of HAVING, and returns the other conditions.
func (c *compiler) thresholds() (unmet []syntax.Node) {
	conditions, written := syntax.Conditions(c.query.Child("having")), syntax.Conditions(c.written.Child("having"))
	for i, n := range conditions {
		isMet := len(written) == len(conditions) && written[i].Type() == n.Type() && relations[n.Type()] != 0 && c.try(func() {
			t := threshold{output: c.output(c.late(n.Child("left"))), relation: relations[n.Type()], value: written[i].Child("right")}
			c.require(c.isConstant(t.value) && isPlain(t.value) && t.kind.Class != scan.Text && !t.isInexact())
			c.free(t.value)
			c.having = append(c.having, t)
		})
		if !isMet {
			unmet = append(unmet, n)
		}
	}
	return unmet
}

func (c *compiler) modify(modifiers []syntax.Node) {
	if len(modifiers) > 0 && modifiers[0].Type() == "ORDER_MODIFIER" {
		orders := modifiers[0].Children("orders")
		for i, n := range c.sortedBy(orders) {
			order := orders[min(i, len(orders)-1)]
			c.require(slices.Contains([]string{"ORDER_DEFAULT", "ASCENDING", "DESCENDING"}, order.Type()))
			c.require(slices.Contains([]string{"ORDER_DEFAULT", "NULLS FIRST", "NULLS LAST"}, order.Text("null_order")))
			by := c.ordering(n)
			by.descends, by.nullsFirst = order.Type() == "DESCENDING", order.Text("null_order") == "NULLS FIRST"
			c.order = append(c.order, by)
		}
		modifiers = modifiers[1:]
	}
	if written := c.written.Children("modifiers"); len(modifiers) > 0 && modifiers[0].Type() == "LIMIT_MODIFIER" && modifiers[0].Text("limit_type") == "ROW_COUNT" {
		c.limit, c.offset = written[len(written)-1].Child("limit"), written[len(written)-1].Child("offset")
		c.require(isPlain(c.limit) && isPlain(c.offset))
		c.free(c.limit, c.offset)
		modifiers = modifiers[1:]
	}
	c.require(len(modifiers) == 0)
}

// sortedBy returns the expressions that an ORDER BY means.
func (c *compiler) sortedBy(orders []syntax.Node) (by []syntax.Node) {
	for _, order := range orders {
		switch n := order.Child("expression"); {
		case isAll(n) && len(orders) == 1:
			return c.selected
		case c.sortedItem(n) != nil:
			by = append(by, c.sortedItem(n))
		default:
			by = append(by, c.late(n))
		}
	}
	return by
}

func isAll(n syntax.Node) bool {
	return n.Class() == "STAR" && n.Is("columns") && n.SaysOnly("class", "type", "columns")
}

// sortedItem returns the item that a whole expression of ORDER BY numbers or names by its alias, or nil.
// There any item's name hides a column. One with no alias has its column's name, and must be just what the name would mean without it.
func (c *compiler) sortedItem(n syntax.Node) syntax.Node {
	path, aliased := n.Names("column_names"), c.aliased(n)
	for _, item := range c.selected {
		if column, _, ok := c.named(item); ok && item.Text("alias") == "" && slices.Equal(path, []string{duck.Fold(column.Name)}) {
			c.require(aliased == nil && c.identity(item) == c.identity(n))
		}
	}
	if aliased == nil {
		return c.numbered(n)
	}
	return aliased
}
