package dialect

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

var arrayRules = []rule{
	{"|| array_cat", takes(array, array), func(c *call) value {
		return c.sql("CASE WHEN $1 IS NOT NULL OR $2 IS NOT NULL THEN list_concat($1, $2) END", c.lists(c.args)...)
	}},
	{"|| array_append", takes(array, anything), func(c *call) value { return c.call("list_concat", c.lists([]value{c.args[0], c.single(1, 0)})...) }},
	{"|| array_prepend", takes(anything, array), func(c *call) value { return c.call("list_concat", c.lists([]value{c.single(0, 1), c.args[1]})...) }},
	{"@>", takes(array, array), func(c *call) value { return c.sql(containsSQL, c.searched(c.args)...) }},
	{"<@", takes(array, array), func(c *call) value { return c.sql(containsSQL, c.searched([]value{c.args[1], c.args[0]})...) }},
	{"&&", takes(array, array), func(c *call) value { return c.with("&&", c.searched(c.args)...) }},
	{"cardinality", takes(array), means("len($1)::INTEGER")},
	{"array_lower", takes(array, int2|int4), means("CASE WHEN $2 = 1 AND len($1) > 0 THEN 1 END")},
	{"array_length array_upper", takes(array, int2|int4), means("CASE WHEN $2 = 1 THEN nullif(len($1), 0)::INTEGER END")},
	{"generate_subscripts", takes(array, int2|int4), means("unnest(generate_series(1, CASE WHEN $2 = 1 THEN len($1) END))::INTEGER")},
	{"array_to_string", takes(array, text), (*call).joinItems},
	{"unnest", takes(array), func(c *call) value { return c.plain().as(c.args[0].kind().item()) }},
	{"generate_series", takes(number|moment, number|moment, more), func(c *call) value {
		if !c.scope.selecting {
			return c.plain()
		}
		args, item := c.series()
		return c.to(item(), c.call("unnest", c.with(c.name, args...)))
	}},
}

// containsSQL finds no NULL, which DuckDB passes over.
const containsSQL = "CASE WHEN $1 IS NOT NULL THEN $1 @> $2 AND list_count($2) = len($2) END"

// lists gives two arrays one type.
func (r *rewriter) lists(both []value) []value {
	both = []value{r.adopt(both[0], both[1].kind()), r.adopt(both[1], both[0].kind())}
	items := each(both, func(v value) value { return v.as(v.kind().item()) })
	if classOf(items...)&^number != 0 {
		return both
	}
	common := r.common(items).list()
	return each(both, func(v value) value { return r.to(common, v) })
}

// searched is lists, for two whose items are compared.
func (r *rewriter) searched(both []value) []value {
	both = r.lists(both)
	r.mustMatchUnseen(typed(syntax.Column("item"), both[0].kind().item()), both[1].kind().item())
	return both
}

// single returns a list of one argument, for joining to another.
func (c *call) single(item, list int) value {
	v, k := c.args[item], c.args[list].kind().item()
	if v = c.adopt(v, k); v.is(untyped|null) && k.is(number|moment) {
		v = c.to(k, v)
	}
	return c.call("list_value", v)
}

// eachItem returns a list with a change made to each item.
func (r *rewriter) eachItem(list value, change func(value) value) value {
	item := typed(syntax.Column("item"), list.kind().item())
	changed := change(item)
	if changed.node.Class() == "COLUMN_REF" {
		return list
	}
	return r.sql("list_transform($1, lambda item: $2)", list, changed).as(changed.kind().list())
}

func (c *call) joinItems() value {
	if !c.args[0].is(array) {
		return c.plain()
	}
	return c.sql("CASE WHEN $1 IS NOT NULL AND $2 IS NOT NULL THEN coalesce(array_to_string($1, $2), '') END", c.eachItem(c.args[0], c.asOutput), c.args[1])
}

// series returns the arguments of generate_series or range, and the kind of its values.
func (c *call) series() ([]value, func() kind) {
	args, k := slices.Clone(c.args), bigintKind
	switch all := classOf(args...); {
	case all&unknown != 0:
		k = unknownKind
	case all&(moment|interval) == 0 && c.name == "generate_series" && all&(int8|numeric|float) == 0:
		k = integerKind
	case all&(moment|interval) == 0:
	case all&instant == 0 && (all&timestamp != 0 || c.name == "range"):
		k = timestampKind
	default:
		k = instantKind
	}
	for i := range min(2, len(args)) {
		if k == instantKind {
			args[i] = c.to(k, args[i])
		}
	}
	if k == instantKind && c.name == "generate_series" && len(args) == 3 {
		args[2] = c.checkedStep(args[0], args[1], args[2])
	}
	return args, func() kind { return k }
}

// constructor is ARRAY[…].
func (r *rewriter) constructor(n syntax.Node, items []value) value {
	if classOf(items...)&array != 0 {
		return r.refuse("an array of several dimensions", "write a list of lists, as in [[1], [2]]")
	}
	items, common := r.unify(items)
	v := r.operator(n, items)
	v.items = items
	if len(items) > 0 && !common().is(null|unknown) {
		v = v.as(common().list())
	}
	return v
}

// subscript finds nothing before the first item. DuckDB would count from the last.
func (r *rewriter) subscript(n syntax.Node, operands []value) value {
	list := operands[0]
	if list.is(unknown) {
		return r.refuseLater("a subscript of a value whose type is not known", "add a cast", r.operator(n, operands))
	}
	if !list.is(array) || len(operands) > 3 {
		return r.operator(n, operands)
	}
	for i, index := range operands[1:] {
		if at, ok := r.constantInteger(index); index.is(number) && (!ok || at < 1) {
			least := 0
			if n.Type() == "ARRAY_SLICE" && i == 0 {
				least = 1
			}
			operands[1+i] = r.sql("CASE WHEN $1 < $2 THEN $2 ELSE $1 END", index, whole(least))
		}
	}
	if n.Type() == "ARRAY_SLICE" {
		return r.operator(n, operands).as(list.kind().item().list())
	}
	return r.operator(n, operands).as(list.kind().item())
}

// quantified returns the array in `x > ANY(array)`, or nil. DuckDB parses that as a subquery.
func quantified(n syntax.Node) syntax.Node {
	list := n.With(syntax.Node{"comparison_type": "COMPARE_EQUAL"}).AnyOf()
	if list == nil || n.Subquery().Children("select_list")[0].Text("schema") != "" {
		return nil
	}
	return list
}

// anyOf is NULL for an array that is NULL, where DuckDB finds no rows.
func (r *rewriter) anyOf(n syntax.Node, left, list value) value {
	list = r.adopt(list, settled(left.kind()).list())
	item := typed(syntax.Column("item"), list.kind().item())
	left = r.soughtAmong(left, item.kind())
	if len(list.items) > 0 {
		left = r.matchable(left, list.items...)
	} else {
		r.mustMatchUnseen(left, item.kind())
	}
	if n.Text("comparison_type") == "COMPARE_EQUAL" && len(list.items) > 0 && list.node.Class() != "CAST" {
		return r.operator(syntax.In(nil), append([]value{left}, list.items...)).as(booleanKind) // This prunes.
	}
	found := r.build(func(nodes []syntax.Node) syntax.Node {
		query := n.Subquery().With(syntax.Node{"select_list": syntax.List(syntax.Call("unnest", nodes[1]))})
		return withQuery(n, query).With(syntax.Node{"child": nodes[0]})
	}, left, list)
	if list.isOpen() || list.items != nil {
		return found.as(booleanKind)
	}
	return r.sql("CASE WHEN $1 IS NOT NULL THEN $2 END", list, found).as(booleanKind)
}

// castToArray casts each item as it would be cast alone.
func (r *rewriter) castToArray(n syntax.Node, v value) value {
	toItem := n.With(syntax.Node{"type_expr": n.Child("type_expr").Children("children")[0]})
	cast := func(item value) value { return r.cast(toItem, item) }
	if literal, ok := v.literal(); ok {
		v = r.arrayLiteral(v, literal, untypedKind)
	}
	switch {
	case len(v.items) > 0:
		items, common := r.unify(each(v.items, cast))
		list := r.call("list_value", items...).as(common().list())
		list.items = items
		return list
	case v.is(array) && !v.kind().item().is(null):
		return r.eachItem(v, cast)
	}
	return r.plainCast(n, v)
}

var (
	arrayItem = regexp.MustCompile(`(?s)"(?:[^"\\]|\\.)*"|[^\s"\\{},](?:[^"\\{},]*[^\s"\\{},])?`)
	flatArray = regexp.MustCompile(fmt.Sprintf(`^\s*\{\s*(?:(?:%s)\s*(?:,\s*(?:%[1]s)\s*)*)?\}\s*$`, arrayItem))
	backslash = regexp.MustCompile(`(?s)\\(.)`)
)

// arrayLiteral reads one of a single dimension, such as '{1,2}'. It returns v for any other text, which DuckDB then cannot read either.
func (r *rewriter) arrayLiteral(v value, literal string, item kind) value {
	if !flatArray.MatchString(literal) {
		return v
	}
	items := []value{}
	for _, word := range arrayItem.FindAllString(literal, -1) {
		next := quoted(word)
		if word[0] == '"' {
			next = quoted(backslash.ReplaceAllString(word[1:len(word)-1], "$1"))
		} else if duck.Fold(word) == "null" {
			next = typed(syntax.Null(), nullKind)
		}
		if next = r.adopt(next, item); next.is(untyped|null) && item.is(integer|float|moment|interval|boolean) {
			next = r.to(item, next)
		}
		items = append(items, next)
	}
	list := r.call("list_value", items...)
	list.items = items
	return list
}
