package split

import (
	"fmt"
	"slices"
	"strings"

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
	names   map[string]string // of those, by their keys
	sets    []string          // the names of those that list distinct values
	columns []duck.Column     // of the user's query
	// oneGroup says that it aggregates, with nothing to group by.
	oneGroup bool
	// oneView says that the last step reads the states beside its one table's columns, which DuckDB can do on many threads.
	oneView bool
	// hasLists says that it sends all of some values of each group.
	hasLists bool
}

// send adds an item to the server's query unless it is there, and returns its name.
func (s *pushed) send(value syntax.Node) string {
	key := value.Key()
	if s.names[key] == "" {
		s.names[key] = fmt.Sprint(own, len(s.sent))
		s.sent = append(s.sent, value.As(s.names[key]))
	}
	return s.names[key]
}

// unnestsSets reports whether the last step gets a row for each distinct value.
func (s *pushed) unnestsSets() bool { return s.oneGroup || s.oneView }

// sendFirst is send for a value of each group's first row.
func (s *pushed) sendFirst(value syntax.Node) string { return s.send(syntax.Call("first", value)) }

// source is one of a FROM's, with the columns that the last step may need.
type source struct {
	alias   string
	columns []duck.Column
}

// push returns a query that reads one part in place of its FROM and WHERE, or nil if that is not known to be right.
func (p *planner) push(query syntax.Node) syntax.Node {
	s := &pushed{last: query, server: p.inline(query), names: map[string]string{}}
	driver, conditions := p.driverOf(s.server)
	if driver == nil || p.shared[meaningOf(driver).table] != "" {
		return nil
	}
	if s.columns = p.alone(query); s.columns == nil {
		return nil
	}
	grouped := p.isGrouped(query)
	if !grouped {
		p.sendRows(s)
	} else if !p.sendGroups(s) {
		return nil
	}
	sources := p.sourcesOf(s.server.Child("from_table"), afterWhere(s.last))
	if sources == nil {
		return nil
	}

	var outputs []syntax.Node
	const states, values = own + "states", own + "values"
	views := map[string][]syntax.Node{}
	// Sets alone travel as rows, which the last step can share among threads.
	asRows := s.oneGroup && !slices.ContainsFunc(s.sent, func(n syntax.Node) bool { return !slices.Contains(s.sets, n.Text("alias")) }) &&
		!slices.ContainsFunc(sources, func(from source) bool { return len(from.columns) > 0 })
	byValue := asRows && s.groupByValue()
	for _, state := range s.sent {
		name := state.Text("alias")
		if asRows {
			output := syntax.Column(name)
			if !byValue {
				output = syntax.Call("unnest", output).As(name)
			}
			outputs = append(outputs, output)
			views[values] = append(views[values], syntax.Column(name))
			continue
		}
		outputs = append(outputs, syntax.Column(name))
		view, value := states, syntax.Column(name)
		switch isSet := slices.Contains(s.sets, name); {
		case isSet && s.unnestsSets():
			view, value = values, syntax.Call("unnest", value).As(name)
		case s.oneView && s.sets != nil: // Beside a group's distinct values, it must come only once.
			value = syntax.Call("unnest", syntax.Call("list_value", value)).As(name)
		}
		if s.oneView {
			view = sources[0].alias
		}
		views[view] = append(views[view], value)
	}
	if s.oneView && s.sets != nil { // A group with no values must still have a row.
		views[sources[0].alias] = append(views[sources[0].alias], syntax.Call("unnest", syntax.Call("list_value", syntax.Null())).As(own+"group"))
	}
	for _, from := range sources {
		for _, column := range from.columns {
			value := syntax.Column(from.alias, column.Name)
			var output syntax.Node
			switch {
			case !grouped:
				output = p.sendColumn(s, value, column.Type)
			case s.isKey(from, column):
				output = syntax.Column(s.send(value))
			default:
				output = p.throughFirst(value, column.Type, s.sendFirst)
			}
			outputs = append(outputs, output)
			views[from.alias] = append(views[from.alias], output.As(column.Name))
		}
	}
	if len(outputs) == 0 {
		outputs = append(outputs, syntax.Null().As(own+"row"))
	}
	s.server = s.server.With(syntax.Node{"select_list": syntax.List(append(s.server.Children("select_list"), s.sent...)...)})
	into := p.ask(syntax.Select(outputs, syntax.Derived(s.server, own+"server")), driver, conditions)
	if into == "" || !p.canMergeSets(into, s.sets) {
		return nil
	}

	last := s.last.With(syntax.Node{"from_table": present(into, append(sources, source{alias: states}, source{alias: values}), views), "where_clause": nil})
	if !sameTypes(p.alone(last), s.columns) {
		return nil
	}
	if !grouped {
		p.noteFirst(s, driver, conditions, into)
	} else if part := p.partInto(into); !part.reused {
		s.last = last
		p.noteTop(part, query, s, sources)
	}
	return last
}

// throughFirst returns what the part selects for a column that send passes through the aggregate first.
// That keeps a nested value as a sort key, in which -0.0 is 0.0, so nested floats pass as their bits.
func (p *planner) throughFirst(column syntax.Node, kind string, send func(syntax.Node) string) syntax.Node {
	bits := retype(retype(kind, "FLOAT", "BIT"), "DOUBLE", "BIT")
	if bits == kind {
		return syntax.Column(send(column))
	}
	name := send(p.cast(column, bits))
	return p.cast(syntax.Column(name), kind).As(name)
}

// holdsType errs toward true, since a field's name can match too.
func holdsType(kind string, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(kind, name) })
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
	merged, seen, holders := usingColumns(from), map[string]bool{}, map[string]int{}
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
		for _, column := range columns {
			holders[duck.Fold(column.Name)]++
		}
		s := source{alias: alias}
		for _, column := range mentioned(clauses, alias, columns) {
			// A second column of a merged name makes the bare name fail to bind, so it is left out unless it could be meant.
			name := duck.Fold(column.Name)
			second := seen[name] && slices.Contains(merged, name)
			if second && !reachesInto(clauses, alias, name) {
				continue
			}
			if second && hasStar(clauses) {
				return nil // The star would take it too.
			}
			s.columns = append(s.columns, column)
			seen[name] = true
		}
		sources = append(sources, s)
	}
	// A bare name is the first source's only if the joins make one column of all that have its name.
	for _, name := range merged {
		if holders[name] > merges(from, name)+1 && namesBare(clauses, name) {
			return nil
		}
	}
	return sources
}

// namesBare reports whether clauses could mean a column without saying whose.
func namesBare(clauses syntax.Node, name string) bool {
	return hasStar(clauses) || syntax.Has(clauses, func(n syntax.Node) bool { return slices.Index(n.Names("column_names"), name) == 0 })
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
	case hidesRight(from):
		return visible(from.Child("left"))
	}
	return append(visible(from.Child("left")), visible(from.Child("right"))...)
}
