package split

// A version does not fix a stream's rows: two parts would each see it as some replica had it at some moment.
// So a statement that reads a stream in several places gets one part, with all that any of them needs.

import (
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// place is what one name in a FROM needs of its table.
type place struct {
	columns   []duck.Column
	condition syntax.Node // It names no table. If nil, every row is needed.
	bounds    Part        // only the range and the keys
}

// shareStreams makes those parts. It must run before any other part is made.
func (p *planner) shareStreams(query syntax.Node) {
	for i, t := range p.tables {
		if len(t.Streams) == 0 {
			continue
		}
		if j := slices.IndexFunc(p.tables[:i], t.sharesStream); j >= 0 {
			p.fail(syntax.Refuse("a statement that reads one stream as both %q and %q", p.tables[j].Name, t.Name))
		}
		if places := p.placesOf(t, p.inline(query)); len(places) > 1 {
			p.shared[t] = p.askForAll(t, places)
		}
	}
}

func (t *Table) sharesStream(other *Table) bool {
	return slices.ContainsFunc(t.Streams, func(name string) bool { return slices.Contains(other.Streams, name) })
}

// placesOf takes a query with no WITH queries.
func (p *planner) placesOf(t *Table, query syntax.Node) (places []place) {
	syntax.Walk(query, func(n syntax.Node) bool {
		if n.Type() != "SELECT_NODE" {
			return true
		}
		for _, source := range leaves(n.Child("from_table")) {
			if meaningOf(source).table != t {
				continue
			}
			alias, conditions := duck.Fold(source.Text("alias")), ownConditions(n, source)
			at := place{columns: mentioned(ownClauses(n), alias, t.Columns), bounds: Part{Table: t}}
			if len(conditions) > 0 {
				at.condition = unqualified(syntax.And(conditions), alias, t)
			}
			p.prune(&at.bounds, alias, conditions)
			places = append(places, at)
		}
		return true
	})
	return places
}

// unqualified takes a table's alias off the names of its columns.
func unqualified(n syntax.Node, alias string, t *Table) syntax.Node {
	if path := n.Names("column_names"); len(path) > 1 && path[0] == alias {
		if _, isColumn := t.Column(path[1]); isColumn {
			written, _ := n["column_names"].([]any)
			return n.With(syntax.Node{"column_names": written[1:]})
		}
	}
	return n.Map(func(child syntax.Node) syntax.Node { return unqualified(child, alias, t) })
}

// askForAll adds a part with each row and column that any place needs, and returns the name of its table.
func (p *planner) askForAll(t *Table, places []place) string {
	columns := slices.DeleteFunc(slices.Clone(t.Columns), func(c duck.Column) bool {
		return !slices.ContainsFunc(places, func(at place) bool { return slices.Contains(at.columns, c) })
	})
	var conditions, either []syntax.Node
	var keys []string
	start, end := places[0].bounds.Start, places[0].bounds.End
	for _, at := range places {
		conditions = append(conditions, at.condition)
		keys = append(keys, at.bounds.Keys...)
		start, end = min(start, at.bounds.Start), max(end, at.bounds.End)
	}
	if !slices.ContainsFunc(places, func(at place) bool { return at.condition == nil }) {
		either = []syntax.Node{{"class": "CONJUNCTION", "type": "CONJUNCTION_OR", "children": syntax.List(conditions...)}}
	}
	if slices.ContainsFunc(places, func(at place) bool { return at.bounds.Keys == nil }) {
		keys = nil
	}
	into := p.askForRows(syntax.Table(t.Name, own+"stream").With(syntax.Node{meaningField: &meaning{table: t}}), columns, either)
	if p.err == nil {
		slices.Sort(keys)
		part := p.parts[len(p.parts)-1]
		part.Start, part.End, part.Keys = start, end, slices.Compact(keys)
	}
	return into
}
