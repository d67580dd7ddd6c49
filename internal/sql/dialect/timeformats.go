package dialect

// This file has to_char, to_timestamp and to_date, for the common fields of a constant format. It refuses any other letter outside quotes.

import (
	"regexp"
	"strings"
	"unicode"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// timeField is a part of a format.
type timeField struct {
	// code is strftime's, and bare is that with no padding, as FM asks.
	code, bare string
	// sql takes their place for a number that strftime lacks.
	sql string
	// reads matches text that both read alike. It is empty for a field that is only written.
	reads string
}

var timeFields = map[string]timeField{
	"YYYY": {code: "%Y", sql: "year($1)", reads: `[1-9]\d{3}`},
	"YY":   {code: "%y", bare: "%-y"},
	"IYYY": {code: "%G", sql: "isoyear($1)"},
	"MM":   {code: "%m", bare: "%-m", reads: `\d\d`},
	"DDD":  {code: "%j", bare: "%-j"},
	"DD":   {code: "%d", bare: "%-d", reads: `\d\d`},
	"HH24": {code: "%H", bare: "%-H", reads: `[01]\d|2[0-3]`},
	"HH12": {code: "%I", bare: "%-I"},
	"HH":   {code: "%I", bare: "%-I"},
	"MI":   {code: "%M", bare: "%-M", reads: `\d\d`},
	"SS":   {code: "%S", bare: "%-S", reads: `\d\d`},
	"MS":   {code: "%g", bare: "%g", reads: `\d{3}`},
	"US":   {code: "%f", bare: "%f", reads: `\d{6}`},
	"IW":   {code: "%V", sql: "week($1)"},
	"ID":   {sql: "isodow($1)"},
	"D":    {sql: "dayofweek($1) + 1"},
	"Q":    {sql: "quarter($1)"},
	"AM":   {code: "%p", bare: "%p"},
	"PM":   {code: "%p", bare: "%p"},

	"MONTH": {code: "%B", bare: "%B"},
	"MON":   {code: "%b", bare: "%b", reads: `[A-Z][a-z]{2}`},
	"DAY":   {code: "%A", bare: "%A"},
	"DY":    {code: "%a", bare: "%a"},
}

// formatPart has each longer keyword before those that begin it. SSSS and IDDD are there only to be refused.
var formatPart = regexp.MustCompile(`(?s)(FM|fm)?(Month|Mon|Day|Dy|` + keywords + `|` + strings.ToLower(keywords) + `)|"([^"\\]*)"|.`)

const keywords = `SSSS|IDDD|IYYY|YYYY|YY|MONTH|MON|MM|MI|MS|DAY|DDD|DD|DY|D|HH24|HH12|HH|SS|US|IW|ID|Q|AM|PM`

// timePart is a field, or else some text.
type timePart struct {
	timeField
	keyword, text string
	unpadded      bool
}

// timeFormat takes the call's second argument apart.
func (c *call) timeFormat() (parts []timePart, ok bool) {
	format, ok := c.constant(c.args[1])
	for _, match := range formatPart.FindAllStringSubmatch(format, -1) {
		field, known := timeFields[strings.ToUpper(match[2])]
		switch first := rune(match[0][0]); {
		case known:
			parts = append(parts, timePart{timeField: field, keyword: match[2], unpadded: match[1] != ""})
		case first == '"' && len(match[0]) > 1:
			parts = append(parts, timePart{text: match[3]})
		case first == '"', first == '\\', first <= unicode.MaxASCII && unicode.IsLetter(first):
			return nil, false
		default:
			parts = append(parts, timePart{text: match[0]})
		}
	}
	return parts, ok && len(parts) > 0
}

// toChar gives NULL for an infinite time, as PostgreSQL does.
func (c *call) toChar() value {
	parts, ok := c.timeFormat()
	local := c.to(timestampKind, c.args[0])
	if !ok {
		return c.refuseLater("this format of to_char", "use strftime", c.to(textKind, local))
	}
	var pieces []value
	var codes string // Neighbours share one call.
	flush := func() {
		if codes != "" {
			pieces, codes = append(pieces, c.call("strftime", local, quoted(codes))), ""
		}
	}
	for _, part := range parts {
		code, template := part.written()
		if template == "" {
			codes += code
			continue
		}
		flush()
		pieces = append(pieces, c.sql(template, local, quoted(code)))
	}
	flush()
	written := c.call("concat", append(pieces, quoted(""))...)
	written = c.unless(c.sql("year($1) NOT BETWEEN 1000 AND 9999", local), "to_char of a year that has not four digits", "use strftime", written)
	return c.sql("CASE WHEN isfinite($1) THEN $2 END", local, written).as(textKind)
}

// written returns strftime's code for a part, and a template if that is not enough. In it $1 is the time, and $2 the code.
func (p timePart) written() (code, template string) {
	if code = p.code; p.unpadded {
		code = p.bare
	}
	switch {
	case p.keyword == "":
		return strings.ReplaceAll(p.text, "%", "%%"), ""
	case code == "":
		return "", "CAST(" + p.sql + " AS VARCHAR)"
	case !strings.Contains("%A %a %B %b %p", code):
		return code, ""
	}
	template = "strftime($1, $2)"
	if !p.unpadded && (code == "%A" || code == "%B") {
		template = "rpad(" + template + ", 9, ' ')"
	}
	switch p.keyword {
	case strings.ToUpper(p.keyword):
		template = "upper(" + template + ")"
	case strings.ToLower(p.keyword):
		template = "lower(" + template + ")"
	}
	return code, template
}

// fromFormat is to_timestamp or to_date. It takes only text that has each field in full, and works out a constant, so that it prunes.
func (c *call) fromFormat() value {
	k := instantKind
	if c.name == "to_date" {
		k = dateKind
	}
	parts, ok := c.timeFormat()
	var codes, pattern string
	seen := map[string]bool{}
	for _, part := range parts {
		code := part.code
		if part.keyword == "" {
			codes, pattern = codes+strings.ReplaceAll(part.text, "%", "%%"), pattern+regexp.QuoteMeta(part.text)
			ok = ok && !strings.ContainsAny(part.text, "0123456789")
			continue
		}
		codes, pattern = codes+code, pattern+"(?:"+part.reads+")"
		unit := strings.NewReplacer("%b", "%m", "%g", "%f").Replace(code)
		ok = ok && part.reads != "" && !part.unpadded && !seen[unit]
		seen[unit] = true
	}
	text := c.to(textKind, c.args[0])
	if !ok || !seen["%Y"] {
		return c.refuseLater("this format of "+c.name, "use strptime", c.to(k, typed(syntax.Null(), nullKind)))
	}
	local := c.unless(c.sql("NOT regexp_full_match($1, $2)", text, quoted(pattern)), c.name+" of text that does not have each field of its format in full", "use strptime",
		c.call("strptime", text, quoted(codes)).as(timestampKind))
	if iso, ok := c.constant(local); ok {
		local = c.to(timestampKind, quoted(iso))
	}
	return c.to(k, local)
}
