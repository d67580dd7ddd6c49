package dialect

import (
	"regexp"
	"strconv"
	"strings"
)

var textRules = []rule{
	{"||", takes(text, text), nil},
	{"||", takes(bytea, bytea), func(c *call) value { return c.to(bytesKind, c.ofBytes()) }},
	{"||", takes(text, anything&^array), (*call).concatenation},
	{"||", takes(anything&^array, text), (*call).concatenation},
	{"concat concat_ws", takes(anything, more), func(c *call) value {
		return c.with(c.name, each(c.args, func(v value) value { return c.to(textKind, c.asOutput(v)) })...).as(textKind)
	}},
	{"format", takes(text, more), (*call).format},
	{"length char_length character_length bit_length", takes(text), gives(integerKind)},
	{"octet_length", takes(text), means("strlen($1)::INTEGER")},
	{"length octet_length", takes(bytea), means("octet_length($1)::INTEGER")},
	{"bit_length", takes(bytea), means("(8 * octet_length($1))::INTEGER")},
	{"strpos position", takes(text, text), gives(integerKind)},
	{"substring", takes(text, text), (*call).extractMatch},
	{"substring", takes(text, text, text), refused("give a regular expression, as in substring(x FROM 'a(b+)')")},
	{"substr substring", takes(text, int2|int4), (*call).substring},
	{"substr substring", takes(text, int2|int4, int2|int4), (*call).substring},
	{"overlay", takes(text, text, int2|int4, int2|int4), means("left($1, $3 - 1) || $2 || substr($1, CASE WHEN $3::BIGINT + $4 < 1 THEN 1 ELSE $3::BIGINT + $4 END)")},
	{"right", takes(text, int4), func(c *call) value { // PostgreSQL 15's releases differ on this count.
		return c.unless(c.sql("$1 = -2147483648", c.to(integerKind, c.args[1])), "right with the least integer", "give a greater count", c.plain())
	}},
	{"lpad rpad", takes(text, int2|int4), func(c *call) value { return c.with(c.name, c.args[0], c.args[1], quoted(" ")) }},
	{"trim ltrim rtrim", takes(text), func(c *call) value { return c.with(c.name, c.args[0], quoted(" ")) }}, // DuckDB also takes wide spaces.
	{"reverse", takes(text), means("array_to_string(list_reverse(string_split($1, '')), '')")},               // DuckDB keeps an accent after its letter.
	// DuckDB has a capital for this letter. It hides as characters that Unicode keeps out of text.
	{"upper", takes(text), means("replace(upper(replace($1, 'ß', '\ufdd0\ufdef')), '\ufdd0\ufdef', 'ß')")},
	{"split_part", takes(text, text, int2|int4), (*call).splitPart},
	{"string_to_array", takes(text, text), means(`CASE WHEN $1 = '' THEN [] WHEN $2 = '' AND $1 IS NOT NULL THEN [$1] ELSE string_split($1, coalesce($2, '')) END`)},
	{"sha256", takes(bytea), func(c *call) value { return c.sql("unhex($1)", c.ofBytes()) }},
	{"to_hex", takes(int2 | int4), means("lower(to_hex($1::BIGINT & 4294967295))")},
	{"to_hex", takes(int8), means("lower(to_hex($1))")},
	{"encode", takes(bytea, text), refused("use hex or base64")},
	{"decode", takes(text, text), refused("use unhex or from_base64")},
	{"bit_count", takes(bytea), refused("use an integer")},
	{"get_bit", takes(bytea, integer), refused("use an integer")},
	{"set_bit", takes(bytea, integer, integer), refused("use an integer")},
	{"to_regclass to_regtype", takes(text), func(c *call) value { return c.asObject(c.plain(), strings.TrimPrefix(c.name, "to_")) }},
	{"pg_typeof", takes(anything), refused("use typeof, which gives DuckDB's name")},
}

func (c *call) ofBytes() value {
	return c.with(c.name, each(c.args, func(v value) value { return c.adopt(v, bytesKind) })...)
}

func (c *call) concatenation() value { return c.with("||", each(c.args, c.asText)...).as(textKind) }

// substring counts from the first character, even for a start before it. DuckDB would count from the last.
func (c *call) substring() value {
	start, known := c.constantInteger(c.args[1])
	switch {
	case known && start > 0:
		return c.plain()
	case len(c.args) == 2:
		return c.sql("substr($1, CASE WHEN $2 < 1 THEN 1 ELSE $2 END)", c.args...)
	}
	return c.sql(`CASE WHEN $2 < 1 THEN left($1, CASE WHEN $2::BIGINT + $3 < 1 THEN 0 ELSE $2::BIGINT + $3 - 1 END) ELSE substr($1, $2, $3) END`, c.args...)
}

// splitPart takes the whole text for the one part, if the delimiter is empty.
func (c *call) splitPart() value {
	if delimiter, _ := c.constant(c.args[1]); delimiter != "" {
		return c.plain()
	}
	return c.sql("CASE WHEN $2 = '' AND abs($3) = 1 THEN $1 WHEN $2 = '' THEN left($1, 0 * $3) ELSE split_part($1, $2, $3) END", c.args...)
}

var formatPiece = regexp.MustCompile(`%(?:(\d+)\$)?(?s:.?)|[^%]+`)

// format writes out its template, which must be a constant.
func (c *call) format() value {
	template, ok := c.constant(c.args[0])
	args := each(c.args, func(v value) value { return c.to(textKind, c.asOutput(v)) })
	if !ok {
		return c.unless(c.sql("contains($1, '%')", args[0]), "a format that varies", "use concat", args[0])
	}
	if len(args) > 1 && strings.Contains(template, "{") && !strings.Contains(template, "%") { // PostgreSQL would drop the arguments.
		return c.refuse("a format with DuckDB's {}", "write %s")
	}
	pieces, next := []value{quoted("")}, 1
	for _, match := range formatPiece.FindAllStringSubmatch(template, -1) {
		if place, err := strconv.Atoi(match[1]); err == nil {
			next = place
		}
		switch piece := match[0]; {
		case piece[0] != '%':
			pieces = append(pieces, quoted(piece))
		case piece == "%%":
			pieces = append(pieces, quoted("%"))
		case !strings.HasSuffix(piece, "s") || next < 1 || next >= len(args):
			return c.refuseLater("a format with more than %s, or with too few arguments,", "use concat", args[0])
		default:
			pieces = append(pieces, args[next])
			next++
		}
	}
	// With no use of an aggregate among them, the query would no longer be grouped.
	for _, unused := range args[min(next, len(args)):] {
		pieces = append(pieces, c.sql("left($1, 0)", unused))
	}
	return c.call("concat", pieces...).as(textKind)
}
