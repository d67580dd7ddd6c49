package catalog

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// adapter rewrites one statement. It notes its first error.
type adapter struct {
	*Catalog
	Session
	rows          func() []syntax.Node
	own           map[string]bool // the names that the statement gives to WITH queries
	readsPolicies bool
	added         int // in the units of syntax.Size
	err           error
}

// Adapt returns a query with the definitions of PostgreSQL's tables and functions in place of their names.
func (c *Catalog) Adapt(query syntax.Node, s Session) (syntax.Node, error) {
	a := &adapter{Catalog: c, Session: s, rows: sync.OnceValue(s.rows), own: map[string]bool{}}
	syntax.Walk(query, func(n syntax.Node) bool {
		a.own[duck.Fold(n.Text("key"))] = true
		a.readsPolicies = a.readsPolicies || duck.Fold(n.Text("table_name")) == "pg_policy"
		return true
	})
	query = a.adapt(query)
	return query, a.err
}

func (a *adapter) adapt(written syntax.Node) syntax.Node {
	if a.err != nil {
		return written
	}
	if namer := a.namerOf(written); namer != nil {
		return a.expand(namer, []syntax.Node{a.adapt(written.Child("child")), syntax.Integer(-1)}).As(written.Text("alias"))
	}
	n := a.nameItems(written).Map(a.adapt)
	if n.Type() == "BASE_TABLE" {
		return a.table(n)
	}
	if value := a.value(n); value != nil {
		return value.As(n.Text("alias"))
	}
	return n
}

// namerOf returns the function that stands for a cast such as oid::regtype::text, or nil.
func (a *adapter) namerOf(cast syntax.Node) syntax.Node {
	if !isCastToText(cast) {
		return nil
	}
	return a.functions[map[string]string{"regtype": "format_type", "regclass": "name of a regclass", "regnamespace": "name of a regnamespace"}[castTo(cast.Child("child"))]]
}

// nameItems names a selected call for its function, as PostgreSQL does.
func (a *adapter) nameItems(query syntax.Node) syntax.Node {
	items := query.Children("select_list")
	if len(items) == 0 {
		return query
	}
	aliases := map[string]bool{}
	for i, item := range items {
		// With no FROM a keyword is a call. DuckDB would take it for the name that a later call is given here.
		if name := syntax.SessionKeyword(item); name != "" && !aliases[name] && query.Child("from_table").Type() == "EMPTY" {
			item = syntax.Call(name).As(item.Text("alias"))
		}
		aliases[duck.Fold(item.Text("alias"))] = true
		if name := item.Function(); a.functions[name] != nil || slices.Contains(syntax.SessionKeywords, name) || name == "current_setting" {
			items[i] = item.As(cmp.Or(item.Text("alias"), name))
		}
	}
	return query.With(syntax.Node{"select_list": syntax.List(items...)})
}

// table prefers the catalog's to a user's of the same name, as PostgreSQL does.
func (a *adapter) table(source syntax.Node) syntax.Node {
	name := strings.Join(source.Child("qualified_name").Names("path"), ".")
	view := a.views[strings.TrimPrefix(name, "pg_catalog.")]
	if view == nil || a.own[name] {
		return source
	}
	alias := cmp.Or(source.Text("alias"), source.Text("table_name"))
	derived := syntax.Derived(a.expand(view, a.rows()), alias)
	return derived.With(syntax.Node{"column_name_alias": source["column_name_alias"], "sample": source["sample"]})
}

// value returns what stands for an expression, or nil if DuckDB can have it as it is.
func (a *adapter) value(n syntax.Node) syntax.Node {
	switch name := n.Function(); {
	case n.Class() == "CAST":
		return a.cast(n)
	case n.Text("collation") == "pg_catalog.default":
		return n.Child("child")
	case a.readsPolicies && n.Type() == "COMPARE_EQUAL" && slices.Equal(n.Child("left").Names("column_names"), []string{"pol", "polroles"}):
		// psql compares this list with '{0}', which DuckDB cannot read. There are no policies.
		return syntax.Null()
	case n.Class() == "COLUMN_REF":
		return a.column(n)
	case n.Class() != "FUNCTION":
	case a.functions[name] != nil:
		return a.expand(a.functions[name], n.Arguments())
	case slices.Contains(syntax.SessionKeywords, name):
		return text(cmp.Or(a.User, Name))
	case name == "statement_timestamp" && n.Len("arguments") == 0 && !a.Sent.IsZero():
		return syntax.Cast(syntax.String(syntax.ClockText(a.Sent)), "TIMESTAMPTZ")
	case name == "current_setting" && n.Len("arguments") == 1:
		argument := bareText(n.Arguments()[0])
		setting, _ := argument.Literal("STRING")
		if value, ok := a.Settings[duck.Fold(setting)]; ok {
			return text(value)
		} else if argument.Class() == "PARAMETER" { // It has no value yet, so only the types count.
			return syntax.Cast(argument, "VARCHAR")
		}
	case name == "set_config" && n.Len("arguments") == 3: // asyncpg turns off what is off already.
		setting, _ := n.Arguments()[0].Literal("STRING")
		if value, _ := n.Arguments()[1].Literal("STRING"); setting == "jit" && value == "off" && a.Settings[setting] == value {
			return text(value)
		}
	case n.Text("schema") == "pg_catalog":
		// DuckDB has few functions in that schema, and would take it for a column.
		return unqualified(n, name)
	}
	return nil
}

// column drops the schema from one such as pg_catalog.pg_class.oid, since its table becomes a subquery. It returns nil for any other.
func (a *adapter) column(n syntax.Node) syntax.Node {
	path := n.Names("column_names")
	if len(path) != 3 || path[0] != "pg_catalog" && path[0] != "information_schema" || a.views[strings.TrimPrefix(path[0]+"."+path[1], "pg_catalog.")] == nil {
		return nil
	}
	return syntax.Column(path[1:]...)
}

func unqualified(n syntax.Node, name string) syntax.Node {
	return n.With(syntax.Node{"schema": "", "qualified_name": syntax.Node{"path": syntax.List(name)}})
}

func castTo(n syntax.Node) string { return duck.Fold(n.Child("type_expr").Text("type_name")) }

func isCastToText(n syntax.Node) bool { return castTo(n) == "text" || castTo(n) == "varchar" }

// bareText takes away casts to text, which drivers put on their parameters.
func bareText(n syntax.Node) syntax.Node {
	for isCastToText(n) {
		n = n.Child("child")
	}
	return n
}

func text(value string) syntax.Node { return syntax.Cast(syntax.String(value), "VARCHAR") }

// cast deals with PostgreSQL's own types. A regclass is just its number.
func (a *adapter) cast(whole syntax.Node) syntax.Node {
	value, kind := whole.Child("child"), whole.Child("type_expr")
	name := duck.Fold(kind.Text("type_name"))
	_, named := bareText(value).Literal("STRING")
	switch named = named || bareText(value).Class() == "PARAMETER"; {
	case name == "regclass" && named:
		return a.expand(a.functions["to_regclass"], []syntax.Node{value})
	case name == "regtype" && named:
		return a.expand(a.functions["to_regtype"], []syntax.Node{value})
	case name == "regclass", name == "regtype", name == "regnamespace":
		return syntax.Cast(value, "BIGINT")
	case name == "name", name == "regproc":
		return syntax.Cast(value, "VARCHAR")
	}
	var plain func(kind syntax.Node) syntax.Node
	plain = func(kind syntax.Node) syntax.Node {
		if kind.Class() == "TYPE" && kind.Text("schema") == "pg_catalog" {
			kind = unqualified(kind, kind.Text("type_name"))
		}
		return kind.Map(plain)
	}
	return whole.With(syntax.Node{"type_expr": plain(kind)})
}

// expand fills a definition with values that are adapted already.
func (a *adapter) expand(definition syntax.Node, values []syntax.Node) syntax.Node {
	// The statement's names mean nothing inside a definition.
	own := a.own
	a.own = nil
	definition = a.adapt(definition)
	a.own = own

	filled, err := syntax.Fill(definition, values)
	if a.added += syntax.Size(filled); a.added > syntax.MaxSize {
		err = syntax.ErrSize
	}
	if err != nil {
		a.err = cmp.Or(a.err, err)
		return definition
	}
	return filled
}
