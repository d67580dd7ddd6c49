package dialect

// This file gives one type to expressions that must share it, as the results of a CASE do.

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// unify returns them as they must be written, and their type.
func (r *rewriter) unify(values []value) ([]value, func() kind) {
	common := sync.OnceValue(func() kind { return r.common(values) })
	if classOf(values...)&(number|array|bytea|boolean) == 0 {
		return values, common
	}
	values = each(values, func(v value) value { return r.adopt(v, common()) })
	shared := r.common(values)
	return each(values, func(v value) value {
		if needsCast(v.kind(), shared) {
			return r.to(shared, v)
		}
		return v
	}), func() kind { return shared }
}

// needsCast reports whether DuckDB might not choose a common type by itself. It fits a literal to a SMALLINT,
// and past 38 digits it gives up places, and not whole digits.
func needsCast(from, to kind) bool {
	whole, scale := from.digits()
	toWhole, toScale := to.digits()
	return from.is(int2) && to == integerKind || to.isDecimal() && from.is(integer|exact) && whole > toWhole && scale < toScale
}

// common returns the type that some values share. A DECIMAL has one scale, where PostgreSQL lets each value keep its own.
func (r *rewriter) common(values []value) kind {
	k := r.commonType(values)
	_, scale := k.digits()
	return k.paddedIf(slices.ContainsFunc(values, func(v value) bool {
		_, own := v.kind().digits()
		return v.kind().padded || own != scale && !v.is(untyped|null)
	}))
}

func (r *rewriter) commonType(values []value) kind {
	var kinds []kind
	var all class
	for _, v := range values {
		if k := v.kind(); !k.is(untyped|null) && !slices.Contains(kinds, k) {
			kinds = append(kinds, k)
		}
		all |= v.kind().class()
	}
	switch typed := all &^ (untyped | null); {
	case len(kinds) == 0 && all&untyped != 0:
		return textKind
	case len(kinds) == 0:
		return nullKind
	case len(kinds) == 1:
		return kinds[0]
	case typed&^number != 0, typed&^integer == 0:
		samples := make([]value, len(kinds))
		for i, k := range kinds {
			samples[i] = value{node: syntax.Column("sample"), kind: func() kind { return k }}
		}
		return r.call("list_value", samples...).kind().item()
	case typed&float8 != 0:
		return doubleKind
	case typed&float4 != 0:
		return realKind
	case typed&inexact != 0:
		return inexactKind.driftingIf(slices.ContainsFunc(kinds, func(k kind) bool {
			whole, scale := k.digits()
			return k.drifts || !k.is(inexact) && whole+scale > doubleDigits
		}))
	case !slices.ContainsFunc(kinds, kind.isDecimal):
		return hugeintKind
	}
	var whole, scale int
	for _, k := range kinds {
		w, s := k.digits()
		whole, scale = max(whole, w), max(scale, s)
	}
	shared := decimalKind(min(whole+scale, mostDigits), scale).roundedIf(anyRounded(values...))
	for _, k := range kinds {
		_, own := k.digits()
		shared = shared.driftingIf(shared.drifts || k.drifts).recutIf(k.recut || k.isCut() && own != scale)
	}
	return shared
}

var numberText = regexp.MustCompile(`^[+-]?(\d{1,100}\.?\d{0,100}|\.\d{1,100})([eE][+-]?\d{1,3})?$`)

// adopt reads a quoted literal as some type, where DuckDB would read it otherwise or not at all. Anything else is returned as it is.
func (r *rewriter) adopt(v value, k kind) value {
	text, ok := v.literal()
	switch word := strings.ToLower(strings.TrimSpace(text)); {
	case !ok:
	case numberText.MatchString(word) && (k.is(numeric) || k.is(integer) && strings.ContainsAny(word, ".e")): // DuckDB would round it.
		return r.fraction(strings.TrimPrefix(word, "+"), mostDigits-1)
	case k.is(boolean) && word == "on":
		return r.sql("true").as(k)
	case k.is(boolean) && word == "off":
		return r.sql("false").as(k)
	case k.is(bytea):
		return r.bytesLiteral(text)
	case k.is(array) && strings.HasPrefix(word, "{"):
		return r.arrayLiteral(v, text, k.item())
	}
	return v
}
