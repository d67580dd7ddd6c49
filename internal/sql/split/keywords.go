package split

// DuckDB reads a bare name such as "user" as a column if it finds one, and otherwise as a fact of its own session, such as 'duckdb'.
// That is never the client's. So this file makes that reading an error for a while, and uses the error to find its places.

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// keywordMark is quoted by that error, as a parameter that the call lacks.
const keywordMark = own + "keyword"

// mostKeywords bounds the places that are tried, since each takes a statement.
const mostKeywords = 64

// fillKeywords returns a resolved query with the client's value for each such name that is no column.
func (p *planner) fillKeywords(query syntax.Node) syntax.Node {
	places := map[string]int{}
	syntax.Walk(query, func(n syntax.Node) bool {
		places[syntax.SessionKeyword(n)]++
		return true
	})
	for _, name := range syntax.SessionKeywords {
		if places[name] > 0 {
			query = p.fillKeyword(query, name, places[name])
		}
	}
	return query
}

func (p *planner) fillKeyword(query syntax.Node, name string, places int) syntax.Node {
	// Binding can run a table function, so only a vetted query is bound.
	if p.vetted(query); p.err != nil {
		return query
	}
	p.exec("CREATE TEMP MACRO " + duck.Name(name) + "(" + duck.Name(keywordMark) + ") AS NULL")
	defer p.exec("DROP MACRO temp.main." + duck.Name(name))
	if !readsKeyword(p.prepare(query)) {
		return query
	}
	if places > mostKeywords {
		p.fail(syntax.Refuse("%s with no brackets in over %d places", name, mostKeywords))
		return query
	}
	p.personal = true
	value := p.adapt(syntax.Select([]syntax.Node{syntax.Call(name)}, syntax.NoSource())).Children("select_list")[0]
	var columns []int
	for place := range places {
		if err := p.prepare(withKeyword(query, name, value, place)); err == nil {
			columns = append(columns, place)
		} else if !readsKeyword(err) {
			p.fail(err)
		}
	}
	return withKeyword(query, name, value, columns...)
}

// prepare binds a query, whose parameters may have no values yet.
func (p *planner) prepare(query syntax.Node) error {
	_, err := p.conn.ParameterTypes(p.ctx, p.print(query))
	p.worked(err)
	return err
}

func readsKeyword(err error) bool { return err != nil && strings.Contains(err.Error(), keywordMark) }

// withKeyword puts a value in all of its places but some, which are counted from zero.
func withKeyword(query syntax.Node, name string, value syntax.Node, except ...int) syntax.Node {
	place := -1
	var fill func(n syntax.Node) syntax.Node
	fill = func(n syntax.Node) syntax.Node {
		if syntax.SessionKeyword(n) != name {
			return syntax.KeepBareNames(n, n.Map(fill))
		}
		if place++; slices.Contains(except, place) {
			return n
		}
		return value.As(n.Text("alias"))
	}
	return fill(query)
}
