// Package narrow answers the statements that package scan can, with no call to DuckDB once their shape is known.
// Those read one table, and have filters, grouped counts, sums, averages, minima and maxima, HAVING, ORDER BY and LIMIT.
//
//	text ─▶ Outline ─▶ Shape ─▶ Query ─▶ servers' groups ─▶ rows
//	                   once     for each statement
//
// DuckDB parses and binds each shape, and so gives its columns. Everything here is a list of what is known to be just as in
// DuckDB. Whatever is not on it is declined, and no error is ever given in DuckDB's place.
package narrow

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Shape is what the statements of one outline have in common, in one time zone and with one description of their table.
// It never changes, and has nothing of any client's grant.
type Shape struct {
	columns []duck.Column
	isUTC   bool
	read    schema.Table // the table, with only the columns that servers need to know of
	types   []scan.Type  // of those

	where         condition
	keys          []scan.Key
	measures      []scan.Measure
	items         []output
	having        []threshold
	order         []ordering
	limit, offset syntax.Node
}

// Learn returns nil if no statement of an outline is narrow, as its table now is. It needs a connection as [split.New]
// does, in the given zone. After an error, such as from one wrong literal, another statement of the outline may still be narrow.
func Learn(ctx context.Context, conn *duck.Conn, functions *syntax.Functions, s split.Statement, o *Outline, zone string) (*Shape, error) {
	query, err := o.parse(ctx, conn)
	if query == nil {
		return nil, err
	}
	if s.Adapt != nil {
		if adapted, err := s.Adapt(query); err != nil || adapted.Key() != query.Key() {
			return nil, err
		}
	}
	source := query.Child("from_table")
	table, err := s.Find(source.Text("table_name"))
	if err != nil {
		return nil, err
	}
	shape := &Shape{isUTC: slices.Contains([]string{"", "UTC", "Etc/UTC"}, zone)}
	c := compiler{Shape: shape, table: &table.Table, query: query, alias: duck.Fold(cmp.Or(source.Text("alias"), source.Text("table_name")))}
	if c.compile(); c.declined {
		return nil, nil
	}
	if shape.columns, err = split.Columns(ctx, conn, functions, s); err != nil || !shape.takeTypes() {
		return nil, err
	}
	return shape, nil
}

// understood lists the fields of a tree whose meaning this package knows. Any other must be empty.
var understood = []string{
	"type", "class", "alias", "select_list", "from_table", "where_clause", "group_expressions", "group_sets", "aggregate_handling", "having", "modifiers",
	"table_name", "schema_name", "qualified_name", "path", "column_names", "literal", "kind", "text", "identifier",
	"function_name", "is_operator", "arguments", "expression", "filter", "order_bys", "child", "type_expr", "type_name",
	"children", "left", "right", "input", "lower", "upper", "orders", "null_order", "columns", "limit", "limit_type", "offset",
}

// isPlain reports whether a query is one SELECT from one table, with nothing unknown in it.
func isPlain(query syntax.Node) bool {
	return query.Type() == "SELECT_NODE" && query.Child("from_table").Type() == "BASE_TABLE" &&
		!syntax.Has(query, func(n syntax.Node) bool { return !n.SaysOnly(understood...) || n.Child("order_bys").Len("orders") > 0 })
}

// takeTypes reports whether each item is of the type that DuckDB gives it.
func (s *Shape) takeTypes() bool {
	if len(s.columns) != len(s.items) {
		return false
	}
	for i, column := range s.columns {
		if !s.items[i].is(column.Type) {
			return false
		}
	}
	return true
}
