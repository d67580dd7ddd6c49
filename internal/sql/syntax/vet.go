package syntax

import (
	"cmp"
	"slices"
	"strings"
)

// What a query may be made of. Anything else is refused, so a later DuckDB's new syntax is too.
var (
	queries = []string{"SELECT_NODE", "SET_OPERATION_NODE"}
	sources = []string{"BASE_TABLE", "JOIN", "SUBQUERY", "EMPTY", "EXPRESSION_LIST", "TABLE_FUNCTION"}
	classes = []string{
		"COLUMN_REF", "CONSTANT", "FUNCTION", "WINDOW", "CAST", "TYPE", "OPERATOR", "COMPARISON", "CONJUNCTION", "BETWEEN", "CASE",
		"COLLATE", "SUBQUERY", "STAR", "LAMBDA", "POSITIONAL_REFERENCE", "PARAMETER",
	}
	// generators are the table functions that read nothing.
	generators = []string{"unnest", "range", "generate_series"}
)

var plainWords = map[string]string{"RECURSIVE_CTE_NODE": "WITH RECURSIVE", "SHOW_REF": "SHOW, DESCRIBE or SUMMARIZE"}

// Vet accepts a query whose result depends only on the rows of the tables that it names, and the time zone.
// The caller must check those names, since DuckDB takes one that it does not know for a file's.
func (f *Functions) Vet(query Node) (err error) {
	Walk(query, func(n Node) bool {
		if err == nil {
			err = f.vet(n)
		}
		return err == nil
	})
	return err
}

func (f *Functions) vet(n Node) error {
	switch path := n.Child("qualified_name").Names("path"); {
	case n.IsQuery() && !slices.Contains(queries, n.Type()), n.IsSource() && !slices.Contains(sources, n.Type()):
		return Refuse("%s", cmp.Or(plainWords[n.Type()], strings.TrimSuffix(n.Type(), "_NODE")))
	case n.Class() != "" && !slices.Contains(classes, n.Class()):
		return Refuse("the expression %s", n.Class())
	case n.Child("sample") != nil:
		return Refuse("SAMPLE")
	case n.Text("ref_type") == "POSITIONAL":
		return Refuse("POSITIONAL JOIN")
	case n.Child("at_clause") != nil:
		return Refuse("AT after a table")
	case n.Type() == "TABLE_FUNCTION" && !slices.Contains(generators, n.Child("function").Function()):
		return Refuse("the table function %s", n.Child("function").Function())
	case f.Of(n)&Unstable != 0:
		return Refuse("the function %s, which depends on more than its arguments,", n.Function())
	case n.Function() != "" && len(path) > 1 && !slices.Equal(path, []string{"pg_catalog", n.Function()}):
		// Only binding tells whether the first name is a schema or a column.
		return Refuse("%s(), in place of %s(%s),", strings.Join(path, "."), n.Function(), path[len(path)-2])
	}
	return nil
}
