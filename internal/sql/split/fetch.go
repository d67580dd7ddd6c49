package split

import (
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// fetch replaces each table in a query's FROM by its rows. It is right for any query, since the query itself is left as it is.
func (p *planner) fetch(query syntax.Node) syntax.Node {
	s, before := &fetched{query: query, parts: map[*meaning]*Part{}}, len(p.parts)
	var replace func(source syntax.Node) syntax.Node
	replace = func(source syntax.Node) syntax.Node {
		if source.Type() == "JOIN" {
			return source.With(syntax.Node{"left": replace(source.Child("left")), "right": replace(source.Child("right"))})
		}
		t, alias := meaningOf(source).table, source.Text("alias")
		if t == nil {
			return source
		}
		into := p.shared[t]
		if into == "" {
			into = p.askForRows(source, mentioned(ownClauses(query), alias, t.Columns), p.conditionsOn(query, source))
		}
		if p.err == nil {
			s.parts[meaningOf(source)] = p.partInto(into)
		}
		// A bare table would also have a column "rowid".
		return syntax.Derived(everything(syntax.Table(into, "")), alias)
	}
	from := replace(query.Child("from_table"))
	s.noteMatches(func(part *Part) bool { return !part.reused && slices.Contains(p.parts[before:], part) })
	return query.With(syntax.Node{"from_table": from}).With(syntax.Node{"where_clause": query["where_clause"]}.Map(s.lend))
}

// ownClauses returns a query's fields, without the type at which a look at one SELECT stops.
func ownClauses(query syntax.Node) syntax.Node { return query.With(syntax.Node{"type": ""}) }

// askForRows adds a part with some columns of a table's rows that meet conditions, and returns the name of its table.
func (p *planner) askForRows(source syntax.Node, columns []duck.Column, conditions []syntax.Node) string {
	var items []syntax.Node
	for _, column := range columns {
		items = append(items, syntax.Column(source.Text("alias"), column.Name))
	}
	if len(items) == 0 {
		items = append(items, syntax.Null().As(own+"row"))
	}
	into := p.ask(syntax.Select(items, source).With(syntax.Node{"where_clause": syntax.And(conditions)}), source, conditions)
	if into == "" {
		p.fail(syntax.Refuse("this WHERE clause on table %q", meaningOf(source).table.Name))
	} else if len(conditions) == 0 {
		p.partInto(into).whole = columns
	}
	return into
}

// HasEveryRow reports whether the part is some columns of a table, with no condition.
func (part *Part) HasEveryRow() bool { return len(part.whole) > 0 }

// widths are the bytes that DuckDB keeps for any value of a type, even NULL.
var widths = map[string]int64{"SMALLINT": 2, "INTEGER": 4, "FLOAT": 4, "DATE": 4, "BIGINT": 8, "DOUBLE": 8, "TIMESTAMP": 8, "TIMESTAMP WITH TIME ZONE": 8, "VARCHAR": 4}

// LeastWidth returns some of the bytes that the part is sure to take in the gateway for each row of its table, unless it is sieved.
func (part *Part) LeastWidth() (bytes int64) {
	for _, column := range part.whole {
		bytes += widths[column.Type]
	}
	return bytes
}
