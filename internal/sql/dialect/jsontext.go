package dialect

// This file takes a part of a JSON value as it was written, as PostgreSQL does. DuckDB writes it anew, with no spaces, and 1.50 as 1.5.

import (
	"fmt"
	"regexp"
	"strconv"
	"sync"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// mostNesting bounds the brackets that a regular expression can pair.
const mostNesting = 24

const jsonString = `"(?:[^"\\]|\\.)*"`

// jsonValue matches one, in valid JSON.
var jsonValue = sync.OnceValue(func() string {
	nested := ""
	for range mostNesting {
		nested = `|[\[{](?:[^"\[\]{}]|` + jsonString + nested + `)*[\]}]`
	}
	return `[^\s"\[\]{},:]+|` + jsonString + nested
})

// writtenSQL lists an array's items, or an object's keys and values in turn, and takes that of the key $2 or the index $3.
// The operands stay outside the lambda, which may have no subquery.
const writtenSQL = `list_transform([{'text': CAST($1 AS VARCHAR), 'key': CAST($2 AS VARCHAR), 'index': CAST($3 AS BIGINT)}], lambda "its step": CASE WHEN $5 THEN
	regexp_extract_all(regexp_replace("its step"['text'], '^\s*.', ''), $4)[CASE json_type("its step"['text'])
		WHEN 'OBJECT' THEN 1 - 2 * list_position(list_reverse(json_keys("its step"['text'])), "its step"['key'])
		WHEN 'ARRAY' THEN "its step"['index'] + ("its step"['index'] >= 0)::INTEGER END] END)[1]`

// written returns the text of a member or an item. Either of key and index may be NULL.
func (r *rewriter) written(object, key, index value) value {
	tooDeep := r.sql(`NOT regexp_full_match("its step"['text'], $1)`, quoted(`\s*(?:`+jsonValue()+`)\s*`))
	shallow := r.unless(tooDeep, fmt.Sprint("a part of JSON that is nested over ", mostNesting, " deep"), "use json_extract", r.sql("true"))
	return r.sql(writtenSQL, object, key, index, quoted(jsonValue()), shallow).as(textKind)
}

// step takes a member or an item, as JSON or as text. A key is either one, as in a path, if it is all digits and inPath is set.
// path is the key as DuckDB must be given it.
func (r *rewriter) step(object, key, path value, inPath, asText bool) value {
	parsed := object
	if object.parsed != nil {
		parsed = *object.parsed
	}
	none := typed(syntax.Null(), nullKind)
	name, index := key, none
	if digits, _ := key.literal(); key.is(integer) {
		name, index = none, key
	} else if at, err := strconv.ParseInt(digits, 10, 32); inPath && err == nil {
		index = whole(int(at))
	}
	take := func(function string) value {
		first := r.call(function, parsed, path)
		if !index.is(null) {
			return first
		}
		return r.lastMember(function, parsed, key, first)
	}
	part := take("json_extract")
	switch {
	case !object.is(json) || key.isOpen():
		if asText {
			return take("json_extract_string")
		}
		return part
	case !asText:
		v := r.sql("CAST($1 AS JSON)", r.written(object, name, index)).as(part.kind())
		v.parsed = &part
		return v
	}
	text := take("json_extract_string").as(textKind)
	v := r.sql("CASE WHEN regexp_matches(CAST($1 AS VARCHAR), $2) THEN $3 ELSE $4 END", part, quoted(mayBeRewritten.String()), r.written(object, name, index), text).as(textKind)
	v.parsed = &text
	return v
}

// mayBeRewritten matches text that could be a JSON array, object, fraction or zero.
var mayBeRewritten = regexp.MustCompile(`^([\[{]|-?\d+[.eE]|-?0$)`)

// sought returns a faster form of text from JSON, if it is only tested for equality with literals that DuckDB cannot have respelt.
func sought(v value, among ...value) value {
	if v.parsed == nil || !v.is(text) {
		return v
	}
	for _, other := range among {
		if literal, ok := other.literal(); !ok || mayBeRewritten.MatchString(literal) {
			return v
		}
	}
	return *v.parsed
}
