package postgres

// This file keeps DuckDB from rounding a parameter. It takes a literal with an exponent or
// with too many digits for a DOUBLE, and rounds a quoted one to the type that it is compared with.

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const (
	mostDigits = syntax.MostDigits
	// longestNumber bounds the work of reading one exactly.
	longestNumber = 1000
)

var (
	number    = regexp.MustCompile(`^\s*[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d{1,3})?\s*$`)
	notFinite = regexp.MustCompile(`^(?i:nan|[+-]?inf(inity)?)$`)

	errNotNumeric = fmt.Errorf("a numeric must be an integer, or have at most %d digits: round it, or send it as a double, as in $1::DOUBLE", mostDigits)
)

// numeric returns a literal, which keeps its own scale where a cast would round it.
func numeric(text string) (syntax.Node, error) {
	if notFinite.MatchString(text) {
		return syntax.Cast(syntax.String(text), "DOUBLE"), nil
	}
	if len(text) > longestNumber || !number.MatchString(text) {
		return nil, errNotNumeric
	}
	value, _ := new(big.Rat).SetString(strings.TrimSpace(text)) // It is a number.
	needed, _ := value.FloatPrec()
	whole, _, _ := strings.Cut(strings.TrimLeft(value.FloatString(needed), "-0"), ".")
	room := max(0, mostDigits-len(whole))
	if needed > room {
		return nil, errNotNumeric
	}
	_, written, _ := strings.Cut(number.FindStringSubmatch(text)[1], ".")
	scale := min(max(needed, len(written)), room)
	if text = value.FloatString(scale); scale == mostDigits {
		text = strings.Replace(text, "0.", ".", 1) // DuckDB counts that zero.
	}
	return syntax.Number(text), nil
}
