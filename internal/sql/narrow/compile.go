package narrow

// This file finds what each clause and name of a SELECT means.

import (
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// compiler fills in a shape. Once it has declined, what its methods return is of no use.
type compiler struct {
	*Shape
	table    *schema.Table
	query    syntax.Node
	alias    string // the table's, folded
	declined bool
}

// require declines the statement unless something holds, and reports whether it does.
func (c *compiler) require(holds bool) bool {
	c.declined = c.declined || !holds
	return holds
}

func (c *compiler) compile() {
	c.read = schema.Table{Time: c.table.Time, Unit: c.table.Unit, Key: c.table.Key, Unlike: c.table.Unlike}
	// Servers check segments against the time and the key, and a table must have some column.
	for _, name := range []string{c.table.Time, c.table.Key, c.table.Columns[0].Name} {
		if column, ok := c.table.Column(name); ok {
			c.use(column)
		}
	}
	selected := c.query.Children("select_list")
	c.require(!syntax.Has(syntax.List(c.query["select_list"], c.query["group_expressions"]), isHole))
	c.require(!syntax.Has(c.query, func(n syntax.Node) bool { return syntax.IsKeyword(n) && (c.isColumn(n) || c.aliased(n) != nil) }))
	c.where = c.condition(c.query.Child("where_clause"), false)
	c.group(selected)
	for _, item := range selected {
		c.items = append(c.items, c.output(item))
	}
	c.require(len(c.keys)+len(c.measures) > 0)
	for _, n := range syntax.Conditions(c.query.Child("having")) {
		c.having = append(c.having, c.threshold(n))
	}
	c.modify(c.query.Children("modifiers"))
	plan := scan.Plan{Keys: c.keys, Measures: c.measures}
	c.require(plan.Check(c.types) == nil)
}

// use returns a column's place among those that are read.
func (s *Shape) use(column duck.Column) int {
	at := slices.Index(s.read.Columns, column)
	if at < 0 {
		at = len(s.types)
		s.read.Columns, s.types = append(s.read.Columns, column), append(s.types, scan.TypeOf(column.Type))
	}
	return at
}

// named returns the table's column that an expression is.
func (c *compiler) named(n syntax.Node) (duck.Column, bool) {
	path := n.Names("column_names")
	if _, hidden := c.table.Column(c.alias); len(path) == 2 && path[0] == c.alias && !hidden {
		path = path[1:]
	}
	if len(path) != 1 {
		return duck.Column{}, false
	}
	return c.table.Column(path[0])
}

func (c *compiler) isColumn(n syntax.Node) bool {
	_, ok := c.named(n)
	return ok
}

// column requires a bare column.
func (c *compiler) column(n syntax.Node) (at int, _ scan.Type) {
	column, ok := c.named(n)
	if !c.require(ok) {
		return 0, scan.Type{}
	}
	at = c.use(column)
	c.require(c.types[at].Class != scan.Unknown)
	return at, c.types[at]
}

// aliased returns the selected item whose alias an expression is, or nil.
func (c *compiler) aliased(n syntax.Node) (found syntax.Node) {
	path := n.Names("column_names")
	for _, item := range c.query.Children("select_list") {
		if len(path) == 1 && duck.Fold(item.Text("alias")) == path[0] {
			c.require(found == nil)
			found = item
		}
	}
	return found
}

// numbered returns the selected item whose number an expression is, or nil.
func (c *compiler) numbered(n syntax.Node) syntax.Node {
	text, isNumber := n.Literal("INTEGER")
	if number, _ := strconv.Atoi(text); isNumber && 1 <= number && number <= c.query.Len("select_list") {
		return c.query.Children("select_list")[number-1]
	}
	return nil
}

func (c *compiler) group(selected []syntax.Node) {
	groups := c.query.Children("group_expressions")
	switch sets, _ := c.query["group_sets"].([]any); {
	case c.query.Text("aggregate_handling") == "FORCE_AGGREGATES" && len(groups)+len(sets) == 0:
		groups = slices.DeleteFunc(slices.Clone(selected), func(n syntax.Node) bool { return aggregates[n.Function()] != "" })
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
		if key, _ := c.key(n); !slices.Contains(c.keys, key) {
			c.keys = append(c.keys, key)
		}
	}
}

// late is [compiler.output] for HAVING and ORDER BY, where a name may be an alias. It declines one that could be either.
func (c *compiler) late(n syntax.Node) output {
	if item := c.aliased(n); item != nil && !c.isColumn(n) {
		return c.output(item)
	}
	c.require(!syntax.Has(n, func(n syntax.Node) bool { return c.aliased(n) != nil && !c.isOwnName(c.aliased(n)) }))
	return c.output(n)
}

// isOwnName reports whether an item is as `page AS page`.
func (c *compiler) isOwnName(item syntax.Node) bool {
	column, ok := c.named(item)
	return ok && duck.Fold(column.Name) == duck.Fold(item.Text("alias"))
}

func (c *compiler) threshold(n syntax.Node) threshold {
	t := threshold{output: c.late(n.Child("left")), relation: relations[n.Type()], value: n.Child("right")}
	c.require(t.relation != 0)
	return t
}

func (c *compiler) modify(modifiers []syntax.Node) {
	if len(modifiers) > 0 && modifiers[0].Type() == "ORDER_MODIFIER" {
		for _, n := range modifiers[0].Children("orders") {
			c.sortBy(n, modifiers[0].Len("orders") == 1)
		}
		modifiers = modifiers[1:]
	}
	if len(modifiers) > 0 && modifiers[0].Type() == "LIMIT_MODIFIER" && modifiers[0].Text("limit_type") == "ROW_COUNT" {
		c.limit, c.offset = modifiers[0].Child("limit"), modifiers[0].Child("offset")
		modifiers = modifiers[1:]
	}
	c.require(len(modifiers) == 0)
}

func (c *compiler) sortBy(order syntax.Node, alone bool) {
	c.require(slices.Contains([]string{"ORDER_DEFAULT", "ASCENDING", "DESCENDING"}, order.Type()))
	c.require(slices.Contains([]string{"ORDER_DEFAULT", "NULLS FIRST", "NULLS LAST"}, order.Text("null_order")))
	var by []output
	switch n := order.Child("expression"); {
	case n.Class() == "STAR" && n.Is("columns") && alone:
		by = c.items
	case isHole(n):
		c.require(false)
	case c.numbered(n) != nil:
		by = append(by, c.output(c.numbered(n)))
	case c.aliased(n) != nil: // Here an alias hides a column, unless that is selected too.
		c.require(!slices.ContainsFunc(c.query.Children("select_list"), func(item syntax.Node) bool {
			column, ok := c.named(item)
			return ok && item.Text("alias") == "" && duck.Fold(column.Name) == n.Names("column_names")[0]
		}))
		by = append(by, c.output(c.aliased(n)))
	default:
		by = append(by, c.late(n))
	}
	for _, o := range by {
		c.order = append(c.order, ordering{output: o, descends: order.Type() == "DESCENDING", nullsFirst: order.Text("null_order") == "NULLS FIRST"})
	}
}
