package narrow

// This file finds the SELECT that reads tables, its tables, and the columns that names mean.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// own begins each name that this package makes up.
const own = "scan:"

// side is what servers are asked of one table.
type side struct {
	name, alias string // as in the SQL, and the second folded
	table       *schema.Table

	read     schema.Table // the table, with only the columns that servers need to know of
	types    []scan.Type  // of those
	formulas []scan.Formula
	where    []condition
	keys     []scan.Key
	on       scan.Key // for a join
}

// coreOf returns a statement's one SELECT that reads tables, or nil. The others may only read that, by way of FROM and WITH.
func coreOf(statement syntax.Node) (core syntax.Node) {
	defined, tables, sound := map[string]bool{}, 0, true
	var visit func(query syntax.Node)
	visit = func(query syntax.Node) {
		for _, entry := range query.Child("cte_map").Children("map") {
			// Only the outermost has WITH, so a name is in scope from its definition on.
			sound = sound && isSame(query, statement)
			visit(entry.Child("value").Child("query_node"))
			defined[duck.Fold(entry.Text("key"))] = true
		}
		isTable := func(n syntax.Node) bool {
			return n.Type() == "BASE_TABLE" && (n.Child("qualified_name").Len("path") > 1 || !defined[duck.Fold(n.Text("table_name"))])
		}
		syntax.Walk(query.With(syntax.Node{"cte_map": nil}).With(syntax.Node{"type": ""}), func(n syntax.Node) bool {
			if n.IsQuery() {
				visit(n)
			} else if isTable(n) {
				core = query
				tables++
			}
			return !n.IsQuery()
		})
	}
	visit(statement)
	if !sound || core == nil || core.Type() != "SELECT_NODE" || tables != len(tablesIn(core.Child("from_table"))) || core.Child("cte_map").Len("map") > 0 {
		return nil
	}
	unknown := func(n syntax.Node) bool {
		made := slices.ContainsFunc(append(n.Names("column_names"), duck.Fold(n.Text("alias")), duck.Fold(n.Text("key"))), func(name string) bool { return strings.HasPrefix(name, own) })
		return made || slices.Contains([]string{"SUBQUERY", "LAMBDA", "COLLATE", "POSITIONAL_REFERENCE"}, n.Class())
	}
	isDefined := func(n syntax.Node) bool { return defined[duck.Fold(n.Text("table_name"))] }
	if syntax.Has(statement, unknown) || slices.ContainsFunc(tablesIn(core.Child("from_table")), isDefined) {
		return nil
	}
	return core
}

// tablesIn returns nil unless a source is a table, or a plain join of two.
func tablesIn(source syntax.Node) []syntax.Node {
	tables := []syntax.Node{source}
	if source.Type() == "JOIN" {
		tables = []syntax.Node{source.Child("left"), source.Child("right")}
		if source.Text("ref_type") != "REGULAR" || source.Text("join_type") != "INNER" && source.Text("join_type") != "LEFT" ||
			!source.SaysOnly("type", "left", "right", "ref_type", "join_type", "condition", "using_columns", "nearest_count", "nearest_order_type") {
			return nil
		}
	}
	if slices.ContainsFunc(tables, func(n syntax.Node) bool {
		return n.Type() != "BASE_TABLE" || !n.SaysOnly("type", "alias", "table_name", "schema_name", "qualified_name")
	}) {
		return nil
	}
	return tables
}

// findSides reports false if it has declined.
func (c *compiler) findSides() bool {
	source := c.query.Child("from_table")
	for _, n := range tablesIn(source) {
		table, err := c.statement.Find(n.Text("table_name"))
		if c.fail(err); err != nil {
			return false
		}
		t := &table.Table
		s := side{name: n.Text("table_name"), alias: duck.Fold(cmp.Or(n.Text("alias"), n.Text("table_name"))), table: t}
		s.read = schema.Table{Time: t.Time, Unit: t.Unit, Key: t.Key, Unlike: t.Unlike}
		// Servers check segments against the time and the key, and a table must have some column.
		for _, name := range []string{t.Time, t.Key, t.Columns[0].Name} {
			if column, ok := t.Column(name); ok {
				s.use(column)
			}
		}
		c.require(!slices.ContainsFunc(t.Columns, func(column duck.Column) bool { return strings.HasPrefix(duck.Fold(column.Name), own) }))
		c.sides = append(c.sides, s)
	}
	if len(c.sides) == 2 {
		c.join(source)
	}
	return !c.declined
}

// join takes one pair of equal columns.
func (c *compiler) join(source syntax.Node) {
	c.isOuter = source.Text("join_type") == "LEFT"
	c.require(duck.Fold(c.sides[0].name) != duck.Fold(c.sides[1].name)) // A stream must be read once.
	condition := source.Child("condition")
	pair := []syntax.Node{condition.Child("left"), condition.Child("right")}
	if using := source.Names("using_columns"); len(using) == 1 {
		c.using = using[0]
		pair = []syntax.Node{syntax.Column(c.sides[0].alias, c.using), syntax.Column(c.sides[1].alias, c.using)}
	} else if !c.require(condition.Type() == "COMPARE_EQUAL") {
		return
	}
	var types [2]scan.Type
	for _, n := range pair {
		if column, at, ok := c.named(n); c.require(ok) {
			s := &c.sides[at]
			s.on.Column = s.use(column)
			types[at] = s.types[s.on.Column]
		}
	}
	a, b := types[0], types[1]
	c.require(a.Class != scan.Unknown && a.Class != scan.Double && a.Class == b.Class && a.Scale == b.Scale && a.Zero() == b.Zero())
}

// use returns a column's place among those that are read.
func (s *side) use(column duck.Column) int {
	at := slices.Index(s.read.Columns, column)
	if at < 0 {
		at = len(s.types)
		s.read.Columns, s.types = append(s.read.Columns, column), append(s.types, scan.TypeOf(column.Type))
	}
	return at
}

// named returns the column that an expression is, and its side.
func (c *compiler) named(n syntax.Node) (found duck.Column, side int, ok bool) {
	path := n.Names("column_names")
	if len(path) == 0 || len(path) > 2 || len(path) == 2 && c.isColumn(syntax.Column(path[0])) {
		return found, 0, false
	}
	for at := range c.sides {
		s := &c.sides[at]
		if column, has := s.table.Column(path[len(path)-1]); has && (len(path) == 1 || path[0] == s.alias) {
			if ok {
				return found, side, len(path) == 1 && path[0] == c.using
			}
			found, side, ok = column, at, true
		}
	}
	return found, side, ok
}

func (c *compiler) isColumn(n syntax.Node) bool {
	_, _, ok := c.named(n)
	return ok
}

// sideOf requires that an expression name columns of just one table. With none, it is of the first.
func (c *compiler) sideOf(expression syntax.Node) int {
	var uses [2]bool
	syntax.Walk(expression, func(n syntax.Node) bool {
		if n.Class() == "COLUMN_REF" && !syntax.IsKeyword(n) {
			_, at, ok := c.named(n)
			uses[at] = c.require(ok)
		}
		return true
	})
	if c.require(!uses[0] || !uses[1]); uses[1] {
		return 1
	}
	return 0
}

// aliased returns the selected item whose alias an expression is, or nil.
func (c *compiler) aliased(n syntax.Node) (found syntax.Node) {
	path := n.Names("column_names")
	for _, item := range c.selected {
		if len(path) == 1 && duck.Fold(item.Text("alias")) == path[0] {
			c.require(found == nil)
			found = item
		}
	}
	return found
}

// hasAlias reports whether an expression has a name that could be an alias. `page AS page` makes none.
func (c *compiler) hasAlias(expression syntax.Node) bool {
	return syntax.Has(expression, func(n syntax.Node) bool { return c.aliased(n) != nil && !c.isOwnName(n) })
}

func (c *compiler) isOwnName(name syntax.Node) bool {
	column, side, ok := c.named(c.aliased(name))
	same, sameSide, _ := c.named(name)
	return ok && column == same && side == sameSide
}
