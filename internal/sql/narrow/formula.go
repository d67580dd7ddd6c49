package narrow

// This file leaves an expression of rows to servers' DuckDB, which works it out once for each piece.

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func isSame(a, b syntax.Node) bool {
	return reflect.ValueOf(a).Pointer() == reflect.ValueOf(b).Pointer()
}

// bare returns an expression with no alias or mark, and with columns by their own names alone.
func (c *compiler) bare(expression syntax.Node) syntax.Node {
	return mapAll(expression.As(""), func(n syntax.Node) syntax.Node {
		if column, _, ok := c.named(n); ok {
			return syntax.Column(column.Name).As(n.Text("alias"))
		}
		return withoutHole(n)
	})
}

// withoutHole leaves the value that the shape is learned with. Unless the hole is freed elsewhere, it is then pinned.
func withoutHole(n syntax.Node) syntax.Node {
	if n[holeField] != nil {
		n = n.With(nil)
		delete(n, holeField)
	}
	return n
}

// identity is equal for expressions that are sure to have the same values.
func (c *compiler) identity(n syntax.Node) string {
	var sides []int
	syntax.Walk(n, func(n syntax.Node) bool {
		if _, side, ok := c.named(n); ok {
			sides = append(sides, side)
		}
		return true
	})
	return fmt.Sprint(sides, c.bare(n).Key())
}

// column requires a column, or an expression that can be made one. It returns its place in its side.
func (c *compiler) column(n syntax.Node) (at int, _ scan.Type) {
	column, side, ok := c.named(n)
	if !ok {
		return c.formula(n, false)
	}
	at = c.sides[side].use(column)
	c.require(c.sides[side].types[at].Class != scan.Unknown)
	return at, c.sides[side].types[at]
}

// mostScale leaves some whole digits to a wide DECIMAL that is kept in 64 bits.
const mostScale = 12

// formula returns a type of more digits than the scan's as it is. A server declines a value that needs them.
func (c *compiler) formula(n syntax.Node, isLabel bool) (at int, t scan.Type) {
	side := c.sideOf(n)
	s, reads := &c.sides[side], c.columnsIn(n)
	// The rows that an outer join makes up would get NULL, whatever the formula makes of NULL.
	c.require(len(reads) > 0 && (side == 0 || !c.isOuter) && !(&schema.Table{Columns: reads}).HasNanoInstants())
	c.require(!syntax.Has(n, func(n syntax.Node) bool {
		return c.functions.Of(n) != 0 || n.Class() == "WINDOW" || n.Class() == "STAR"
	}))
	if c.declined {
		return 0, t
	}
	c.baked = append(c.baked, holesIn(n)...)
	sql := c.print(syntax.Select([]syntax.Node{c.bare(n)}, syntax.NoSource()))
	kind := c.describe(sql+" FROM "+noRows(reads), true)
	if len(kind) != 1 {
		return 0, t
	}
	kept := kind[0].Type
	if digits, scale, isDecimal := decimalOf(kept); isDecimal && digits > scan.MostDigits && scale <= mostScale {
		kept, t = fmt.Sprintf("DECIMAL(%d,%d)", scan.MostDigits, scale), scan.Type{Class: scan.Decimal, Digits: digits, Scale: scale}
	} else if kept == "HUGEINT" {
		kept, t = "BIGINT", scan.Type{Class: scan.Integer, Bits: 128}
	} else {
		t = scan.TypeOf(kept)
	}
	c.require(t.Class != scan.Unknown)
	f := scan.Formula{SQL: sql + " FROM " + duck.Name(split.Share), IsLabel: isLabel}
	if same := slices.IndexFunc(s.formulas, func(other scan.Formula) bool { return other.SQL == f.SQL && other.IsLabel == isLabel }); same >= 0 {
		return s.formulas[same].Column, t
	}
	for _, column := range reads {
		f.Reads = append(f.Reads, s.use(column))
	}
	f.Column = s.use(duck.Column{Name: own + strconv.Itoa(len(s.formulas)), Type: kept})
	s.formulas = append(s.formulas, f)
	return f.Column, t
}

func decimalOf(kind string) (digits, scale int, ok bool) {
	_, err := fmt.Sscanf(kind, "DECIMAL(%d,%d)", &digits, &scale)
	return digits, scale, err == nil && strings.HasSuffix(kind, ")")
}

func (c *compiler) columnsIn(expression syntax.Node) (columns []duck.Column) {
	syntax.Walk(expression, func(n syntax.Node) bool {
		if column, _, ok := c.named(n); ok && !slices.Contains(columns, column) {
			columns = append(columns, column)
		}
		return true
	})
	return columns
}

// noRows is a source with some columns.
func noRows(columns []duck.Column) string {
	items := []string{"1 AS " + duck.Name(own)}
	for _, column := range columns {
		items = append(items, "NULL::"+column.Type+" AS "+duck.Name(column.Name))
	}
	return "(SELECT " + strings.Join(items, ", ") + " FROM range(0))"
}

func (c *compiler) print(query syntax.Node) (sql string) {
	if !c.declined {
		var err error
		sql, err = syntax.Print(c.ctx, c.conn, query)
		c.fail(err)
	}
	return sql
}

// describe returns nil if it declines. If DuckDB is to run the SQL, planning must have nothing to change in it.
func (c *compiler) describe(sql string, toRun bool) []duck.Column {
	if toRun && !c.declined {
		alone, err := split.LeavesAlone(c.ctx, c.conn, c.functions, c.statement, sql)
		c.fail(err)
		c.require(alone)
	}
	if c.declined {
		return nil
	}
	columns, err := c.conn.Describe(c.ctx, sql)
	c.fail(err)
	return columns
}
