package split

// Servers cannot run `WHERE ms > (SELECT avg(ms) FROM events)`. So this file answers such a subquery
// first, and puts its values in its place. It stays a subquery, so DuckDB binds the rest as before.

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// These bound what is written into a part for one subquery.
const mostSettledValues, mostSettledBytes = 1000, 64 << 10

// digest stands for a query's key, which can take tens of megabytes at each level of nesting.
type digest [sha256.Size]byte

// settleWhere returns a query with values for those subqueries of its WHERE that stand alone and give few enough.
func (p *planner) settleWhere(query syntax.Node) syntax.Node {
	var settle func(n syntax.Node) syntax.Node
	settle = func(n syntax.Node) syntax.Node {
		if !n.IsQuery() {
			return n.Map(settle)
		}
		if values := p.settle(n); values != nil {
			return values
		}
		return n
	}
	return query.With(syntax.Node{"where_clause": query["where_clause"]}.Map(settle))
}

// settle returns a query that gives the same rows and reads no table, or nil.
func (p *planner) settle(subquery syntax.Node) syntax.Node {
	whole := p.inline(subquery)
	readsTable := func(n syntax.Node) bool { return meaningOf(n).table != nil || isStored(n) }
	stopsServers := func(n syntax.Node) bool {
		return isStored(n) || readsTable(n) && !meaningOf(n).table.Everywhere || n.IsQuery() && !p.isRowByRow(n)
	}
	if !syntax.Has(whole, readsTable) || !syntax.Has(whole, stopsServers) || syntax.Has(whole, collates) {
		return nil
	}
	columns := p.alone(subquery)
	if len(columns) != 1 || !survivesAsText(columns[0].Type) || !p.storeShared(subquery) {
		return nil
	}
	whole = p.inline(subquery)
	key := digest(sha256.Sum256([]byte(whole.Key())))
	if !syntax.Has(subquery, func(n syntax.Node) bool { return meaningOf(n).named != nil }) {
		whole = subquery // Otherwise each level of nesting would hold a copy of all below it.
	}
	if _, tried := p.settled[key]; !tried {
		p.settled[key] = p.writeOut(p.rewrite(whole), columns[0].Type)
	}
	return p.settled[key]
}

func survivesAsText(kind string) bool {
	return schema.IsInteger(kind) || schema.IsTemporal(kind) || strings.HasPrefix(kind, "DECIMAL") && !IsNested(kind) ||
		slices.Contains([]string{"BOOLEAN", "HUGEINT", "FLOAT", "DOUBLE", "VARCHAR", "UUID"}, kind)
}

// writeOut runs a last step that has one column, and returns a query for its values, or nil if they cannot be written as SQL.
func (p *planner) writeOut(last syntax.Node, kind string) syntax.Node {
	p.gather()
	texts, ok := p.textsOf(last, kind)
	values := make([]string, len(texts))
	for i, text := range texts {
		if values[i] = "NULL"; text != nil {
			values[i] = duck.Text(*text)
		}
	}
	list := strings.Join(values, ", ")
	if !ok || len(list) > mostSettledBytes {
		return nil
	}
	query, err := syntax.Parse(p.ctx, p.conn, "SELECT CAST(unnest(["+list+"]::VARCHAR[]) AS "+kind+")")
	p.fail(err)
	return query
}

// textsOf runs a query that has one column. It reports whether there are few enough values, each of which its text gives back.
func (p *planner) textsOf(query syntax.Node, kind string) (texts []*string, ok bool) {
	// The text of an instant lacks the seconds of an old zone's offset, so each text is read back.
	sql := "SELECT v::VARCHAR, (TRY_CAST(v::VARCHAR AS " + kind + ") IS NOT DISTINCT FROM v)::VARCHAR FROM (" + p.print(query) + ") t(v) LIMIT " + strconv.Itoa(mostSettledValues+1)
	if p.err != nil {
		return nil, false
	}
	exact := true
	err := p.conn.Texts(p.ctx, sql, nil, func(row []*string) error {
		texts = append(texts, row[0])
		exact = exact && *row[1] == "true" && (row[0] == nil || !strings.ContainsRune(*row[0], 0))
		return nil
	})
	return texts, p.worked(err) && exact && len(texts) <= mostSettledValues
}
