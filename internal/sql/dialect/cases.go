package dialect

// This file matches letters in either case. In PostgreSQL a letter of a pattern stands for its lower and its upper case.
// RE2 also takes all others that share a case with it, so that Σ would match ς.

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
)

// casedLetters are all that have another case.
var casedLetters = sync.OnceValue(func() (letters []rune) {
	for _, cased := range unicode.CaseRanges {
		for c := cased.Lo; c <= cased.Hi; c++ {
			letters = append(letters, rune(c))
		}
	}
	return letters
})

// otherCases returns the members of a set for those cases of a range of letters that are outside it.
func otherCases(first, last rune) (members string) {
	letters := casedLetters()
	from, _ := slices.BinarySearch(letters, first)
	to, _ := slices.BinarySearch(letters, last+1)
	for _, c := range letters[from:max(from, to)] {
		for _, other := range []rune{unicode.ToLower(c), unicode.ToUpper(c)} {
			if other < first || other > last {
				members += string(other)
			}
		}
	}
	return members
}

// letterOf returns the character that a token of RE2's stands for, if it is one that could have a case.
func letterOf(token string) (_ rune, ok bool) {
	if digits, isCode := strings.CutPrefix(token, `\x{`); isCode {
		code, err := strconv.ParseInt(strings.TrimSuffix(digits, "}"), 16, 32)
		return rune(code), err == nil
	}
	letters := []rune(token)
	return letters[0], len(letters) == 1
}

// inEitherCase takes a token of RE2's that is outside any set.
func inEitherCase(token string) string {
	if c, ok := letterOf(token); ok && unicode.ToLower(c) != unicode.ToUpper(c) {
		return fmt.Sprintf("[%c%c]", unicode.ToLower(c), unicode.ToUpper(c))
	}
	return token
}

// casesOfSet returns what some members of a set lack.
func casesOfSet(members []string) (more string) {
	for i := 0; i < len(members); i++ {
		first, ok := letterOf(members[i])
		last := first
		if i+2 < len(members) && members[i+1] == "-" {
			var isLetter bool
			last, isLetter = letterOf(members[i+2])
			ok, i = ok && isLetter, i+2
		}
		if ok {
			more += otherCases(first, last)
		}
	}
	return more
}

// thirdCases matches a letter, such as ς, that is neither case of its own other case.
var thirdCases = sync.OnceValue(func() string {
	letters := slices.DeleteFunc(slices.Clone(casedLetters()), func(c rune) bool {
		return c == unicode.ToLower(unicode.ToUpper(c)) || c == unicode.ToUpper(unicode.ToLower(c))
	})
	return "[" + regexp.QuoteMeta(string(letters)) + "]"
})
