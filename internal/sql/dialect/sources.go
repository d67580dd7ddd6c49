package dialect

// This file rewrites a FROM, and adds its sources to a scope.

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// from also returns what * gives of it.
func (r *rewriter) from(n syntax.Node, s *scope) (syntax.Node, relation) {
	var rel relation
	if r.stopped() {
		return n, relation{open: true}
	}
	n, isLateral := r.asSubquery(n)
	switch n.Type() {
	case "JOIN":
		return r.join(n, s)
	case "EMPTY":
		return n, rel
	case "BASE_TABLE":
		rel = r.table(n, s)
	case "SUBQUERY":
		var query syntax.Node
		around := *s
		around.isUnseen = !isLateral
		around.mayBeSeen = !isLateral && n.Subquery().Child("from_table").Type() == "JOIN" && slices.ContainsFunc(n.Subquery().Children("select_list"), expands) &&
			n.Subquery().SaysOnly("type", "select_list", "from_table", "aggregate_handling")
		query, rel = r.query(n.Subquery(), &around)
		n = n.With(syntax.Node{"subquery": n.Child("subquery").With(syntax.Node{"node": query})})
	case "EXPRESSION_LIST":
		n, rel = r.values(n, s)
	case "TABLE_FUNCTION":
		n, rel = r.generator(n, s)
	default:
		rel.open = true // It is refused when the statement is vetted.
	}
	rel.alias = cmp.Or(n.Text("alias"), n.Text("table_name"), n.Child("function").Function())
	rel = rel.renamed(spelling(n, "column_name_alias"))
	if !r.hasRoomFor(len(rel.columns), len(s.all.columns)) {
		return n, relation{open: true}
	}
	rel = relation{alias: rel.alias, sent: rel.alias, columns: rel.columns, open: rel.open}
	if r.renames && n.Type() != "EXPRESSION_LIST" {
		rel.sent = fmt.Sprintf("%s %d.%d", cmp.Or(rel.alias, "source"), s.depth(), len(s.sources))
		if n = n.As(rel.sent); n.Type() == "TABLE_FUNCTION" && n.Len("column_name_alias") == 0 && len(rel.columns) > 0 {
			n = n.With(syntax.Node{"column_name_alias": syntax.List(rel.columns[0].name)})
		}
	}
	for i, c := range rel.columns {
		rel.columns[i] = column{name: c.name, kind: func() kind { return settled(c.kind()) }, source: rel.sent, carried: c.carried}
	}
	s.sources = append(s.sources, rel)
	s.all = relation{columns: slices.Concat(s.all.columns, rel.columns), open: s.all.open || rel.open}
	return n, rel
}

// asSubquery returns one in place of a call that DuckDB does not take as a source, but does select, or of what [Spell] makes of LATERAL.
// It returns any other source as it is.
func (r *rewriter) asSubquery(n syntax.Node) (_ syntax.Node, isLateral bool) {
	if inner := n.Subquery().Child("from_table"); inner.Text("alias") == lateralName {
		return n.With(syntax.Node{"subquery": inner["subquery"]}), true
	}
	function := n.Child("function")
	alias, args := cmp.Or(n.Text("alias"), function.Function()), function.Arguments()
	var items []syntax.Node
	switch ordinal := n.Text("with_ordinality") == "WITH_ORDINALITY"; {
	case function.Function() == "string_to_array" && !ordinal:
		items = append(items, function.As(alias))
	case function.Function() == "unnest" && len(args) > 1 && !slices.ContainsFunc(function.Children("arguments"), isNamed):
		var lengths []syntax.Node
		for _, list := range args {
			items, lengths = append(items, syntax.Call("unnest", list).As("unnest")), append(lengths, syntax.Call("len", list))
		}
		if ordinal {
			items = append(items, fill(r.template("unnest(range(1, $1 + 1))"), []syntax.Node{syntax.Call("greatest", lengths...)}).As("ordinality"))
		}
	default:
		return n, false
	}
	return syntax.Derived(syntax.Select(items, syntax.NoSource()), alias).With(syntax.Node{"column_name_alias": n["column_name_alias"]}), true
}

// settled is the kind of a column whose value was of some kind.
func settled(k kind) kind {
	switch k {
	case untypedKind:
		return textKind
	case foreignKind:
		return unknownKind
	}
	return k
}

func (r *rewriter) table(n syntax.Node, in *scope) relation {
	path := n.Child("qualified_name").Names("path")
	for s := in; s != nil && len(path) == 1; s = s.outer {
		if rel, ok := s.with[path[0]]; ok {
			if name := n.Text("table_name"); rel.alias != name && (s.outer.hasWith(name) || r.Columns(name) != nil) {
				r.refuse("a use of "+name+" beside a WITH query whose name differs only in case", "rename that query")
			}
			return rel
		}
	}
	all := syntax.Select([]syntax.Node{syntax.Star("")}, n.With(syntax.Node{"column_name_alias": []any{}}))
	if adapted, err := r.Adapt(all); r.worked(err) && adapted.Child("from_table").Type() != "BASE_TABLE" {
		return relationOf(r.describe(all, ""))
	}
	return relationOf(r.Columns(n.Text("table_name")))
}

func (s *scope) hasWith(name string) bool {
	return s != nil && (s.with[duck.Fold(name)].alias == name || s.outer.hasWith(name))
}

func (r *rewriter) join(n syntax.Node, s *scope) (syntax.Node, relation) {
	before, first := s.all, len(s.sources)
	leftNode, left := r.from(n.Child("left"), s)
	leftSources := len(s.sources) - first
	rightNode, right := r.from(n.Child("right"), s)
	fields := syntax.Node{"left": leftNode, "right": rightNode}
	// The condition sees only the join's own sides.
	earlier := &scope{outer: s.outer, with: s.with, sources: s.sources[:first], all: before, isUnseen: true}
	sides := &scope{outer: earlier, sources: s.sources[first:], all: relation{columns: slices.Concat(left.columns, right.columns), open: left.open || right.open}}
	if condition := n.Child("condition"); condition != nil {
		fields["condition"] = r.expression(condition, sides).node
	}
	joined := r.merge(n, left, right, sides)
	sides.noteOptional(n, leftSources)
	s.all = relation{columns: slices.Concat(before.columns, joined.columns), open: before.open || joined.open, reordered: joined.reordered}
	return n.With(fields), joined
}

// merge returns a join's columns. Those that it merges come first, where DuckDB leaves them among the left side's.
func (r *rewriter) merge(n syntax.Node, left, right relation, s *scope) relation {
	if kind := n.Text("join_type"); kind == "SEMI" || kind == "ANTI" {
		return left
	}
	names := spelling(n, "using_columns")
	for _, c := range left.columns {
		if n.Text("ref_type") != "NATURAL" || r.stopped() || right.best(c.name) < 0 {
			continue
		}
		if right.index(c.name, exactly) < 0 {
			r.refuse("a NATURAL join of columns whose names differ only in case", "write USING")
		}
		names = append(names, c.name)
	}
	joined := relation{open: left.open || right.open, reordered: left.reordered || right.reordered}
	taken := map[*column]bool{}
	for at, name := range names {
		l, rt := left.best(name), right.best(name)
		if l < 0 || rt < 0 || r.stopped() {
			return relation{open: true}
		}
		sides := []value{{node: syntax.Column("l"), kind: left.columns[l].kind}, {node: syntax.Column("r"), kind: right.columns[rt].kind}}
		if all := classOf(sides...); all&float4 != 0 && all&(integer|numeric) != 0 {
			r.refuse("USING on a real and another type of number", "write the condition with ON")
		}
		r.mustMatchUnseen(sides[0], sides[1].kind())
		common := r.common(sides)
		both := []column{left.columns[l], right.columns[rt]}
		r.checkReachable(both[0], s)
		r.checkReachable(both[1], s)
		switch n.Text("join_type") {
		case "FULL":
		case "RIGHT":
			both = both[1:]
		default:
			both = both[:1]
		}
		converts := common.is(number|moment) && !common.is(integer) && classOf(sides...) != common.class()
		joined.columns = append(joined.columns, column{name: left.columns[l].name, kind: func() kind { return common }, sides: both, isConverted: converts})
		taken[&left.columns[l]], taken[&right.columns[rt]] = true, true
		joined.reordered = joined.reordered || l != at || converts
	}
	for _, side := range []relation{left, right} {
		for i, c := range side.columns {
			if !taken[&side.columns[i]] {
				joined.columns = append(joined.columns, c)
			}
		}
	}
	return joined
}

// values returns a subquery, since only that can give the columns PostgreSQL's names. DuckDB's are col0 and so on.
func (r *rewriter) values(n syntax.Node, s *scope) (syntax.Node, relation) {
	rows, _ := n["values"].([]any)
	var columns [][]value
	for _, row := range rows {
		for i, item := range (syntax.Node{"row": row}).Children("row") {
			if i == len(columns) {
				columns = append(columns, nil)
			}
			columns[i] = append(columns[i], r.expression(item, s))
		}
	}
	var rel relation
	var names []string
	rewritten := make([]any, len(rows))
	for i, items := range columns {
		if len(items) != len(rows) {
			return n, relation{open: true} // DuckDB will say that the rows differ in length.
		}
		items, k := r.unify(items)
		names = append(names, "column"+strconv.Itoa(i+1))
		rel.columns = append(rel.columns, column{name: names[i], kind: k})
		for at, item := range items {
			row, _ := rewritten[at].([]any)
			rewritten[at] = append(row, item.node)
		}
	}
	all := syntax.Select([]syntax.Node{syntax.Star("")}, n.With(syntax.Node{"values": rewritten}))
	return syntax.Derived(all, n.Text("alias")).With(syntax.Node{"column_name_alias": syntax.List(names...)}), rel
}

// generator is for unnest, range and generate_series. As in PostgreSQL, an alias names the one column too.
func (r *rewriter) generator(n syntax.Node, s *scope) (syntax.Node, relation) {
	function := n.Child("function")
	c := &call{rewriter: r, node: function, name: function.Function(), args: r.expressions(function.Arguments(), s)}
	if len(c.args) == 0 || !slices.Contains([]string{"unnest", "range", "generate_series"}, c.name) {
		return n, relation{open: true}
	}
	item := func() kind { return c.args[0].kind().item() }
	if c.name != "unnest" {
		c.args, item = c.series()
	}
	n = n.With(syntax.Node{"function": c.with(c.name, c.args...).node})
	rel := relation{columns: []column{{name: c.name, kind: item}}}
	if n.Text("with_ordinality") == "WITH_ORDINALITY" {
		rel.columns = append(rel.columns, column{name: "ordinality", kind: func() kind { return bigintKind }})
	}
	switch alias := n.Text("alias"); {
	case alias == "" || n.Len("column_name_alias") > 0:
	case c.name == "range": // DuckDB takes either name.
		rel.columns, rel.open = append(rel.columns, column{name: alias, kind: item}), true
	default:
		n = n.With(syntax.Node{"column_name_alias": syntax.List(alias)})
	}
	if c.name == "generate_series" && item() == integerKind { // DuckDB's gives a BIGINT.
		var items []syntax.Node
		for _, column := range rel.columns {
			items = append(items, syntax.Cast(syntax.Column(column.name), column.kind().duck).As(column.name))
		}
		series := syntax.Select(items, n.With(syntax.Node{"alias": "", "column_name_alias": []any{}}))
		n = syntax.Derived(series, cmp.Or(n.Text("alias"), c.name)).With(syntax.Node{"column_name_alias": n["column_name_alias"]})
	}
	return n, rel
}
