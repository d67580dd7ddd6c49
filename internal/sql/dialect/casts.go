package dialect

// This file converts values as PostgreSQL does, to text above all.

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// castKinds spares a question to DuckDB for the commonest types, by their names in a tree.
var castKinds = map[string]kind{
	"smallint": smallintKind, "int2": smallintKind, "integer": integerKind, "int4": integerKind, "bigint": bigintKind, "int8": bigintKind,
	"float": realKind, "float4": realKind, "double": doubleKind, "float8": doubleKind, "varchar": textKind, "text": textKind, "boolean": booleanKind,
	"date": dateKind, "timestamp": timestampKind, "timestamptz": instantKind, "timestamp with time zone": instantKind, "interval": intervalKind,
}

// castTo is a type as it was written.
type castTo struct {
	cast syntax.Node
	name string
	size int // or -1
}

func (r *rewriter) cast(n syntax.Node, v value) value {
	written := n.Child("type_expr")
	to := castTo{n, duck.Fold(written.Text("type_name")), -1}
	if sizes := written.Children("children"); len(sizes) > 0 {
		if size, err := strconv.Atoi(sizes[0].Child("literal").Text("text")); err == nil {
			to.size = size
		}
	}
	switch {
	case n.TimeCast() != "" && v.is(json):
		return r.cast(n, r.sql("json_extract_string($1, '$')", v).as(textKind))
	case n.Is("try_cast") && n.TimeCast() != "" && v.is(text):
		return r.castToTime(n, v)
	case n.Is("try_cast") && to.name != roundedName, v.kind() == foreignKind: // PostgreSQL has neither.
		return r.plainCast(n, v)
	case to.name == "regclass", to.name == "regtype", to.name == "regnamespace":
		return r.asObject(r.plainCast(n, v), to.name)
	case (to.name == "decimal" || to.name == "numeric") && to.size > mostDigits: // A value that needs more fails as it is converted.
		sizes := written.Children("children")
		sizes[0] = syntax.Integer(mostDigits)
		return r.cast(n.With(syntax.Node{"type_expr": written.With(syntax.Node{"children": syntax.List(sizes...)})}), v)
	case to.name == "list":
		return r.castToArray(n, v)
	case slices.Contains([]string{"text", "varchar", "char", paddedName}, to.name):
		return r.castToText(to, v)
	case to.name == roundedName, to.name == "timestamptz" && to.size >= 0:
		return r.roundTime(to, v)
	case to.name == "bit":
		return r.refuse("a bit string", "use an integer")
	case to.name == "bytea" && v.is(text):
		return r.unless(r.sql(`contains($1, '\')`, v), "a cast to bytea of text with a backslash", "use unhex", r.sql("encode($1)", v))
	case (to.name == "decimal" || to.name == "numeric") && to.size < 0:
		return r.castToNumeric(n, v)
	}
	k := r.plainCast(n, typed(syntax.Null(), nullKind)).kind()
	if _, scale := k.digits(); k.is(integer | exact) {
		v = r.toBeRounded(v, "round", scale)
	}
	if k.is(float) { // A float's last digits may differ.
		r.takeReach(v)
	}
	switch {
	case to.name == "blob":
	case k.is(json) && v.is(text):
		cast := r.plainCast(n, v).as(k)
		cast.document = &v
		return cast
	case v.is(untyped):
		v = r.adopt(v, k)
	case k.isDecimal() && v.is(float|inexact):
		v = r.digitsOf(v)
	case k.is(integer) && v.is(inexact):
		v = r.exactly(v)
	case k.is(clock) && v.is(interval), k.is(interval) && v.is(clock):
		return r.refuse("a cast between a time and an interval", "add to or subtract from a timestamp")
	case k.is(clock) && v.is(instant):
		v = r.to(timestampKind, v)
	case n.TimeCast() != "" && v.is(text):
		return r.castToTime(n, v)
	}
	return r.plainCast(n, v).as(k)
}

func (r *rewriter) plainCast(n syntax.Node, v value) value {
	cast := r.build(func(nodes []syntax.Node) syntax.Node { return n.With(syntax.Node{"child": nodes[0]}) }, v)
	written := n.Child("type_expr")
	if k, ok := castKinds[duck.Fold(written.Text("type_name"))]; ok && written.Len("children") == 0 {
		return cast.as(k)
	}
	cast.kind = r.build(func([]syntax.Node) syntax.Node { return n.With(syntax.Node{"child": syntax.Null()}) }).kind
	return cast
}

// castToNumeric keeps the digits that a value has. DuckDB would round to three places.
func (r *rewriter) castToNumeric(n syntax.Node, v value) value {
	switch v = r.adopt(v, hugeintKind); {
	case v.is(numeric):
		return v
	case v.is(integer):
		whole, _ := v.kind().digits()
		return r.to(decimalKind(whole, 0), v)
	case v.is(float):
		return r.floatAsNumeric(v)
	case v.is(text | json):
		return r.textAsNumeric(v)
	case v.is(unknown):
		return r.refuseLater("a cast to numeric of a value whose type is not known", "give a precision and a scale", r.plainCast(n, v))
	}
	return r.plainCast(n, v)
}

func (r *rewriter) castToText(to castTo, v value) value {
	literal, isLiteral := v.literal()
	length := len([]rune(literal))
	switch {
	case to.name == "char" && isLiteral && len(literal) == 1:
	case to.name == paddedName && isLiteral && !strings.HasSuffix(literal, " ") && (to.size < 0 || to.size <= length):
	case to.name == paddedName && to.size == 1 && v.is(text|untyped):
		v = r.sql("rtrim(left($1, 1), ' ')", v)
		return r.unless(r.sql("$1 = ''", v), "a blank char", "use varchar(1)", v).as(textKind)
	case to.name == "char", to.name == paddedName:
		return r.refuse("the padded type char(n)", "use text, varchar(n) or rpad")
	}
	cast := r.sql("CAST($1 AS VARCHAR)", r.asText(v)).as(textKind)
	if to.size < 0 || isLiteral && length <= to.size {
		return cast
	}
	return r.sql("left($1, $2)", cast, whole(to.size)).as(textKind)
}

// asText returns a value whose cast to text in DuckDB is that of v in PostgreSQL.
func (r *rewriter) asText(v value) value {
	switch k := v.kind(); {
	case r.isObject(v):
		return r.objectName(v)
	case k.is(numeric) && k.rounded:
		return r.refuse("the text of a numeric whose places are not fixed, such as a quotient or an average", "round it first")
	case k.padded: // Its scale may depend on a parameter.
		return r.refuseLater("the text of a numeric whose values differ in their places, such as coalesce(price, 0),", "round it first, as in round(x, 2)", v)
	case k.is(float4):
		return r.floatText(v, "1e6")
	case k.is(float8):
		return r.floatText(v, "1e15")
	case k.is(bytea):
		return r.sql(`'\x' || lower(hex($1))`, v).as(textKind)
	case k.is(moment):
		return r.sql(`regexp_replace(CAST($1 AS VARCHAR), ' \(BC\)(.*)', '\1 BC')`, v).as(textKind)
	case k.is(interval):
		// Only exactly 1 is singular, and a positive field has a sign after a negative one.
		return r.sql(`regexp_replace(regexp_replace(replace(CAST($1 AS VARCHAR), 'month', 'mon'), '(-1 (year|mon|day))\b', '\1s', 'g'),
			'(-\d+ [a-z]+ )(\d)', '\1+\2', 'g')`, v).as(textKind)
	case k.is(array) && k.item().is(integer|exact) && !k.rounded && k.object == "":
		return r.sql(`translate(CAST($1 AS VARCHAR), '[] ', '{}')`, v).as(textKind)
	case k.is(array) && !k.item().is(array|record|other):
		return r.refuse("the text of an array", "use array_to_string")
	case v.isRecord():
		return r.refuse("the text of a row", "use concat_ws on its columns")
	case k.is(unknown):
		return r.refuseLater("the text of a value whose type is not known", "first cast it to that type", v)
	}
	return v
}

// floatText writes an exponent from some size on, where DuckDB does so only from 1e16.
func (r *rewriter) floatText(v value, large string) value {
	return r.sql(`CASE WHEN isnan($1) THEN 'NaN' WHEN isinf($1) THEN replace($2, 'inf', 'Infinity')
		WHEN abs($1) < `+large+` OR contains($2, 'e') THEN regexp_replace($2, '\.0$', '')
		ELSE rtrim(regexp_replace(replace($2, '.', ''), '(\d)(\d*?)0*$', '\1.\2'), '.') || printf('e+%02d', strpos(ltrim($2, '-'), '.') - 2)
		END`, v, r.to(textKind, v)).as(textKind)
}

// asOutput is asText for concat and its kin, which write a boolean as one letter.
func (r *rewriter) asOutput(v value) value {
	if v.is(boolean) {
		return r.sql("left(CAST($1 AS VARCHAR), 1)", v).as(textKind)
	}
	return r.asText(v)
}

var (
	nonZero    = regexp.MustCompile(`^[^eE]*[1-9]`)
	byteEscape = regexp.MustCompile(`\\(\\|[0-3][0-7][0-7])?`)
)

// bytesLiteral reads either of PostgreSQL's forms.
func (r *rewriter) bytesLiteral(literal string) value {
	digits, isHex := strings.CutPrefix(literal, `\x`)
	bytes, err := hex.DecodeString(strings.Join(strings.Fields(digits), ""))
	valid := err == nil
	if !isHex {
		valid = true
		bytes = []byte(byteEscape.ReplaceAllStringFunc(literal, func(escape string) string {
			if code, err := strconv.ParseUint(escape[1:], 8, 8); err == nil {
				return string([]byte{byte(code)})
			}
			valid = valid && escape == `\\`
			return `\`
		}))
	}
	if !valid {
		return quoted(literal)
	}
	return r.sql("unhex($1)", quoted(hex.EncodeToString(bytes))).as(bytesKind)
}

// dateOf is date(v). PostgreSQL takes a parameter there for an instant.
func (r *rewriter) dateOf(v value) value {
	if v.isOpen() {
		v = r.to(instantKind, v)
	}
	return r.cast(syntax.Cast(nil, "DATE"), v)
}
