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

// itemName is for one that has no * of its own.
func itemName(item syntax.Node) string {
	name, _ := nameOf(item)
	if path := spelling(item, "column_names"); len(path) > 0 {
		name = path[len(path)-1]
	}
	name, _ = bareKeyword(cmp.Or(item.Text("alias"), name))
	return name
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
	case isArrayOfQuery(n):
		return "array", false
	case n.Type() == "STRUCT_EXTRACT":
		name, _ := children[1].Literal("STRING")
		return name, false
	case n.Text("subquery_type") == "SCALAR":
		query := n.Subquery()
		for query.Type() == "SET_OPERATION_NODE" {
			query = query.Children("children")[0]
		}
		if query.Len("select_list") == 1 {
			item := query.Children("select_list")[0]
			name, _ := nameOf(item)
			return cmp.Or(item.Text("alias"), name), false
		}
	}
	name = map[string]string{"OPERATOR_COALESCE": "coalesce", "ARRAY_CONSTRUCTOR": "array", "GROUPING_FUNCTION": "grouping"}[n.Type()]
	if n.Text("subquery_type") == "EXISTS" {
		name = "exists"
	}
	return cmp.Or(name, unnamed), name == ""
}

// isArrayOfQuery reports whether n is ARRAY(SELECT …), which DuckDB parses as an aggregate of the query's first column.
func isArrayOfQuery(n syntax.Node) bool {
	items := n.Subquery().Children("select_list")
	if len(items) != 1 || items[0].Child("else_expr").Function() != "array_agg" {
		return false
	}
	return slices.ContainsFunc(items[0].Child("else_expr").Arguments(), func(n syntax.Node) bool { return n.Class() == "POSITIONAL_REFERENCE" || n.Is("columns") })
}
