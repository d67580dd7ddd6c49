package dialect

// This file keeps approximate numerics in full through UNION, INTERSECT and EXCEPT.

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// setInFull gives each side one more column for each rounded one, and returns a SELECT of the operation that hides those.
// Where rows are matched, that column is the key, and the value is made of it. It is not ok if no column has a full form.
func (r *rewriter) setInFull(n syntax.Node, queries []syntax.Node, sides []relation, rel relation, matches bool) (_ syntax.Node, _ relation, ok bool) {
	sources, values, items := make([]syntax.Node, len(sides)), make([][]value, len(sides)), make([][]syntax.Node, len(sides))
	for i, side := range sides {
		sources[i], values[i] = r.overQuery(queries[i], side.columns)
	}
	columns, added := slices.Clone(rel.columns), make([][]syntax.Node, len(sides))
	for at, c := range rel.columns {
		k := c.kind()
		forms := make([]*formula, len(sides))
		for i := range sides {
			if values[i][at] = r.converted(queries[i], at, values[i][at], k); k.rounded && k.is(numeric) {
				forms[i] = r.fullOf(values[i][at])
			}
		}
		if !slices.Contains(forms, nil) {
			ok, columns[at].carried = true, &carried{name: fmt.Sprint("digits ", at)}
		} else if matches && k.isApproximate() {
			return nil, rel, false
		}
		for i := range sides {
			v := values[i][at]
			if hidden := columns[at].carried; hidden != nil {
				text := r.fullText(forms[i])
				if matches {
					text = r.key(forms[i])
				}
				if matches && k.isApproximate() {
					v = r.fromKey(text, k)
				}
				added[i] = append(added[i], text.node.As(hidden.name))
			}
			items[i] = append(items[i], v.node.As(columnName(at)))
		}
	}
	if !ok {
		return nil, rel, false
	}
	widened := make([]syntax.Node, len(sides))
	for i := range sides {
		widened[i] = syntax.Select(slices.Concat(items[i], added[i]), sources[i])
	}
	operation := n.With(syntax.Node{"children": syntax.List(widened...), "modifiers": []any{}, "cte_map": syntax.Node{"map": []any{}}})
	source, results := r.overQuery(operation, columns)
	rel.items = map[int]value{}
	selected := make([]syntax.Node, len(results))
	for at, v := range results {
		rel.items[at], selected[at] = v, v.node.As(columns[at].name)
	}
	return syntax.Select(selected, source).With(syntax.Node{"modifiers": n["modifiers"], "cte_map": n["cte_map"]}), rel, true
}
