package dialect

// This file has regclass and regtype. Each is a number, but its text is a name.

import "github.com/tidemark/tidemark/internal/sql/syntax"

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
