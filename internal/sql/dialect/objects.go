package dialect

// This file has regclass, regtype and regnamespace. Each is a number, but its text is a name.

import (
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func (r *rewriter) asObject(v value, object string) value {
	r.hasObjects = true
	return v.as(kind{duck: bigintKind.duck, object: object})
}

func (r *rewriter) isObject(v value) bool {
	return r.hasObjects && v.kind().object != "" && !v.is(array)
}

// objectName is a cast to text, which the catalog knows.
func (r *rewriter) objectName(v value) value {
	named := v.node
	if named.Child("type_expr").Text("type_name") != v.kind().object {
		named = syntax.Cast(named, v.kind().object)
	}
	return sized(syntax.Cast(named, "VARCHAR"), textKind)
}

// objectNumber is for a key of ORDER BY, whose item may have become its name. It is no bare column, which DuckDB would take for that item.
func (r *rewriter) objectNumber(v value) (_ value, differs bool) {
	if v.node == nil || !r.isObject(v) {
		return v, false
	}
	return r.sql("$1 + 0", v), true
}

// picksOne has the functions whose result is one of their first argument's values.
var picksOne = []string{"array_agg", "lag", "lead", "first_value", "last_value", "nth_value"}

// keepingObject gives the result of such a call its argument's [kind.object].
func (c *call) keepingObject(v value) value {
	if !slices.Contains(picksOne, c.name) || len(c.args) == 0 || !c.isObject(c.args[0]) {
		return v
	}
	return v.as(kind{duck: v.kind().duck, object: c.args[0].kind().object})
}
