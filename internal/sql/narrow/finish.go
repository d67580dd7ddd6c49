package narrow

// This file leaves expressions of groups to the gateway's DuckDB: ratios, windows, outer queries and the like.
// It is given the merged keys and aggregates as a small table, and the statement with its columns in their places.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// finish is the last step of a shape.
type finish struct {
	// inputs are the columns of groupsTable, one for each of the shape's items, and identities says what each is.
	inputs     []duck.Column
	identities []string
	sql        string
}

const groupsTable = own + "groups"

func (f *finish) over(groups string) string {
	return "WITH " + duck.Name(groupsTable) + " AS " + groups + " FROM (" + f.sql + "\n)"
}

// finishInDuckDB takes the conditions of HAVING that are no thresholds.
func (c *compiler) finishInDuckDB(having []syntax.Node) {
	c.finish = new(finish)
	items := make([]syntax.Node, len(c.selected))
	for i, item := range c.selected {
		name := item.Text("alias")
		if column, _, ok := c.named(item); ok && name == "" {
			name = column.Name
		}
		c.require(name != "" || isSame(c.query, c.whole)) // An outer query could name it by its text.
		items[i] = c.overGroups(item, false).As(name)
	}
	for i, n := range having {
		having[i] = c.overGroups(n, true)
	}
	modifiers := c.query.Children("modifiers")
	for i, modifier := range modifiers {
		modifiers[i] = modifier.Map(func(n syntax.Node) syntax.Node {
			if by := n.Child("expression"); by == nil || isAll(by) || c.sortedItem(by) != nil {
				return n
			}
			return n.Map(func(by syntax.Node) syntax.Node { return c.overGroups(by, true) })
		})
	}
	core := syntax.Select(items, syntax.Table(groupsTable, "")).With(syntax.Node{"modifiers": syntax.List(modifiers...)})
	if len(having) > 0 {
		core["where_clause"] = syntax.And(having)
	}
	if qualify := c.query.Child("qualify"); qualify != nil {
		core["qualify"] = c.overGroups(qualify, true)
	}
	var replace func(syntax.Node) syntax.Node
	replace = func(n syntax.Node) syntax.Node {
		if isSame(n, c.query) {
			return core
		}
		return n.Map(replace)
	}
	last := replace(c.whole)
	c.baked = append(c.baked, holesIn(last)...)
	c.finish.sql = c.print(last)
	columns := c.describe(c.finish.over(noRows(c.finish.inputs)), true)
	c.require(len(c.items) > 0 && slices.EqualFunc(columns, c.columns, func(a, b duck.Column) bool { return a.Type == b.Type }))
}

// overGroups puts inputs in place of an expression's keys and aggregates. After the selected items, it declines a name that is both a column and an alias.
func (c *compiler) overGroups(n syntax.Node, isLate bool) syntax.Node {
	switch {
	case c.declined, n.Class() == "CONSTANT", n.Class() == "TYPE":
		return n
	case n.Class() == "COLUMN_REF" && !c.isColumn(n):
		c.require(c.aliased(n) != nil)
		return n
	case n.Class() != "" && (c.isAggregate(n) || n.Is(dialect.PercentileField) || c.groupOf(n) != nil):
		c.require(!isLate || !c.hasAlias(n))
		return c.input(n).As(n.Text("alias"))
	}
	n = n.Map(func(child syntax.Node) syntax.Node { return c.overGroups(child, isLate) })
	c.require(isListed(n))
	return n
}

func (c *compiler) input(n syntax.Node) syntax.Node {
	f, o := c.finish, c.output(n)
	identity := fmt.Sprint(c.identity(n), holesIn(n))
	at := slices.Index(f.identities, identity)
	if at < 0 {
		kind := c.describe(c.print(syntax.Select([]syntax.Node{c.bare(n)}, syntax.NoSource()))+" FROM "+noRows(c.columnsIn(n)), false)
		if !c.require(len(kind) == 1 && o.is(kind[0].Type)) {
			return n
		}
		at, c.items = len(c.items), append(c.items, o)
		f.inputs, f.identities = append(f.inputs, duck.Column{Name: own + strconv.Itoa(at), Type: kind[0].Type}), append(f.identities, identity)
	}
	return syntax.Column(f.inputs[at].Name)
}

// mostToFinish bounds the bytes of the groups, which go to DuckDB as text.
const mostToFinish = 4 << 20

// NeedsFinish reports whether [Merger.Rows] gives only what [Query.Finish] takes.
func (q *Query) NeedsFinish() bool { return q.shape.finish != nil }

// Finish needs a connection in the statement's zone. If DuckDB fails, the caller must leave the whole statement to it, which says why.
func (q *Query) Finish(ctx context.Context, conn *duck.Conn, groups duck.Rows) (duck.Rows, error) {
	f, answer := q.shape.finish, adopter{columns: len(q.shape.columns)}
	if groups.Bytes() > mostToFinish {
		return answer.rows, scan.ErrDeclined
	}
	lists := make([][]byte, len(f.inputs))
	for row := range groups.All() {
		for i, value := range row {
			if value == nil {
				value = []byte("null")
			} else if f.inputs[i].Type == "VARCHAR" {
				value, _ = json.Marshal(string(value)) // A string cannot fail.
			}
			lists[i] = append(append(lists[i], value...), ',')
		}
	}
	items := make([]string, len(lists))
	for i, input := range f.inputs {
		list := duck.Text("[" + strings.TrimSuffix(string(lists[i]), ",") + "]")
		if items[i] = list + "::" + input.Type + "[]"; input.Type == "VARCHAR" {
			items[i] = "from_json(" + list + `, '["VARCHAR"]')`
		}
		items[i] = "unnest(" + items[i] + ") AS " + duck.Name(input.Name)
	}
	err := conn.Export(ctx, split.AsText(f.over("(SELECT "+strings.Join(items, ", ")+")"), q.shape.columns), &answer)
	return answer.rows, err
}

type adopter struct {
	rows    duck.Rows
	columns int
}

func (a *adopter) Write(rows []byte) (int, error) {
	return len(rows), a.rows.Adopt(bytes.Clone(rows), a.columns)
}
