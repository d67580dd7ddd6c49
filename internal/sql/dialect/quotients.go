package dialect

// This file has the numerics whose places PostgreSQL chooses for each value: quotients, averages, and casts of floats and text.
// A DECIMAL has one scale, which cannot suit every value. A double can, but it makes 2 of floor(0.3 / 0.1), and drifts in a sum.
// So a statement is run with DECIMALs, and again with doubles if one of those overflows or has fewer digits than a double would.

import (
	"fmt"
	"math"
	"math/big"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/division"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Numerics says how those are kept.
type Numerics bool

// InDecimals comes first, and InDoubles if that fails as [NeedsDoubles] says.
const (
	InDecimals Numerics = false
	InDoubles  Numerics = true
)

const (
	// tooSmall is the size below which a DECIMAL's places hold fewer than 16 digits.
	tooSmall = "0.001"
	// surePlaces are those to which a DECIMAL may be rounded, however small it is.
	surePlaces = places - 3
	// narrowDigits are those of a DECIMAL that DuckDB keeps in 64 bits.
	narrowDigits = 18

	smallNumeric = "a numeric that needs over 18 places"
)

var roundedKind = decimalKind(mostDigits, places).roundedIf(true)

// NeedsDoubles reports whether DuckDB's message may be of a value that only [InDoubles] can hold.
func NeedsDoubles(message string) bool {
	return strings.Contains(message, smallNumeric) || strings.Contains(message, fmt.Sprint("DECIMAL(", mostDigits))
}

func (r *rewriter) unlessSmall(small, v value) value {
	return r.unless(small, smallNumeric, "work in float8", v)
}

func (r *rewriter) isSmall(float value) value {
	return r.sql("abs($1) BETWEEN 5e-324 AND "+tooSmall, float)
}

// quotient divides integers or exact numerics.
func (r *rewriter) quotient(a, b value) value {
	divisor := positiveLiteral(b)
	v, ends := r.byReciprocal(a, b, divisor)
	decimal := v
	switch {
	case ends:
	case r.numerics == InDoubles:
		v, decimal = r.doubleQuotient(a, b), r.decimalQuotient(a, b, 0)
	default:
		v, decimal = r.decimalQuotient(a, b, division.SureDigits), r.decimalQuotient(a, b, 0)
	}
	v = r.withFormula(v, joined(a, division.Over, b)).inFull(func() *formula { return r.apply(division.Over, r.fullOf(a), r.fullOf(b)) })
	v.forRounding = func(how string, _ int) value {
		if how == "floor" && divisor != nil {
			if floor, ok := r.floorQuotient(a, divisor, decimal); ok {
				return floor
			}
		}
		return decimal
	}
	return v
}

// decimalQuotient has PostgreSQL's digits, as far as its places hold them. It fails if it has fewer than some.
func (r *rewriter) decimalQuotient(a, b value, fewest int) value {
	r.cuts = true
	return r.call(duck.Quotient, r.divisible(a), r.divisible(b), whole(leastPlaces(a, b)), whole(fewest)).as(roundedKind.recutIf(anyRounded(a, b) || anyPadded(a, b)))
}

// divisible gives an integer or an exact numeric a type that the functions of [duck] take.
func (r *rewriter) divisible(v value) value {
	switch k := v.kind(); {
	case k.is(integer):
		return r.to(widest(k.class()), v)
	case k.isDecimal():
		return v
	}
	return r.to(hugeintKind, v)
}

// leastPlaces are the most that PostgreSQL's operands have. Nothing tells those of one that is rounded, so none is dropped then.
func leastPlaces(a, b value) int {
	_, aScale := a.kind().digits()
	_, bScale := b.kind().digits()
	if anyRounded(a, b) {
		return max(aScale, bScale, places)
	}
	return max(aScale, bScale)
}

// doubleQuotient divides whole numbers where it can. Doubles hold those exactly, so equal quotients are equal doubles, as are 0.3 / 3 and 0.1.
func (r *rewriter) doubleQuotient(a, b value) value {
	_, aScale := a.kind().digits()
	_, bScale := b.kind().digits()
	a, b = r.asDouble(a), r.asDouble(b)
	if scale := max(aScale, bScale); scale > 0 && scale < places {
		whole := fmt.Sprintf("round($1 * 1e%d)", scale)
		a, b = r.sql(whole, a), r.sql(whole, b)
	}
	if max(aScale, bScale) >= places {
		return r.approximated(r.floatQuotient(a, b), false)
	}
	return r.snapped(r.floatQuotient(a, b))
}

// positiveLiteral returns nil for anything else.
func positiveLiteral(v value) *big.Rat {
	digits, ok := v.node.Literal("INTEGER")
	if !ok {
		digits, _ = v.node.Literal("NUMERIC")
	}
	if number, ok := new(big.Rat).SetString(digits); ok && number.Sign() > 0 {
		return number
	}
	return nil
}

// byReciprocal makes a product of a quotient that always ends, such as ms / 1000.0.
func (r *rewriter) byReciprocal(a, b value, divisor *big.Rat) (_ value, ok bool) {
	if divisor == nil {
		return a, false
	}
	reciprocal := new(big.Rat).Inv(divisor)
	more, ends := reciprocal.FloatPrec()
	before, scale := a.kind().digits()
	if scale += more; !ends || scale > places {
		return a, false
	}
	decimal := a
	if !a.kind().isDecimal() {
		decimal = r.to(decimalKind(before, 0), a)
	}
	product := r.product(decimal, r.fraction(reciprocal.FloatString(more), places))
	k := product.kind().roundedIf(true)
	r.cuts = true
	// PostgreSQL may cut a large one before it ends.
	size, _ := divisor.Float64()
	uncut := size * division.Uncut(scale)
	if scale <= leastPlaces(a, b) || math.Pow10(before) <= uncut {
		return product.as(k), true
	}
	cut := r.workOut(&formula{steps: division.OneQuotient, operands: []value{a, b}}, scale, 0)
	return r.sql(fmt.Sprintf("CASE WHEN abs($1::DOUBLE) < %e THEN $2 ELSE $3 END", 0.99*uncut), a, r.to(cut.kind(), product), cut).as(cut.kind()), true
}

// floorQuotient works in 64 bits, for the bins of a histogram and the steps of a time series.
func (r *rewriter) floorQuotient(a value, divisor *big.Rat, quotient value) (_ value, ok bool) {
	whole, scale := a.kind().digits()
	step := new(big.Rat).Mul(divisor, new(big.Rat).SetFloat64(math.Pow10(min(scale, narrowDigits))))
	ofTime := a.unscaled != nil
	switch {
	case !step.IsInt() || !step.Num().IsInt64():
		return a, false
	case ofTime:
		a = *a.unscaled
	case a.is(integer):
	case a.kind().isDecimal() && whole+2*scale < narrowDigits:
		a = r.sql("$1 * $2", a, typed(syntax.Integer(int64(math.Pow10(scale))), integerKind))
	default:
		return a, false
	}
	by := typed(syntax.Integer(step.Num().Int64()), bigintKind)
	a = r.sql("CAST($1 AS BIGINT)", a)
	floor := r.sql("$1 // $2 - ($1 % $2 < 0)::BIGINT", a, by)
	// PostgreSQL keeps 16 digits or so, and rounds 1700000000999999999 / 1e9 up to a whole number.
	const isShort = "$1 BETWEEN -9999999999999999 AND 9999999999999999"
	switch {
	case whole+scale <= division.SureDigits:
	case ofTime: // Few times are so far off, and the last release's servers cannot work out the quotient.
		near := r.sql("NOT ("+isShort+") AND CASE WHEN $1 % $2 < 0 THEN -($1 % $2) ELSE $2 - $1 % $2 END <= abs($1 // 100000000000000)", a, by)
		floor = r.unless(near, "the step of a time that is centuries away, and in its last instants,", "use date_bin", floor)
	default:
		floor = r.sql("CASE WHEN "+isShort+" THEN $2 ELSE CAST(floor($3) AS BIGINT) END", a, floor, quotient)
	}
	return floor.as(bigintKind), true
}

// floatAsNumeric is a cast to numeric.
func (r *rewriter) floatAsNumeric(float value) value {
	decimal := r.exactly(float)
	v := r.unlessSmall(r.isSmall(float), decimal)
	if r.numerics == InDoubles {
		v = r.approximated(r.to(doubleKind, r.digitsOf(float)), true)
	}
	r.cuts = true
	v = v.inFull(func() *formula { return operand(r.digitsOf(float)) })
	v.forRounding = func(how string, scale int) value {
		decimal := r.castForRounding(decimal, r.digitsOf(float), r.sql("abs($1) BETWEEN 5e-324 AND 1e-4", float))
		if how != "round" || scale < 0 || !float.is(float8) {
			return decimal
		}
		// To print a double is slow, and its 15 digits round otherwise than it does only near a half.
		k := decimalKind(mostDigits, scale)
		return r.sql(fmt.Sprintf(`CASE WHEN abs($1) < 1e%d AND abs($1 * 1e%d - round($1 * 1e%[2]d)) < 0.499
			THEN CAST(CAST($1 AS DECIMAL(%d, %[2]d)) AS %[4]s) ELSE CAST($2 AS %[4]s) END`, 10-scale, scale, narrowDigits, k.duck), float, decimal).as(k)
	}
	return v
}

// textAsNumeric is a cast to numeric. A long number there may be an id, of which every digit counts.
func (r *rewriter) textAsNumeric(text value) value {
	decimal := r.to(roundedKind, text)
	digits := r.to(textKind, text)
	small := r.isSmall(r.sql("TRY_CAST($1 AS DOUBLE)", text))
	losesPlaces := r.sql(`(strlen($2) > 19 OR $1) AND regexp_matches($2, '[eE]-|\.\d{18}0*[1-9]')`, small, digits)
	v := r.unlessSmall(losesPlaces, decimal)
	if r.numerics == InDoubles {
		v = r.approximated(r.to(doubleKind, text), true)
		long := r.sql("abs($1) >= 1e15", v)
		if r.careful {
			long = r.sql(`$1 OR regexp_matches(replace($2, '.', ''), '[1-9]\d{14,}[1-9]')`, long, digits)
		}
		v = r.unless(long, "a cast to numeric of text with so many digits", "give a precision and a scale", v)
	}
	r.cuts = true
	v.forRounding = func(string, int) value { return r.castForRounding(decimal, digits, losesPlaces) }
	return v.inFull(func() *formula { return operand(digits) })
}

// castForRounding returns a DECIMAL that is rounded as some digits are. DuckDB's cast will do, unless it loses places and lands on a short number.
func (r *rewriter) castForRounding(decimal, digits, losesPlaces value) value {
	if r.numerics == InDoubles {
		return r.workOut(operand(digits), places, 0)
	}
	return r.unlessSmall(r.sql("CASE WHEN $1 THEN $2 = round($2, $3) END", losesPlaces, decimal, whole(surePlaces+1)), decimal)
}
