package narrow

// This file takes the literals out of a statement's text, so that statements which differ only in those share a shape.
// It follows just the plainest SQL. With anything else it takes nothing out, and the whole text is the outline.

import (
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// MostBytes is the longest statement that is tried.
const MostBytes = 8 << 10

// Outline is a statement, less the plain literals after each WHERE, WHEN, HAVING, LIMIT and OFFSET. Those are the ones that vary in a dashboard.
type Outline struct {
	// Text has a zero byte and a letter in each one's place.
	Text string

	sql      string
	literals []literal
}

type literal struct {
	kind byte
	text string
}

// These are the first letters of the kinds of literal in DuckDB's trees.
const isInteger, isNumeric, isString = 'I', 'N', 'S'

// OutlineOf reports false for a statement that cannot be narrow.
func OutlineOf(sql string) (Outline, bool) { return outlineOf(sql, false) }

// BareOutlineOf takes the plain literals out of every clause, of any statement. It reports false if it found none.
func BareOutlineOf(sql string) (Outline, bool) {
	o, _ := outlineOf(sql, true)
	return o, len(o.literals) > 0
}

// LacksOnlyValues reports whether each literal is a constant in the statement's tree. A string could also be a table's name.
// If so, every statement of this outline that parses has the same tree, but for those constants.
func (o *Outline) LacksOnlyValues(ctx context.Context, conn *duck.Conn, written syntax.Node) bool {
	tree, _ := o.withHoles(ctx, conn, written)
	return tree != nil
}

func outlineOf(sql string, bare bool) (Outline, bool) {
	if len(sql) > MostBytes || strings.ContainsRune(sql, 0) || !utf8.ValidString(sql) {
		return Outline{}, false
	}
	o, lifting, inWhen := Outline{sql: sql}, bare, false
	var outside [][2]bool // those two, before each bracket that is open
	var text strings.Builder
	text.Grow(len(sql) + 8)
	for rest := sql; rest != ""; {
		token, kind := nextToken(rest)
		rest = rest[len(token):]
		switch {
		case token == "":
			return Outline{Text: sql, sql: sql}, true
		case kind != 0 && (lifting || inWhen):
			if kind == isString {
				token = strings.ReplaceAll(token[1:len(token)-1], "''", "'")
			}
			o.literals = append(o.literals, literal{kind, token})
			text.WriteByte(0)
			text.WriteByte(kind)
			continue
		case bare:
		case token == "(":
			outside = append(outside, [2]bool{lifting, inWhen})
		case token == ")" && len(outside) > 0:
			lifting, inWhen, outside = outside[len(outside)-1][0], outside[len(outside)-1][1], outside[:len(outside)-1]
		case len(token) < len("when"):
		case isOneOf(token, "when", "then"):
			inWhen = isOneOf(token, "when")
		case isOneOf(token, "where", "having", "limit", "offset"):
			lifting = true
		case isOneOf(token, "select", "group", "order"):
			lifting = false
		}
		text.WriteString(token)
	}
	o.Text = text.String()
	return o, true
}

func isOneOf(token string, words ...string) bool {
	for _, word := range words {
		if len(token) == len(word) && strings.EqualFold(token, word) {
			return true
		}
	}
	return false
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }
func isWord(c byte) bool  { return isDigit(c) || c == '_' || 'a' <= c|0x20 && c|0x20 <= 'z' }

// nextToken returns the start of some SQL, and its kind if it is a plain literal. It returns "" where it cannot
// be sure that DuckDB's token ends in the same place.
func nextToken(sql string) (token string, kind byte) {
	switch c := sql[0]; {
	case c == '\'':
		token = quoted(sql)
		if strings.HasPrefix(strings.TrimLeft(sql[len(token):], " \t\r\n"), "'") { // A line break joins two strings.
			return "", 0
		}
		return token, isString
	case c == '"':
		return quoted(sql), 0
	case isWord(c), c == '.', c == '$' && len(sql) > 1 && isDigit(sql[1]):
		return word(sql)
	case strings.HasPrefix(sql, "--"):
		return sql[:strings.IndexAny(sql+"\n", "\r\n")], 0
	case strings.HasPrefix(sql, "/*"):
		if end := strings.Index(sql[2:], "*/"); end >= 0 && !strings.Contains(sql[2:end+3], "/*") { // Comments nest.
			return sql[:end+4], 0
		}
		return "", 0
	case !strings.Contains(" \t\r\n(),;*/%+-<>=!:~|", sql[:1]):
		return "", 0
	}
	return sql[:1], 0
}

func quoted(sql string) string {
	for at := 1; at < len(sql) && sql[at] != '\\'; at++ {
		if sql[at] != sql[0] {
			continue
		}
		if at++; at == len(sql) || sql[at] != sql[0] {
			return sql[:at]
		}
	}
	return ""
}

// word takes a name, a path, a parameter or a number.
func word(sql string) (token string, kind byte) {
	end := 1
	for end < len(sql) && (isWord(sql[end]) || sql[end] == '.') {
		end++
	}
	token, rest := sql[:end], sql[end:]
	whole, fraction, pointed := strings.Cut(token, ".")
	switch {
	case strings.HasPrefix(rest, "'"), strings.HasPrefix(rest, "$"): // As in E'\n'.
		return "", 0
	case !isDigit(token[0]) && (token[0] != '.' || len(token) == 1 || !isDigit(token[1])):
		return token, 0
	case !isDigits(whole) || whole[0] == '0' && len(whole) > 1 || pointed && !isDigits(fraction): // As in 1e-5.
		return "", 0
	case pointed:
		return token, isNumeric
	}
	return token, isInteger
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// holeField is one that DuckDB does not read.
const holeField = "tidemark:hole"

// hole stands in a tree for one of an outline's literals. DuckDB makes a minus sign part of the number after it.
type hole struct {
	number int
	sign   string
	// parameter is set for the place of one. Their numbers follow the literals'.
	parameter int
}

// parse returns the statement's tree, with a hole on each literal that was taken out, or nil.
//
// DuckDB shows where those are: it also parses the text with a different mark in each one's place. The
// two trees must differ only there.
func (o *Outline) parse(ctx context.Context, conn *duck.Conn) (syntax.Node, error) {
	written, err := syntax.Parse(ctx, conn, o.sql)
	if err != nil || coreOf(written) == nil {
		return nil, err
	}
	return o.withHoles(ctx, conn, written)
}

func (o *Outline) withHoles(ctx context.Context, conn *duck.Conn, written syntax.Node) (syntax.Node, error) {
	sql, marks := o.marked()
	marked, err := syntax.Parse(ctx, conn, sql)
	if err != nil {
		return nil, err
	}
	found := 0
	var fill func(n syntax.Node, holes bool) syntax.Node
	fill = func(n syntax.Node, holes bool) syntax.Node {
		value := n.Child("literal")
		h, isMark := marks[value.Text("text")]
		if !isMark {
			return n.Map(func(child syntax.Node) syntax.Node { return fill(child, holes) })
		}
		n = n.With(syntax.Node{"literal": value.With(syntax.Node{"text": h.sign + o.literals[h.number].text})})
		if holes && strings.HasPrefix(value.Text("kind"), string(o.literals[h.number].kind)) {
			found++
			n[holeField] = h
		}
		return n
	}
	tree := fill(marked, true)
	if found != len(o.literals) || strings.Contains(o.Text, markDigits) || fill(marked, false).Key() != written.Key() {
		return nil, nil
	}
	return tree, nil
}

const markDigits = "739184"

func (o *Outline) marked() (sql string, marks map[string]hole) {
	pieces, marks := strings.Split(o.Text, "\x00"), map[string]hole{}
	for i, l := range o.literals {
		mark := fmt.Sprintf("%s%04d", markDigits, i)
		if l.kind == isNumeric {
			mark += ".5"
		}
		marks[mark], marks["-"+mark] = hole{number: i}, hole{number: i, sign: "-"}
		if l.kind == isString {
			mark = duck.Text(mark)
		}
		pieces[i+1] = mark + pieces[i+1][1:]
	}
	return strings.Join(pieces, ""), marks
}
