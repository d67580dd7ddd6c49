package dialect

// This file writes PostgreSQL's regular expressions as RE2's. It knows each construct that it passes, and names any other as a problem.

import (
	"regexp"
	resyntax "regexp/syntax"
	"slices"
	"strings"
)

// purpose is what a pattern is used for. Each asks more of it than the one before.
type purpose int

const (
	matching purpose = iota
	finding
	findingAll
	splitting
)

const (
	letters = `\p{L}\p{Nl}`
	spaces  = `\t-\r \x{1680}\x{2000}-\x{2006}\x{2008}-\x{200a}\x{2028}\x{2029}\x{205f}\x{3000}`
)

// sets has what stands between brackets for each class. Letters are Unicode's, as in a UTF-8 locale.
var sets = map[string]string{
	`\d`: `0-9`, `\s`: spaces, `\w`: letters + `\p{Nd}_`,
	"[:digit:]": `0-9`, "[:space:]": spaces, "[:word:]": letters + `\p{Nd}_`, "[:alpha:]": letters, "[:alnum:]": letters + `\p{Nd}`,
	"[:upper:]": `\p{Lu}\p{Lt}`, "[:lower:]": `\p{Ll}\p{Lt}`, "[:xdigit:]": `0-9A-Fa-f`, "[:blank:]": `\t `, "[:ascii:]": `\x00-\x7f`,
}

var (
	patternToken = regexp.MustCompile(`(?s)^(?:\\(?:u[[:xdigit:]]{4}|.)|\[\^?\]?(?:\[:\w+:\]|\\.|[^\]])*\]|\(\?.?|\{\d+(?:,\d*)?\}|.)`)
	setToken     = regexp.MustCompile(`(?s)\[:\w+:\]|\[[.=]|\\(?:u[[:xdigit:]]{4}|.)|.`)
	optionPrefix = regexp.MustCompile(`^\(\?i\)`)
)

// translate returns the RE2 pattern and its number of groups, or else a problem.
func translate(pattern, flags string, use purpose) (_ string, groups int, problem string) {
	if optionPrefix.MatchString(pattern) {
		pattern, flags = pattern[len("(?i)"):], "i"
	}
	if flags != "" {
		pattern = strings.NewReplacer("[:upper:]", "[:alpha:]", "[:lower:]", "[:alpha:]").Replace(pattern)
	}
	var out strings.Builder
	out.WriteString("(?s)")
	for pattern != "" {
		token := patternToken.FindString(pattern)
		pattern = pattern[len(token):]
		switch lower := strings.ToLower(token); {
		case token == `\A`:
			token = `^`
		case token == `\Z`:
			token = `$`
		case token[0] == '\\' && sets[token] != "":
			token = "[" + sets[token] + "]"
		case token[0] == '\\' && sets[lower] != "":
			token = "[^" + sets[lower] + "]"
		case token[0] == '\\':
			token, problem = escaped(token)
		case token[0] == '[' && len(token) > 1:
			token, problem = translateSet(token, flags != "")
		case strings.HasPrefix(token, "(?") && token != "(?:":
			problem = "a lookahead, a lookbehind or an option"
		}
		if problem != "" {
			return "", 0, problem
		}
		if flags != "" {
			token = inEitherCase(token)
		}
		out.WriteString(token)
	}
	tree, err := resyntax.Parse(out.String(), resyntax.Perl)
	if err != nil {
		return "", 0, "syntax that RE2 lacks"
	}
	return out.String(), tree.MaxCap(), findsOtherMatches(tree, use)
}

// escaped is for an escape that stands for one character.
func escaped(token string) (_, problem string) {
	switch c := token[len(token)-1]; {
	case len(token) == len(`\u0000`):
		return `\x{` + token[2:] + `}`, ""
	case len(token) == 2 && strings.Contains("tnrfv", token[1:]):
		return token, ""
	case len(token) == 2 && (c < '0' || c > '9' && c < 'A' || c > 'Z' && c < 'a' || c > 'z'):
		return regexp.QuoteMeta(token[1:]), ""
	}
	return "", "the escape " + token
}

func translateSet(set string, ignoresCase bool) (_, problem string) {
	inner, negated := strings.CutPrefix(set[1:len(set)-1], "^")
	out := "["
	if negated {
		out = "[^"
	}
	var members []string
	for _, token := range setToken.FindAllString(inner, -1) {
		switch {
		case sets[token] != "":
			token = sets[token]
		case token == `\-`:
		case token == "[" || token == "]":
			token = `\` + token
		case token[0] == '[':
			return "", "the class " + token
		case token[0] == '\\':
			if token, problem = escaped(token); problem != "" {
				return "", problem
			}
		}
		members = append(members, token)
	}
	if ignoresCase && len(members) > 0 {
		if members[0] == "-" { // It must not make a range with what comes before it.
			members[0] = `\-`
		}
		out += casesOfSet(members)
	}
	return out + strings.Join(members, "") + "]", ""
}

// fromSimilar returns the regular expression for a pattern of SIMILAR TO.
func fromSimilar(pattern string) string {
	var out strings.Builder
	for pattern != "" {
		token := patternToken.FindString(pattern)
		pattern = pattern[len(token):]
		switch token {
		case "%":
			token = ".*"
		case "_":
			token = "."
		case ".", "^", "$":
			token = `\` + token
		case `\"`:
			token = `\q` // It marks a part, which only substring has a use for. This is refused.
		}
		out.WriteString(token)
	}
	return "^(?:" + out.String() + ")$"
}

// findsOtherMatches says why RE2, which takes the first way to match, may find another text than PostgreSQL, which takes the longest.
func findsOtherMatches(tree *resyntax.Regexp, use purpose) (problem string) {
	if use == matching {
		return ""
	}
	var choices, anchors []*resyntax.Regexp
	var walk func(*resyntax.Regexp)
	walk = func(re *resyntax.Regexp) {
		switch re.Op {
		case resyntax.OpStar, resyntax.OpPlus, resyntax.OpQuest, resyntax.OpRepeat, resyntax.OpAlternate:
			choices = append(choices, re)
		case resyntax.OpBeginText:
			anchors = append(anchors, re)
		}
		for _, sub := range re.Sub {
			walk(sub)
		}
	}
	walk(tree)
	lazy := slices.ContainsFunc(choices, func(re *resyntax.Regexp) bool { return re.Flags&resyntax.NonGreedy != 0 })
	switch {
	case use >= findingAll && regexp.MustCompile(tree.String()).MatchString("") && (use == splitting || len(anchors) == 0):
		return "a match that may be empty"
	case use == splitting && len(anchors) > 0:
		return "a ^"
	case lazy && len(choices) > 1:
		return "a lazy quantifier beside another choice"
	case lazy:
		return "" // Both take the shortest.
	case !firstIsLongest(tree), tree.MaxCap() > 0 && !firstIsLongest(choices...):
		return "a choice whose first match is not its longest"
	}
	return ""
}
