package postgres

// DuckDB's parser gives trees only for SELECT. This file reads just enough to tell
// statements apart, and for those that the connection answers by itself.

import (
	"regexp"
	"slices"
	"strings"
)

// command is one statement.
type command struct {
	sql string
	// words are its first few tokens, in lower case unless they are quoted.
	words []string
}

const mostWords = 64

var (
	token     = regexp.MustCompile(`^(?s:\s+|--[^\n\r]*|[eE]'(?:[^'\\]|\\.|'')*'?|'(?:[^']|'')*'?|"(?:[^"]|"")*"?|-?[\w[:^ascii:]][\w$.[:^ascii:]]*|.)`)
	dollarTag = regexp.MustCompile(`^\$(?:[A-Za-z_[:^ascii:]][\w[:^ascii:]]*)?\$`)
)

// commandsIn leaves out empty statements.
func commandsIn(sql string) (commands []command) {
	var words []string
	start := 0
	end := func(at int) {
		if len(words) > 0 {
			commands = append(commands, command{sql[start:at], words})
		}
		start, words = at+1, nil
	}
	for at := 0; at < len(sql); {
		word := sql[at : at+tokenLength(sql[at:])]
		switch {
		case word == ";":
			end(at)
		case len(words) == mostWords, strings.TrimSpace(word) == "", strings.HasPrefix(word, "--"), strings.HasPrefix(word, "/*"):
		case strings.ContainsAny(word, `'"`):
			words = append(words, word)
		default:
			words = append(words, strings.ToLower(word))
		}
		at += len(word)
	}
	end(len(sql))
	return commands
}

// tokenLength takes all the rest for one that is never closed.
func tokenLength(sql string) int {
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

// cut removes a phrase from the start of words, if it is there.
func cut(words *[]string, phrase string) bool {
	wanted := strings.Fields(phrase)
	if len(*words) < len(wanted) || !slices.Equal((*words)[:len(wanted)], wanted) {
		return false
	}
	*words = (*words)[len(wanted):]
	return true
}

func unquote(word string) string {
	quote := word[:1]
	if len(word) < 2 || quote != `'` && quote != `"` || !strings.HasSuffix(word, quote) {
		return word
	}
	return strings.ReplaceAll(word[1:len(word)-1], quote+quote, quote)
}
