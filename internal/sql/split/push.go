package split

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// pushed is a SELECT whose FROM and WHERE the servers run.
type pushed struct {
	// last is what is left for the last step.
	last syntax.Node
	// server starts as the user's query, so that its aliases and numbers mean what they did. Nothing that
	// the user selected is sent: only the items in sent, which are added after those.
	server  syntax.Node
	sent    []syntax.Node
	columns []duck.Column // of the user's query
}

// send adds an item to the server's query, and returns its name.
func (s *pushed) send(value syntax.Node) string {
	name := fmt.Sprint(own, len(s.sent))
	s.sent = append(s.sent, value.As(name))
	return name
}

// source is one of a FROM's, with the columns that the last step may need.
type source struct {
	alias   string
	columns []duck.Column
}

// push returns a query that reads one part in place of its FROM and WHERE, or nil if that is not known to be right.
func (p *planner) push(query syntax.Node) syntax.Node {
	s := &pushed{last: query, server: p.inline(query)}
	driver, conditions := p.driverOf(s.server)
	if driver == nil {
		return nil
	}
	if s.columns = p.alone(query); s.columns == nil {
		return nil
	}
	sources := p.sourcesOf(s.server.Child("from_table"), afterWhere(query))
	grouped := p.isGrouped(query)
	switch {
	case sources == nil, grouped && !p.sendGroups(s):
		return nil
	case !grouped:
		p.sendRows(s)
	}

	var outputs []syntax.Node
	for _, state := range s.sent {
		outputs = append(outputs, syntax.Column(state.Text("alias")))
	}
	views := map[string][]syntax.Node{own + "states": slices.Clone(outputs)}
	var values []syntax.Node
	for _, from := range sources {
		for _, column := range from.columns {
			name := fmt.Sprint(own, "column", len(values))
			values = append(values, syntax.Column(from.alias, column.Name).As(name))
			views[from.alias] = append(views[from.alias], syntax.Column(name).As(column.Name))
		}
	}
	outputs = append(outputs, s.sendValues(values, grouped)...)
	s.server = s.server.With(syntax.Node{"select_list": syntax.List(append(s.server.Children("select_list"), s.sent...)...)})
	into := p.ask(syntax.Select(outputs, syntax.Derived(s.server, own+"server")), driver, conditions)
	if into == "" {
		return nil
	}

	last := s.last.With(syntax.Node{"from_table": present(into, append(sources, source{alias: own + "states"}), views), "where_clause": nil})
	if !sameTypes(p.alone(last), s.columns) {
		return nil
	}
	return last
}

// sendValues sends the sources' columns, and returns them as outputs of the server's query. A group sends those of one of its rows.
func (s *pushed) sendValues(values []syntax.Node, grouped bool) (outputs []syntax.Node) {
	if len(values) == 0 {
		return []syntax.Node{syntax.Null().As(own + "row")}
	}
	var path []string
	if grouped {
		path = []string{s.send(syntax.Call("first", syntax.Call("struct_pack", values...)))}
	} else {
		s.sent = append(s.sent, values...)
	}
	for _, value := range values {
		name := value.Text("alias")
		outputs = append(outputs, syntax.Column(append(path, name)...).As(name))
	}
	return outputs
}

// present returns a FROM in which a part's columns have the names that they had, under their sources' names.
func present(part string, sources []source, views map[string][]syntax.Node) (from syntax.Node) {
	for _, s := range sources {
		view := syntax.Derived(syntax.Select(views[s.alias], syntax.Table(part, "")), s.alias)
		switch {
		case len(views[s.alias]) == 0:
		case from == nil:
			from = view
		default:
			from = syntax.SideBySide(from, view)
		}
	}
	if from == nil {
		return syntax.Table(part, "")
	}
	return from
}

// sourcesOf returns nil if a FROM's sources cannot be told apart by name.
func (p *planner) sourcesOf(from, clauses syntax.Node) (sources []source) {
	merged, seen := usingColumns(from), map[string]bool{}
	// Then a merged column is not simply the first source's.
	if len(merged) > 0 && ownHas(from, func(n syntax.Node) bool { return n.Type() == "JOIN" && !keeps(n, "left") }) {
		return nil
	}
	for _, leaf := range visible(from) {
		alias := aliasOf(leaf)
		var columns []duck.Column
		if t := meaningOf(leaf).table; t != nil {
			columns = t.Columns
		} else {
			columns = p.alone(syntax.Select([]syntax.Node{syntax.Star(alias)}, from))
		}
		if columns == nil || slices.ContainsFunc(sources, func(s source) bool { return duck.Fold(s.alias) == duck.Fold(alias) }) {
			return nil
		}
		s := source{alias: alias}
		for _, column := range mentioned(clauses, alias, columns) {
			// A second column of a merged name makes the bare name fail to bind, so it is left out unless it could be meant.
			name := duck.Fold(column.Name)
			if !seen[name] || !slices.Contains(merged, name) || reachesInto(clauses, alias, name) {
				s.columns = append(s.columns, column)
			}
			seen[name] = true
		}
		sources = append(sources, s)
	}
	return sources
}

// reachesInto reports whether clauses could mean one source's own column of a name that a join has merged.
func reachesInto(clauses syntax.Node, alias, name string) bool {
	alias = duck.Fold(alias)
	return syntax.Has(clauses, func(n syntax.Node) bool {
		path := n.Names("column_names")
		at := slices.Index(path, alias)
		return at >= 0 && (at == len(path)-1 || path[at+1] == name) || duck.Fold(n.Text("relation_name")) == alias || n.Class() == "POSITIONAL_REFERENCE"
	})
}

// visible returns the sources whose columns a FROM gives.
func visible(from syntax.Node) []syntax.Node {
	switch {
	case from.Type() != "JOIN":
		return []syntax.Node{from}
	case from.Text("join_type") == "SEMI" || from.Text("join_type") == "ANTI":
		return visible(from.Child("left"))
	}
	return append(visible(from.Child("left")), visible(from.Child("right"))...)
}
