package postgres

// This file keeps DuckDB from rounding a parameter. It takes a literal with an exponent or
// with too many digits for a DOUBLE, and rounds a quoted one to the type that it is compared with.

import (
	"context"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const (
	// mostDigits is what a DECIMAL holds.
	mostDigits = 38
	// longestNumber bounds the work of reading one exactly.
	longestNumber = 1000
	// mostUntyped bounds a statement's fractions of no known type, since each takes statements of its own.
	mostUntyped = 256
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

// typeFractions makes a number of each parameter of no known type that an integer or a DECIMAL beside it would round.
// It needs the other values, since a statement such as quantile(x, $2) binds only with those.
func (s *session) typeFractions(ctx context.Context, p *portal) error {
	var untyped []int
	for i, value := range p.values {
		if text, _ := value.Literal("STRING"); p.parameters[i] == nil && number.MatchString(text) && strings.ContainsAny(text, ".eE") {
			untyped = append(untyped, i)
		}
	}
	if len(untyped) > mostUntyped {
		return fail(limitExceeded, "over %d parameters are fractions of no known type: give their types in the driver", mostUntyped)
	}
	isExact := func(kind string) bool { return kind == "INTEGER" || kind == "BIGINT" || kind == "DECIMAL" }
	for _, i := range untyped {
		places, err := s.ask(ctx, func(ctx context.Context, st gateway.Statement) gateway.Answer {
			return s.server.gateway.InferPlaces(ctx, st, i+1)
		}, p.sql, p.values)
		switch {
		case err != nil:
			return err
		case !slices.ContainsFunc(places.Parameters, isExact):
			continue
		case slices.Contains(places.Parameters, "VARCHAR"):
			return fail(invalidText, "parameter $%d stands both for text and for a number: use two parameters", i+1)
		}
		text, _ := p.values[i].Literal("STRING")
		if p.values[i], err = numeric(text); err != nil {
			return fail(invalidText, "parameter $%d: %v", i+1, err)
		}
	}
	return nil
}
