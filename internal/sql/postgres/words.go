package postgres

// DuckDB's parser gives trees only for SELECT. This file reads just enough to tell
// statements apart, and for those that the connection answers by itself.

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// command is one statement.
type command struct {
	sql string
	// words are its first few tokens, in lower case unless they are quoted.
	words []string
}

const mostWords = 64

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
		word := sql[at : at+syntax.TokenLength(sql[at:])]
		switch {
		case word == ";":
			end(at)
		case len(words) == mostWords, isGap(word):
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

func isGap(token string) bool {
	return strings.TrimSpace(token) == "" || strings.HasPrefix(token, "--") || strings.HasPrefix(token, "/*")
}

// after returns what follows its first few words.
func (c command) after(count int) command {
	rest := command{c.sql, c.words[count:]}
	for count > 0 {
		token := rest.sql[:syntax.TokenLength(rest.sql)]
		if rest.sql = rest.sql[len(token):]; !isGap(token) {
			count--
		}
	}
	return rest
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
