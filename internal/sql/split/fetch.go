package split

import "github.com/tidemark/tidemark/internal/sql/syntax"

// fetch replaces each table in a query's FROM by its rows. It is right for any query, since the query itself is left as it is.
func (p *planner) fetch(query syntax.Node) syntax.Node {
	// The query's own fields, without the type at which a look at one SELECT stops.
	clauses := query.With(syntax.Node{"type": ""})
	var replace func(source syntax.Node) syntax.Node
	replace = func(source syntax.Node) syntax.Node {
		if source.Type() == "JOIN" {
			return source.With(syntax.Node{"left": replace(source.Child("left")), "right": replace(source.Child("right"))})
		}
		t, alias := meaningOf(source).table, source.Text("alias")
		if t == nil {
			return source
		}
		var items []syntax.Node
		for _, column := range mentioned(clauses, alias, t.Columns) {
			items = append(items, syntax.Column(alias, column.Name))
		}
		if len(items) == 0 {
			items = append(items, syntax.Null().As(own+"row"))
		}
		conditions := ownConditions(query, source)
		into := p.ask(syntax.Select(items, source).With(syntax.Node{"where_clause": syntax.And(conditions)}), source, conditions)
		if into == "" {
			p.fail(syntax.Refuse("this WHERE clause on table %q", t.Name))
		}
		// A bare table would also have a column "rowid".
		return syntax.Derived(everything(syntax.Table(into, "")), alias)
	}
	return query.With(syntax.Node{"from_table": replace(query.Child("from_table"))})
}
