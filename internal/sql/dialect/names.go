package dialect

// This file names selected items as PostgreSQL does. DuckDB would name each for its text, which rewriting changes.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const unnamed = "?column?"

// itemNames returns an alias for each item, or "" for a column or a star, which keep their own names.
func itemNames(query syntax.Node) []string {
	items := query.Children("select_list")
	names, taken := make([]string, len(items)), map[string]bool{}
	for i, item := range items {
		names[i] = item.Text("alias")
		if path := item.Names("column_names"); names[i] == "" && len(path) > 0 {
			taken[path[len(path)-1]] = true
		}
		taken[duck.Fold(names[i])] = true
	}
	sorted := map[string]bool{}
	syntax.Walk(query["modifiers"], func(n syntax.Node) bool {
		sorted[strings.Join(n.Names("column_names"), ".")] = true
		return true
	})
	for i, item := range items {
		if names[i] != "" || item.Class() == "COLUMN_REF" || expands(item) {
			continue
		}
		names[i], _ = nameOf(item)
		// PostgreSQL rejects such an ORDER BY, and DuckDB would take the last item of that name.
		if folded := duck.Fold(names[i]); taken[folded] && sorted[folded] {
			names[i] = unnamed
		}
	}
	return names
}

// writtenNames has what was written for a call that is parsed as another's. Those of operators are "".
var writtenNames = map[string]string{
	"count_star": "count", extractName: "extract", "trim": "btrim", "quantile_cont": "percentile_cont", "quantile_disc": "percentile_disc",
	"regexp_matches": "", "regexp_full_match": "", "like_escape": "", "ilike_escape": "", "list_value": "array",
}

// typeNames has PostgreSQL's for those that DuckDB's parser respells.
var typeNames = map[string]string{
	"integer": "int4", "int": "int4", "bigint": "int8", "smallint": "int2", "double": "float8", "float": "float4", "decimal": "numeric", "boolean": "bool",
	"timestamp with time zone": "timestamptz", "time with time zone": "timetz", roundedName: "timestamp",
}

// nameOf is weak for a name that an outer cast or CASE replaces with its own.
func nameOf(n syntax.Node) (name string, weak bool) {
	inner := func(child syntax.Node, otherwise string) (string, bool) {
		if name, weak := nameOf(child); !weak {
			return name, false
		}
		return otherwise, true
	}
	switch path, children := spelling(n, "column_names"), n.Children("children"); {
	case len(path) > 0 && !syntax.IsKeyword(n) && syntax.SessionKeyword(n) == "": // A keyword is not one beside a column of its name.
		return path[len(path)-1], false
	case n.Function() != "" && !n.Is("is_operator"):
		name, respelt := writtenNames[n.Function()]
		if !respelt {
			name = strings.TrimPrefix(n.Function(), calledPrefix)
		}
		return cmp.Or(name, unnamed), name == ""
	case n.Class() == "CAST":
		kind := n.Child("type_expr")
		for kind.Text("type_name") == "list" {
			kind = kind.Children("children")[0]
		}
		name := duck.Fold(kind.Text("type_name"))
		return inner(n.Child("child"), cmp.Or(typeNames[name], name))
	case n.Class() == "CASE":
		return inner(n.Child("else_expr"), "case")
	case n.Class() == "COLLATE":
		return nameOf(n.Child("child"))
	case n.Type() == "ARRAY_EXTRACT", n.Type() == "ARRAY_SLICE":
		return nameOf(children[0])
	case n.Text("subquery_type") == "SCALAR" && n.Subquery().Len("select_list") == 1:
		item := n.Subquery().Children("select_list")[0]
		name, _ := nameOf(item)
		return cmp.Or(item.Text("alias"), name), false
	}
	name = map[string]string{"OPERATOR_COALESCE": "coalesce", "ARRAY_CONSTRUCTOR": "array", "GROUPING_FUNCTION": "grouping"}[n.Type()]
	if n.Text("subquery_type") == "EXISTS" {
		name = "exists"
	}
	return cmp.Or(name, unnamed), name == ""
}

// sortByInputs returns a query's modifiers. In `SELECT -a AS "A" … ORDER BY a` it names the source of a, since DuckDB would take the alias.
func sortByInputs(query syntax.Node, names []string, s *scope) any {
	var mend func(syntax.Node) syntax.Node
	mend = func(n syntax.Node) syntax.Node {
		path := spelling(n, "column_names")
		switch {
		case n.Class() == "":
			return n.Map(mend)
		case len(path) != 1:
			return n
		}
		alike := slices.ContainsFunc(names, func(name string) bool { return name != path[0] && duck.Fold(name) == duck.Fold(path[0]) })
		switch at := slices.Index(names, path[0]); {
		case !alike:
		case at >= 0 && !slices.ContainsFunc(query.Children("select_list"), expands):
			return syntax.Integer(int64(at + 1))
		case slices.ContainsFunc(s.all.columns, func(c column) bool { return c.name == path[0] }):
			return s.qualified(n, path)
		}
		return n
	}
	return syntax.Node{"modifiers": syntax.List(query.Children("modifiers")...)}.Map(mend)["modifiers"]
}

// preferItems puts an item's position in place of its name in GROUP BY and ORDER BY, where an outer query has a column of that name too.
func preferItems(query syntax.Node, names []string, s *scope) syntax.Node {
	var mend func(syntax.Node) syntax.Node
	mend = func(n syntax.Node) syntax.Node {
		path := spelling(n, "column_names")
		if n.Class() == "" && n.Type() != "LIMIT_MODIFIER" {
			return n.Map(mend)
		}
		if len(path) != 1 || !slices.Contains(names, path[0]) || s.all.find(duck.Fold(path[0])) >= 0 {
			return n
		}
		for outer := s.outer; outer != nil; outer = outer.outer {
			if outer.all.find(duck.Fold(path[0])) >= 0 {
				return s.position(slices.Index(names, path[0]), query, n)
			}
		}
		return n
	}
	return query.With(syntax.Node{"modifiers": query["modifiers"], "group_expressions": syntax.List(query.Children("group_expressions")...)}.Map(mend))
}

// position returns that of a selected item, counting the columns of each * before it. It returns otherwise if those are not known.
func (s *scope) position(item int, query, otherwise syntax.Node) syntax.Node {
	at := item + 1
	for _, before := range query.Children("select_list")[:item] {
		if !expands(before) {
			continue
		}
		all := s.star(before)
		if before.Class() != "STAR" || all.open {
			return otherwise
		}
		at += len(all.columns) - 1
	}
	return syntax.Integer(int64(at))
}
