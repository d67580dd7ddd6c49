package split

import (
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// fetch replaces each table in a query's FROM by its rows. It is right for any query, since the query itself is left as it is.
func (p *planner) fetch(query syntax.Node) syntax.Node {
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
			into = p.askForRows(source, mentioned(ownClauses(query), alias, t.Columns), ownConditions(query, source))
		}
		// A bare table would also have a column "rowid".
		return syntax.Derived(everything(syntax.Table(into, "")), alias)
	}
	return query.With(syntax.Node{"from_table": replace(query.Child("from_table"))})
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
	}
	return into
}
