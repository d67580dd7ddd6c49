package dialect

// DuckDB's parser gives one tree for some texts that differ in PostgreSQL, such as `float` and `real`. This file spells them apart.

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Spelt begins text that [Spell] must leave alone, such as what is printed from a tree that has been through it.
const Spelt = "/*tidemark:spelt*/"

// Names that stand in a tree for what its text said. Rewriting removes them.
const (
	extractName = "tidemark_extract"
	// calledPrefix is for a function that was called by name, since an operator is parsed as a call of it too.
	calledPrefix  = "tidemark_called_"
	paddedName    = "bpchar"
	roundedName   = "tidemark_timestamp"
	ownUnnestName = "pg_catalog.unnest"
	// lateralName is the alias of a LATERAL subquery, inside another that only selects it. The parser drops that word.
	lateralName = "tidemark_lateral"
)

// speller holds a statement's tokens, without the spaces and comments between them.
type speller struct {
	words, gaps []string
	// levels has the statement's own, and then one for each bracket that is open.
	levels []level
	// closed is the place of the bracket that was last closed.
	closed int
	// uses counts each word, and each beginning of a path with its dot, once that is needed.
	uses map[string]int
	err  error
}

type level struct {
	// at is the place of its bracket, and opener the word before that.
	at     int
	opener string
	// clause is the last of the clauseWords in it.
	clause string
}

var clauseWords = []string{"select", "from", "where", "group", "having", "window", "order", "limit", "offset", "union", "intersect", "except"}

func (s *speller) level() *level { return &s.levels[len(s.levels)-1] }

// Spell returns the text that must be parsed for [PostgreSQL.Rewrite].
func Spell(sql string) (string, error) {
	if strings.HasPrefix(sql, Spelt) || len(sql) > syntax.MaxBytes {
		return sql, nil
	}
	s := &speller{gaps: []string{""}, levels: []level{{}}}
	for sql != "" {
		token := sql[:syntax.TokenLength(sql)]
		if strings.HasPrefix(sql, "::") {
			token = "::"
		}
		sql = sql[len(token):]
		if strings.TrimSpace(token) == "" || strings.HasPrefix(token, "--") || strings.HasPrefix(token, "/*") {
			s.gaps[len(s.gaps)-1] += token
			continue
		}
		if len(token) > 1 && token[0] == '-' {
			s.words, s.gaps, token = append(s.words, "-"), append(s.gaps, ""), token[1:]
		}
		s.words, s.gaps = append(s.words, token), append(s.gaps, "")
	}
	var spelt strings.Builder
	for i := range s.words {
		more := s.follow(i)
		s.spell(i)
		spelt.WriteString(s.gaps[i] + s.words[i] + more)
	}
	return spelt.String() + s.gaps[len(s.words)], s.err
}

// at returns a word in lower case, or "" past either end.
func (s *speller) at(i int) string {
	if i < 0 || i >= len(s.words) {
		return ""
	}
	return duck.Fold(s.words[i])
}

func (s *speller) isQuoted(i int) bool { return strings.HasSuffix(s.at(i), "'") }

// take removes some words if they are next.
func (s *speller) take(i int, words ...string) bool {
	for j, word := range words {
		if s.at(i+j) != word {
			return false
		}
	}
	clear(s.words[i : i+len(words)])
	return true
}

func (s *speller) refuse(what, advice string) {
	if s.err == nil {
		s.err = &Refusal{what, advice}
	}
}

// follow keeps track of brackets and clauses. It returns what must be written after the word.
func (s *speller) follow(i int) (more string) {
	switch word := s.at(i); {
	case word == "(":
		if s.levels = append(s.levels, level{at: i, opener: s.at(i - 1)}); s.level().opener == "lateral" {
			return "from ("
		}
	case word == ")" && len(s.levels) > 1:
		ended := *s.level()
		if s.closed, s.levels = ended.at, s.levels[:len(s.levels)-1]; ended.opener == "lateral" {
			return " " + lateralName + ")"
		}
	case slices.Contains(clauseWords, word) && s.at(i-1) != "as" && (word != "from" || s.at(i-1) != "distinct") && s.at(i-1) != "within":
		s.level().clause = word
	}
	return ""
}

// These words begin a join only in DuckDB, and those follow them then.
var (
	joinWords = []string{"anti", "semi", "asof", "positional"}
	beginJoin = []string{"join", "inner", "left", "right", "full"}
)

// endsSource reports whether a word could be the last of a table's name, a call or a bracket in a FROM.
func (s *speller) endsSource(i int) bool {
	begins := func(i int) bool {
		return slices.Contains([]string{"from", "join", ",", "(", "lateral", "only"}, s.at(i-1))
	}
	if s.at(i) == ")" {
		if i = s.closed; begins(i) {
			return true
		}
		i--
	}
	for i > 0 && (s.at(i-1) == "." || s.at(i) == "." || strings.HasSuffix(s.at(i-1), ".")) {
		i--
	}
	return begins(i) || s.at(i) == "ordinality"
}

// keepsItsName reports whether a table that is read once is also named before a column. PostgreSQL would reject that if it had an alias.
func (s *speller) keepsItsName(table int) bool {
	if s.uses == nil {
		s.uses = map[string]int{}
		for i := range s.words {
			name, _, isPath := strings.Cut(s.at(i), ".")
			if isPath {
				s.uses[name+"."]++
			}
			if !isPath || slices.Contains(schemas, name) {
				s.uses[strings.TrimPrefix(s.at(i), name+".")]++
			}
		}
	}
	return s.uses[s.at(table)] == 1 && s.uses[s.at(table)+"."] > 0
}

func (s *speller) isAmongGroups() bool {
	for _, l := range slices.Backward(s.levels) {
		if l.clause != "" {
			return l.clause == "group"
		}
	}
	return false
}

// listsColumns reports whether a name before a bracket is that of a source or a WITH query, and so no call.
func (s *speller) listsColumns(i int) bool {
	return s.at(i-1) == "as" || s.at(i-1) == "with" || s.at(i-1) == ")" && s.level().clause == "from" || s.at(i+4) == "as" && s.at(i+5) == "("
}

// endsItem reports whether a word is the last of a selected item.
func (s *speller) endsItem(i int) bool {
	return s.level().clause == "select" && (slices.Contains([]string{"", ",", ")", ";"}, s.at(i+1)) || slices.Contains(clauseWords, s.at(i+1)))
}

// otherUnit matches those that only DuckDB takes after an interval.
var otherUnit = regexp.MustCompile(`^((year|month|day|hour|minute|second)s|(week|quarter|decade|millisecond|microsecond)s?|century|centuries|millennium|millennia)$`)

// asBareKeyword marks one such as user, which is the session's if it has no quotes. The tree keeps a name's case, and DuckDB ignores that.
func asBareKeyword(word string) string {
	return word[:len(word)-1] + strings.ToUpper(word[len(word)-1:])
}

// bareKeyword takes that mark away. It returns any other name as it is.
func bareKeyword(name string) (_ string, isMarked bool) {
	if word := duck.Fold(name); slices.Contains(syntax.SessionKeywords, word) && name == asBareKeyword(word) {
		return word, true
	}
	return name, false
}

func (s *speller) spell(i int) {
	word, isCall := s.at(i), s.at(i+1) == "("
	name := strings.Trim(strings.TrimPrefix(word, "pg_catalog."), `"`)
	// PostgreSQL folds a name that has no quotes. One before a colon is a struct's key, which it lacks.
	if word != "" && !strings.ContainsAny(word[len(word)-1:], `'"`) && word[0] != '$' && s.at(i+1) != ":" {
		s.words[i] = word
	}
	switch {
	case slices.Contains(syntax.SessionKeywords, word) && !isCall && s.at(i-1) != "as" && s.at(i-1) != "." && s.at(i+1) != ":":
		s.words[i] = asBareKeyword(word)
	case word == "*" && strings.HasSuffix(s.at(i-1), ".") && !numberText.MatchString(s.at(i-1)) && s.isAmongGroups():
		s.refuse("a table's .* among the groups", "name its columns") // It is parsed as GROUP BY ALL.
	case slices.Contains(joinWords, word) && slices.Contains(beginJoin, s.at(i+1)) && s.endsSource(i-1) && !s.keepsItsName(i-1):
		s.refuse(strings.ToUpper(word)+" after a source that has no alias", "give the source one") // PostgreSQL takes the word for that.
	case otherUnit.MatchString(word) && s.at(i-2) == "interval" && s.isQuoted(i-1) && s.endsItem(i):
		s.refuse(strings.ToUpper(word)+" after a selected interval", "write the unit inside the quotes") // PostgreSQL takes the word for an alias.
	case isCall && name == "date" && !s.listsColumns(i):
		s.words[i] = calledPrefix + name // It is parsed as a cast, which has another name.
	case strings.HasPrefix(word, "e'"):
		s.words[i] = unicodeEscape.ReplaceAllStringFunc(s.words[i], s.character)
	case word == "u" && s.at(i+1) == "&" && s.gaps[i+1] == "" && s.gaps[i+2] == "" && strings.IndexAny(s.at(i+2), `'"`) == 0:
		s.refuse("U&", "write the characters themselves")
	case word == "|" && s.at(i+1) == "|" && s.at(i-1) != ")" && (s.at(i-2) == "~" || s.at(i-2) == "*" && s.at(i-3) == "~"):
		s.refuse("|| after a pattern with no brackets", "write x ~ (a || b)") // PostgreSQL would match first, and DuckDB join first.
	case name == "extract" && isCall && s.at(i+3) == "from":
		s.words[i], s.words[i+3] = extractName, ","
		if !s.isQuoted(i + 2) {
			s.words[i+2] = duck.Text(strings.Trim(s.at(i+2), `"`))
		}
	case isCall && (name == "regexp_matches" || name == "regexp_full_match"):
		s.words[i] = calledPrefix + name
	case isCall && word == "unnest" && s.at(i-1) == "select" && s.at(i-2) == "(" && slices.Contains([]string{"in", "any", "some", "all"}, s.at(i-3)):
		s.words[i] = ownUnnestName // DuckDB parses `= ANY(list)` as such a subquery.
	default:
		s.spellType(i)
	}
}

var intervalFields = []string{"year", "month", "day", "hour", "minute", "second"}

func (s *speller) spellType(i int) {
	inCast := strings.HasSuffix(s.level().opener, "cast") && s.at(i-1) == "as"
	sized := s.at(i+1) == "(" && s.at(i+3) == ")"
	afterCast := inCast || s.at(i-1) == "::"
	if !afterCast && !s.isQuoted(i+1) && (!sized || !s.isQuoted(i+4) && s.at(i+4) != "with" && s.at(i+4) != "without") {
		return
	}
	switch s.at(i) {
	case "float":
		s.words[i] = "float8"
		if bits, _ := strconv.Atoi(s.at(i + 2)); sized && s.take(i+1, "(", s.at(i+2), ")") && bits <= 24 {
			s.words[i] = "float4"
		}
	case "char", "character", "nchar":
		if s.at(i+1) == "varying" {
			return
		}
		if s.words[i] = paddedName; afterCast && !sized {
			s.words[i] += "(1)"
		}
	case "timestamp":
		if sized && s.take(i+4, "with", "time", "zone") {
			s.words[i] = "timestamptz"
		} else if sized {
			s.take(i+4, "without", "time", "zone")
			s.words[i] = roundedName
		}
	case "interval":
		if afterCast && slices.Contains(intervalFields, s.at(i+1)) {
			s.refuse("a cast to an interval with fields", "use date_trunc")
		}
	}
}

var unicodeEscape = regexp.MustCompile(`\\(u[[:xdigit:]]{4}|U[[:xdigit:]]{8}|.)`)

// character writes out an escape that DuckDB would read as letters and digits.
func (s *speller) character(escape string) string {
	code, err := strconv.ParseInt(escape[2:], 16, 32)
	switch {
	case err != nil:
		return escape
	case code == 0 || !utf8.ValidRune(rune(code)):
		s.refuse("the escape "+escape, "write the character itself")
	case code == '\'' || code == '\\':
		return `\` + string(rune(code))
	}
	return string(rune(code))
}
