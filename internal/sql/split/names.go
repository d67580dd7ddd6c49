package split

// This file finds what each name in a FROM means: a table, or a query of a WITH clause.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// meaning is attached to a name in a FROM, and to each entry of a WITH clause. Each reference has its own.
type meaning struct {
	table *Table
	named *named
}

// named is a query of a WITH clause.
type named struct {
	query   syntax.Node
	columns any  // its new names for the query's columns
	uses    int  // in the statement
	used    bool // by the last step
	// standsAlone reports whether it takes nothing from a query around it. Otherwise it could mean something else where it is used.
	standsAlone func() bool
}

// source gives its query those names directly. A SELECT * between them would first rename a column that has a twin.
func (w *named) source(query syntax.Node, alias string) syntax.Node {
	names, _ := w.columns.([]any)
	return syntax.Derived(query, alias).With(syntax.Node{"column_name_alias": syntax.List(names...)})
}

// meaningField is one that DuckDB does not read.
const meaningField = own + "meaning"

// MarshalJSON leaves a meaning out of what is printed or compared.
func (*meaning) MarshalJSON() ([]byte, error) { return []byte("null"), nil }

var noMeaning = new(meaning)

func meaningOf(n syntax.Node) *meaning {
	m, _ := n[meaningField].(*meaning)
	return cmp.Or(m, noMeaning)
}

// nameItems writes out the name of each inner column that is named for a text which splitting changes.
func (p *planner) nameItems(n syntax.Node) syntax.Node {
	written := n.Children("select_list")
	if n = n.Map(p.nameItems); len(written) == 0 || p.stopped() {
		return n
	}
	items, used := n.Children("select_list"), namesIn(n)
	changes := func(n syntax.Node) bool {
		return n.Type() == "BASE_TABLE" || p.does(syntax.Unstable)(n) || syntax.IsKeyword(n) || syntax.SessionKeyword(n) != ""
	}
	for i, item := range written {
		if item.Text("alias") != "" || hasStar(item) || item.Class() == "COLUMN_REF" || !syntax.Has(item, changes) {
			continue
		}
		name := strings.TrimPrefix(p.print(syntax.Select([]syntax.Node{item}, syntax.NoSource())), "SELECT ")
		if !used[duck.Fold(name)] {
			items[i] = items[i].As(name)
		}
	}
	return n.With(syntax.Node{"select_list": syntax.List(items...)})
}

// resolve gives each table its true name and its meaning, each source an alias, and each keyword of the session its value.
func (p *planner) resolve(query syntax.Node) syntax.Node {
	unnamed := 0
	// A name in scope is true once its query has been defined.
	var resolve func(n syntax.Node, scope map[string]bool) syntax.Node
	resolve = func(n syntax.Node, scope map[string]bool) syntax.Node {
		if err := p.ctx.Err(); err != nil {
			p.fail(err)
			return n
		}
		if isOwn(n.Text("alias")) || isOwn(n.Text("key")) || slices.ContainsFunc(n.Names("column_names"), isOwn) || n.Is("export_state") {
			p.fail(syntax.Refuse("EXPORT_STATE, or a name that begins with %q,", own))
		}
		entries := n.Child("cte_map").Children("map")
		if len(entries) > mostInlined {
			p.fail(syntax.Refuse("a WITH clause of over %d queries", mostInlined))
			return n
		}
		if len(entries) > 0 {
			n = n.With(syntax.Node{"cte_map": syntax.Node{}})
			scope = maps.Clone(scope)
		}
		for i, entry := range entries {
			inner := maps.Clone(scope)
			for _, later := range entries[i+1:] {
				inner[duck.Fold(later.Text("key"))] = false
			}
			entries[i] = resolve(entry, inner)
			scope[duck.Fold(entry.Text("key"))] = true
		}
		n = n.Map(func(child syntax.Node) syntax.Node { return resolve(child, scope) })
		switch {
		case len(entries) > 0:
			return n.With(syntax.Node{"cte_map": syntax.Node{"map": syntax.List(entries...)}})
		case !n.IsSource():
		case n.Type() == "BASE_TABLE":
			return p.resolveName(n, scope)
		case n.Type() == "SUBQUERY" && n.Text("alias") == "":
			unnamed++
			return n.As(fmt.Sprint(own, "source", unnamed))
		}
		return n
	}
	resolved := resolve(query, map[string]bool{})
	p.refuseLostQualifiers(resolved, unnamed > 0)
	return p.fillKeywords(resolved)
}

// refuseLostQualifiers is for the two qualifiers that resolve takes from sources: a table's schema, and DuckDB's name for a subquery with no alias.
// A name that begins with one then fails to bind, unless a column is called the same. It would become a field of that.
func (p *planner) refuseLostQualifiers(query syntax.Node, hasUnnamed bool) {
	syntax.Walk(query, func(n syntax.Node) bool {
		path := n.Names("column_names")
		ofSchema := len(path) > 2 && (path[0] == "main" || path[0] == "public") && p.isTaken(query, path[1])
		ofUnnamed := len(path) > 1 && hasUnnamed && strings.HasPrefix(path[0], "unnamed_subquery")
		if (ofSchema || ofUnnamed) && p.isTaken(query, path[0]) {
			p.fail(syntax.Refuse("the name %s, which could be a source's column or a field of %q,", strings.Join(path, "."), path[0]))
		}
		return p.err == nil
	})
}

func (p *planner) resolveName(source syntax.Node, scope map[string]bool) syntax.Node {
	name, path := source.Text("table_name"), source.Child("qualified_name").Names("path")
	alias := cmp.Or(source.Text("alias"), name)
	switch defined, inScope := scope[path[0]]; {
	case p.err != nil:
		return source
	case len(path) == 1 && defined:
		return source.As(alias)
	case len(path) == 1 && inScope:
		p.fail(syntax.Refuse("the use of %q before its WITH clause defines it", name))
		return source
	case len(path) > 2 || len(path) == 2 && path[0] != "public" && path[0] != "main":
		p.fail(syntax.Refuse("the schema of %s", strings.Join(path, ".")))
		return source
	}
	t := p.open(name)
	if t == nil {
		return source
	}
	// TABLESAMPLE and AT stay, for vetting to refuse.
	table := syntax.Table(t.Name, alias).With(syntax.Node{meaningField: &meaning{table: t}, "sample": source["sample"], "at_clause": source["at_clause"]})
	if _, hidden := scope[duck.Fold(t.Name)]; hidden {
		p.fail(syntax.Refuse("%s beside a WITH query of that name", strings.Join(path, ".")))
	}
	return rename(table, source["column_name_alias"])
}

// rename gives a source's columns new names, if there are any.
func rename(source syntax.Node, columns any) syntax.Node {
	if names, _ := columns.([]any); len(names) == 0 {
		return source
	}
	return syntax.Derived(everything(source), source.Text("alias")).With(syntax.Node{"column_name_alias": columns})
}

func everything(source syntax.Node) syntax.Node {
	return syntax.Select([]syntax.Node{syntax.Star("")}, source)
}

// open finds a table, and makes its empty stand-in.
func (p *planner) open(name string) *Table {
	t, err := p.statement.Find(name)
	if err != nil {
		p.fail(err)
		return nil
	}
	if p.found == nil {
		p.found = foundTables{}
	}
	p.found[name] = t
	if i := slices.IndexFunc(p.tables, func(other *Table) bool { return other.Name == t.Name }); i >= 0 {
		return p.tables[i]
	}
	t = new(*t) // The plan may narrow its types.
	p.standIn(t)
	p.tables = append(p.tables, t)
	return t
}

func (p *planner) standIn(t *Table) {
	for _, column := range t.Columns {
		if isOwn(column.Name) || isOwn(t.Name) {
			p.fail(syntax.Refuse("a name that begins with %q", own))
		}
	}
	// A table would also have a column "rowid", which no server can give.
	p.exec("CREATE OR REPLACE TEMP VIEW " + duck.Name(t.Name) + " AS " + noRowsOf(t))
}

func noRowsOf(t *Table) string {
	values := make([]string, len(t.Columns))
	for i, column := range t.Columns {
		values[i] = "CAST(NULL AS " + column.Type + ") AS " + duck.Name(column.Name)
	}
	return "SELECT " + strings.Join(values, ", ") + " LIMIT 0"
}

// isTaken reports whether a name could mean a column anywhere in the query.
func (p *planner) isTaken(query syntax.Node, name string) bool {
	for _, t := range p.tables {
		if _, ok := t.Column(name); ok {
			return true
		}
	}
	return syntax.Has(query, func(n syntax.Node) bool {
		return duck.Fold(n.Text("alias")) == name || slices.Contains(n.Names("column_name_alias"), name) || slices.Contains(n.Names("aliases"), name)
	})
}

// link gives each WITH query, and each name of one, its meaning.
func (p *planner) link(n syntax.Node, scope map[string]*named) syntax.Node {
	if p.stopped() {
		return n
	}
	if n.Type() == "BASE_TABLE" && meaningOf(n).table == nil {
		query := scope[duck.Fold(n.Text("table_name"))]
		query.uses++
		if p.linked += syntax.Size(query.query); p.linked > syntax.MaxSize {
			p.fail(syntax.ErrSize)
		}
		return n.With(syntax.Node{meaningField: &meaning{named: query}})
	}
	within := func(child syntax.Node) syntax.Node { return p.link(child, scope) }
	entries := n.Child("cte_map").Children("map")
	if len(entries) == 0 {
		return n.Map(within)
	}
	scope = maps.Collect(maps.All(scope))
	for i, entry := range entries {
		entry = entry.Map(within)
		query := &named{query: entry.Child("value").Child("query_node"), columns: entry.Child("value")["aliases"]}
		query.standsAlone = sync.OnceValue(func() bool { return p.alone(query.query) != nil })
		entries[i] = entry.With(syntax.Node{meaningField: &meaning{named: query}})
		scope[duck.Fold(entry.Text("key"))] = query
	}
	return n.With(syntax.Node{"cte_map": syntax.Node{}}).Map(within).With(syntax.Node{"cte_map": syntax.Node{"map": syntax.List(entries...)}})
}

// mostInlined bounds WITH queries that each use the one before twice.
const mostInlined = 256

// inline returns n with no WITH clause, and a subquery wherever it named one's query.
func (p *planner) inline(n syntax.Node) syntax.Node {
	inlined, size := 0, 0
	var inline func(n syntax.Node) syntax.Node
	inline = func(n syntax.Node) syntax.Node {
		switch m := meaningOf(n); {
		case p.stopped():
			return n
		case m.table != nil:
			return n.With(syntax.Node{meaningField: &meaning{table: m.table}})
		case m.named != nil:
			if inlined++; inlined > mostInlined {
				p.fail(syntax.Refuse("over %d uses of WITH queries", mostInlined))
			}
			if size += syntax.Size(m.named.query); size > syntax.MaxSize {
				p.fail(syntax.ErrSize)
			}
			return rename(m.named.source(inline(m.named.query), n.Text("alias")), n["column_name_alias"])
		case n.IsQuery():
			n = n.With(syntax.Node{"cte_map": syntax.Node{}})
		}
		return n.Map(inline)
	}
	return inline(n)
}
