package dialect

// This file has the calls that take a pattern: LIKE, SIMILAR TO and regular expressions.

import (
	"regexp"
	"strings"
)

var patternRules = []rule{
	{"~~ !~~ ~~* !~~*", takes(text, text), (*call).like},
	{"~~ !~~", takes(bytea, bytea), refused("cast both sides to text")},
	{"regexp_full_match", takes(text, text), (*call).similar},
	{"regexp_matches", takes(text, text, more), (*call).matches},
	{calledPrefix + "regexp_matches", takes(text, text, more), (*call).calledMatches},
	{"regexp_replace", takes(text, text, text), (*call).replaceMatches},
	{"regexp_replace", takes(text, text, text, text), (*call).replaceMatches},
	{"regexp_replace", takes(text, text, text, integer, more), refused("use substr for the start")},
	{"regexp_split_to_array regexp_split_to_table", takes(text, text), (*call).splitAtMatches},
	{"regexp_split_to_array regexp_split_to_table", takes(text, text, text), (*call).splitAtMatches},
}

// calledMatches gives rows of arrays in PostgreSQL, which takes such a call only among the selected items.
func (c *call) calledMatches() value {
	if c.scope.selecting {
		return c.refuse("regexp_matches among the selected items", "use ~ for a test, or substring(x FROM pattern) for a match")
	}
	return c.plain()
}

var withEscape = map[string]string{"~~": "like_escape", "!~~": "not_like_escape", "~~*": "ilike_escape", "!~~*": "not_ilike_escape"}

// like lets a backslash escape a character. A pattern with none keeps DuckDB's faster searches.
func (c *call) like() value {
	if pattern, ok := c.args[1].literal(); ok && !strings.Contains(pattern, `\`) {
		return c.plain().as(booleanKind)
	}
	return c.call(withEscape[c.name], c.args[0], c.args[1], quoted(`\`)).as(booleanKind)
}

const simplerPattern = "simplify it, or use DuckDB's regexp_extract"

// pattern returns a call that use makes with the RE2 form of the second argument.
// One that varies can only be checked as the statement runs, so it must be in the few forms that need no change.
func (c *call) pattern(flags string, purpose purpose, use func(pattern value, groups int) value) value {
	written, constant := c.constant(c.args[1])
	if !constant {
		plain := `^([^\\\[({*+?]|\\[^\pL\pN]|[^\\\[({*+?][*+?]|\[\^?[\pL\pN_ .,-]+\][*+?]?)*$`
		if purpose != matching {
			plain = `^([^\\\[({*+?|^$]|\\[^\pL\pN])+$`
		}
		used := use(c.sql("$1 || $2", quoted("(?s"+flags+")"), c.args[1]), 0)
		if flags != "" {
			third := c.sql("regexp_matches($1 || $2, $3)", c.args[0], c.args[1], quoted(thirdCases()))
			used = c.unless(third, "a regular expression that varies and ignores the case of a letter such as ς", "give a constant", used)
		}
		return c.unless(c.sql("NOT regexp_matches($1, $2)", c.args[1], quoted(plain)), "a regular expression that varies and is not plain", "give a constant", used)
	}
	translated, groups, problem := translate(written, flags, purpose)
	if problem != "" {
		return c.refuseLater("a regular expression with "+problem, simplerPattern, use(quoted("x"), 0))
	}
	return use(quoted(translated), groups)
}

// flags reads those in one of the arguments, if the call has that many.
func (c *call) flags(at int) (ofPattern string, global, ok bool) {
	if at >= len(c.args) {
		return "", false, true
	}
	letters, ok := c.constant(c.args[at])
	if strings.LastIndex(letters, "i") > strings.LastIndex(letters, "c") {
		ofPattern = "i"
	}
	return ofPattern, strings.Contains(letters, "g"), ok && strings.Trim(letters, "gic") == ""
}

func (c *call) refuseFlags(v value) value {
	return c.refuseLater("a flag of a regular expression other than a constant g, i or c", "leave it out", v)
}

// matches is ~ and ~*.
func (c *call) matches() value {
	flags, _, _ := c.flags(2)
	return c.pattern(flags, matching, func(pattern value, _ int) value { return c.call("regexp_matches", c.args[0], pattern).as(booleanKind) })
}

func (c *call) similar() value {
	written, constant := c.constant(c.args[1])
	if !constant {
		return c.unless(c.sql("$1 IS NOT NULL", c.args[1]), "a pattern of SIMILAR TO that varies", "use LIKE or ~", c.plain())
	}
	c.args[1] = quoted(fromSimilar(written))
	return c.matches()
}

func (c *call) extractMatch() value {
	return c.pattern("", finding, func(pattern value, groups int) value {
		return c.sql("regexp_extract_all($1, $2, $3)[1]", c.args[0], pattern, whole(min(groups, 1))).as(textKind)
	})
}

var replacementEscape = regexp.MustCompile(`(?s)\\.?`)

func (c *call) replaceMatches() value {
	flags, global, ok := c.flags(3)
	if !ok {
		return c.refuseFlags(c.to(textKind, c.args[0]))
	}
	purpose, options := finding, ""
	if global {
		purpose, options = findingAll, "g"
	}
	return c.pattern(flags, purpose, func(pattern value, groups int) value {
		replacement := c.args[2]
		if written, constant := c.constant(replacement); constant {
			replacement = quoted(replacementEscape.ReplaceAllStringFunc(written, func(escape string) string {
				switch last := escape[len(escape)-1]; {
				case escape == `\&`:
					return `\0`
				case last >= '1' && last <= '9' && int(last-'0') > groups:
					return ""
				case escape == `\\`, last >= '1' && last <= '9':
					return escape
				}
				return `\` + escape
			}))
		} else {
			replacement = c.unless(c.sql(`contains($1, '\')`, replacement), "a replacement that varies and has a backslash", "give a constant", replacement)
		}
		return c.call("regexp_replace", c.args[0], pattern, replacement, quoted(options)).as(textKind)
	})
}

func (c *call) splitAtMatches() value {
	flags, _, ok := c.flags(2)
	split := c.pattern(flags, splitting, func(pattern value, _ int) value {
		return c.sql("CASE WHEN $2 IS NOT NULL THEN regexp_split_to_array($1, $2) END", c.args[0], pattern)
	})
	if !ok {
		split = c.refuseFlags(split)
	}
	if c.name == "regexp_split_to_table" {
		return c.call("unnest", split)
	}
	return split
}
