// Package narrow answers the statements that package scan can. Those group the rows of one table, perhaps joined to a small one, or pick its first rows.
//
//	text ─▶ Outline ─▶ Shape ─▶ Query ─▶ servers' groups ─▶ rows
//	                   once     for each statement
//
// DuckDB parses and binds each shape, and so gives its columns. What is done in Go is a list of what is known to be just as in
// DuckDB. Any other expression is DuckDB's to work out: of rows, as a formula that servers keep as a column, and of groups, as a last step.
// Whatever else a statement has is declined, and no error is ever given in DuckDB's place.
//
// A shape is compiled from the tree that a dialect has rewritten, so it has that dialect's values and types.
package narrow

import (
	"context"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Shape is what the statements of one outline have in common, in one time zone and dialect, and with one description of their tables.
// It never changes, and has nothing of any client's grant.
type Shape struct {
	columns []duck.Column
	zone    *scan.Zone
	// inDialect says that the dialect is PostgreSQL's.
	inDialect bool
	// pins are the holes whose values it was made for, and pinned has those.
	pins   []hole
	pinned string

	// sides has the table, and then any that it is joined to.
	sides   []side
	isOuter bool

	measures []measure
	having   []threshold
	// items are the answer's columns, or those that finish reads.
	items         []output
	finish        *finish
	order         []ordering
	limit, offset syntax.Node
	// first, with no Rows, is set if groups stand for rows. The only measure then says for how many.
	first *scan.First
}

// Learn returns nil if no statement of an outline is narrow, as its tables now are. It needs a connection as [split.New] does, in the
// given zone. After an error, such as from one wrong literal, another statement of the outline may still be narrow.
func Learn(ctx context.Context, conn *duck.Conn, functions *syntax.Functions, s split.Statement, o *Outline, zone *scan.Zone) (*Shape, error) {
	written, err := o.parse(ctx, conn)
	if written == nil {
		return nil, err
	}
	c := compiler{Shape: Shape{zone: zone, inDialect: s.Dialect != ""}, ctx: ctx, conn: conn, functions: functions, statement: s}
	written, holes := numberHoles(written, len(o.literals))
	if c.written = coreOf(written); c.written == nil || !c.mayBeNarrow() {
		return nil, nil
	}
	whole, err := syntax.Fill(c.tagLeaves(written), s.Parameters)
	if err == nil && s.Adapt != nil {
		whole, err = s.Adapt(whole)
	}
	if err != nil {
		return nil, err
	}
	if c.whole, c.query = whole, coreOf(whole); c.query == nil || !c.findSides() {
		return nil, c.err
	}
	if c.columns, err = split.Columns(ctx, conn, functions, s); err != nil {
		return nil, err
	}
	if c.compile(); c.declined {
		return nil, c.err
	}
	c.pin(written, holes, o)
	return new(c.Shape), nil
}

// understood lists the fields of an expression whose meaning this package knows. Any other must be empty, or the expression is left to DuckDB.
var understood = []string{
	"type", "class", "alias", "qualified_name", "path", "column_names", "literal", "kind", "text", "identifier", holeField, leafField,
	"function_name", "is_operator", "arguments", "expression", "order_bys", "child", "type_expr", "type_name",
	"children", "left", "right", "input", "lower", "upper",
}

func isPlain(expression syntax.Node) bool {
	return !syntax.Has(expression, func(n syntax.Node) bool { return !n.SaysOnly(understood...) })
}
