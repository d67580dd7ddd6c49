package syntax

import (
	"regexp"
	"strings"
)

const letter = `(?:\w|[^[:ascii:]` + wideSpaces + `])`

var (
	token     = regexp.MustCompile(`^(?s:\s+|--[^\n\r]*|[eE]'(?:[^'\\]|\\.|'')*'?|'(?:[^']|'')*'?|"(?:[^"]|"")*"?|-?` + letter + `(?:[$.]|` + letter + `)*|.)`)
	dollarTag = regexp.MustCompile(`^\$(?:[A-Za-z_[:^ascii:]][\w[:^ascii:]]*)?\$`)
)

// TokenLength returns that of the first token. It takes all the rest for one that is never closed.
func TokenLength(sql string) int {
	if tag := dollarTag.FindString(sql); tag != "" {
		_, after, _ := strings.Cut(sql[len(tag):], tag)
		return len(sql) - len(after)
	}
	if !strings.HasPrefix(sql, "/*") {
		return len(token.FindString(sql))
	}
	at := 2
	for depth := 1; depth > 0 && at < len(sql); at++ {
		if strings.HasPrefix(sql[at:], "/*") {
			depth++
			at++
		} else if strings.HasPrefix(sql[at:], "*/") {
			depth--
			at++
		}
	}
	return at
}

// wideSpaces are those that DuckDB makes plain, outside quotes, before it parses.
const wideSpaces = "\u00a0\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a\u200b\u200c\u200d\u200e\u200f\u202f\u205f\u2060\u3000\ufeff"

var doubledQuotes = strings.NewReplacer(`\\`, `\\`, `\'`, `''`)

// withPlainQuotes keeps DuckDB from doing that inside a literal. Its search for quotes knows
// neither block comments nor \', so a statement with such a space is written without them.
func withPlainQuotes(sql string) string {
	if !strings.ContainsAny(sql, wideSpaces) {
		return sql
	}
	var plain strings.Builder
	for sql != "" {
		word := sql[:TokenLength(sql)]
		sql = sql[len(word):]
		switch {
		case strings.HasPrefix(word, "/*") && (sql != "" || TokenLength(word+" ") == len(word)): // One that is never closed stays an error.
			word = " "
		case strings.HasPrefix(word, "e'"), strings.HasPrefix(word, "E'"):
			word = doubledQuotes.Replace(word)
		}
		plain.WriteString(word)
	}
	return plain.String()
}
