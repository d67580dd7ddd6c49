package dialect

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// writtenAlike has the types whose JSON is the same in both.
const writtenAlike = integer | boolean | text

var jsonRules = []rule{
	{"->>", takes(json, text|int2|int4), func(c *call) value { return c.step(c.args[0], c.args[1], c.member(c.args[1]), false, true) }},
	{"json_extract_path json_extract_path_text", takes(json, text, more), (*call).followPath},
	{"json_array_length", takes(json), gives(integerKind)},
	{"json_build_object", takes(more), (*call).buildObject},
	{"json_object", takes(array, more), refused("give keys and values in turn")},
	{"to_json array_to_json", takes(anything), func(c *call) value {
		if c.args[0].is(json) {
			return c.args[0]
		}
		if k := c.args[0].kind(); k.is(writtenAlike|untyped|null|other) || k.item().is(writtenAlike) || k.is(record) && !c.args[0].isRecord() {
			return c.unlessEscaped(c.plain())
		}
		return c.refuse("the JSON of anything but integers, booleans, text and their arrays", "cast the value to text")
	}},
	{"from_json from_json_strict json_transform json_transform_strict", takes(anything, anything), (*call).fromJSON},
	{"json_strip_nulls", takes(json), func(c *call) value {
		respelt := c.sql(`regexp_matches(regexp_replace(CAST($1 AS VARCHAR), $2, '', 'g'), $3)`, c.args[0], quoted(jsonString), quoted(respeltNumber))
		return c.unless(respelt, "json_strip_nulls beside a number such as 1.50 or 1e3", "take the members that you need with ->", c.unlessEscaped(c.plain()))
	}},
	{"row_to_json", takes(record, more), refused("use json_object, with keys and values in turn")},
}

// respeltNumber matches part of any that DuckDB may write another way.
const respeltNumber = `\d[eE]|\.\d*0\b|[\d.]{16}|-0\b|\.0000`

// unlessEscaped takes JSON that DuckDB has written. Its escapes have capitals, where PostgreSQL's have none.
func (c *call) unlessEscaped(v value) value {
	if classOf(c.args...)&(text|untyped|array|json) == 0 {
		return v
	}
	return c.unless(c.sql(`regexp_matches(CAST($1 AS VARCHAR), '\\u00[01][A-F]')`, v), "the JSON of text with such a control character", "replace it first", v)
}

// buildObject has PostgreSQL's spaces, since its text may be taken.
func (c *call) buildObject() value {
	if len(c.args)%2 != 0 || classOf(c.args...)&^(writtenAlike|json|untyped|null) != 0 {
		return c.refuse("json_build_object of anything but pairs of integers, booleans, text and JSON", "cast the values to text")
	}
	var members []value
	for pair := range slices.Chunk(c.args, 2) {
		if !pair[1].is(json) {
			pair[1] = c.unlessEscaped(c.call("to_json", pair[1]))
		}
		members = append(members, c.sql("CAST(to_json(CAST($1 AS VARCHAR)) AS VARCHAR) || ' : ' || coalesce(CAST($2 AS VARCHAR), 'null')", pair...))
	}
	return c.sql("CAST('{' || $1 || '}' AS JSON)", c.call("concat_ws", slices.Concat([]value{quoted(", ")}, members, []value{typed(syntax.Null(), nullKind)})...))
}

var pointerEscapes = strings.NewReplacer("~", "~0", "/", "~1")

// followPath uses JSON pointers, whose steps are keys or indexes just as PostgreSQL's are.
func (c *call) followPath() value {
	v := c.args[0]
	for i, step := range c.args[1:] {
		name, ok := c.constant(step)
		if !ok || strings.HasPrefix(name, "-") {
			return c.refuse("a JSON path that varies or counts from the end", "use -> and ->>")
		}
		v = c.step(v, quoted(name), quoted("/"+pointerEscapes.Replace(name)), true, i == len(c.args)-2 && c.name == "json_extract_path_text")
	}
	return v
}

// plainKey matches one that no writer escapes.
var plainKey = regexp.MustCompile(`^[\w .:@-]+$`)

// lastMember takes the last of an object's equal keys, as loggers write them. DuckDB takes the first, which is faster.
func (r *rewriter) lastMember(take string, object, key, first value) value {
	if !key.is(text|untyped) || key.isOpen() || !object.is(json) {
		return first
	}
	document := cmp.Or(object.document, &object)
	mayRepeat := r.sql("true")
	if name, _ := r.constant(key); plainKey.MatchString(name) {
		mayRepeat = r.sql("CAST($1 AS VARCHAR) LIKE $2", *document, quoted(`%"`+name+`"%"`+name+`"%`))
	}
	v := r.sql("CASE WHEN $1 THEN "+take+"($2, '$.*')[-list_position(list_reverse(json_keys($2)), $3)] ELSE $4 END", mayRepeat, object, key, first)
	v.kind, v.document = first.kind, document
	return v
}

// member keeps a key from being read as a path, as DuckDB reads one that begins with $ or /, or is empty.
func (r *rewriter) member(key value) value {
	if !key.is(text|untyped) || key.isOpen() {
		return key
	}
	name, ok := r.constant(key)
	switch {
	case !ok:
		return r.unless(r.sql(`regexp_matches($1, '^([$/*]|$)|["\\]')`, key), "a JSON key that varies and looks like a path", "give a constant", key)
	case name == "$" || strings.HasPrefix(name, "$.") || strings.HasPrefix(name, "$["): // It is hardly meant as a key.
		return r.refuse("a JSON path after -> or ->>", "give one key at a time, or call json_extract_string")
	case name == "" || strings.ContainsAny(name[:1], "$/*") || strings.ContainsAny(name, `"\`):
		return quoted("/" + pointerEscapes.Replace(name))
	}
	return key
}

// arrow is JSON's ->, which DuckDB parses as a lambda, and so binds less tightly than any other operator.
func (r *rewriter) arrow(n syntax.Node, s *scope) value {
	left, right := r.expression(n.Child("lhs"), s), r.expression(n.Child("expr"), s)
	if right.is(boolean) {
		return r.refuse("a test of the result of -> with no brackets", "write (a -> 'b') IS NULL")
	}
	if left.is(json) && right.is(text|integer|untyped) {
		return r.step(left, right, r.member(right), false, false)
	}
	return r.call("json_extract", left, right)
}
