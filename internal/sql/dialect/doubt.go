package dialect

// This file is for approximate numerics that are rounded, or that are compared with no full form.
//
// One that comes straight from short, exact numbers is steady, and further arithmetic makes it drift.
// A comparison is refused at a row where its sides are too near to call, and rounding at one that is too near to a step.

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const (
	approximate  = "a numeric root, power, logarithm, deviation or quotient"
	cancelled    = "sorting or testing a difference that cancels the digits of " + approximate
	roundOrFloat = "round it first, as in round(x, 6), or work in float8"

	// doubleDigits are those that a double keeps, and steadyDigits those of a number whose root or logarithm still tells it from the next.
	doubleDigits, steadyDigits = 15, 12
	// A difference may cancel six of a double's digits. Eight can still be compared, which is all that PostgreSQL keeps of a large deviation.
	mostCancelled, tooNear = "1e-6", "1e-8"
	// mostExponent bounds the error of a power.
	mostExponent = "1000"
	// inRange follows the size of a double that has all of its digits, and room for a sum.
	inRange = "BETWEEN 1e-290 AND 1e290"
)

// approximated notes that the statement has a numeric which is a double.
func (r *rewriter) approximated(v value, steady bool) value {
	r.approximates = true
	return v.as(inexactKind.driftingIf(!steady))
}

// snapped drops a double's noise, so that sqrt(1.21) is the double 1.1.
func (r *rewriter) snapped(v value) value {
	if r.careful {
		v = r.sql("CAST(printf('%.15g', $1) AS DOUBLE)", v)
	}
	return r.approximated(v, true)
}

// isLong is true where an exact number has over so many digits, the zeros at its ends aside.
func (r *rewriter) isLong(v value, digits int) value {
	whole, scale := v.kind().digits()
	if whole+scale <= digits {
		return r.sql("false")
	}
	return r.sql(fmt.Sprintf("CASE WHEN abs($1::DOUBLE) >= 1e%d THEN TRY_CAST(printf('%%.%dg', $1::DOUBLE) AS %s) IS DISTINCT FROM $1 END",
		digits-scale, digits, decimalKind(mostDigits, scale).duck), v)
}

// asDouble converts an operand of a numeric that is computed as a double.
func (r *rewriter) asDouble(v value) value { return r.unlessLong(v, r.to(doubleKind, v)) }

// unlessLong returns a double that comes of v, unless it decides and cannot hold all of v's digits.
func (r *rewriter) unlessLong(v, double value) value {
	if whole, scale := v.kind().digits(); !r.careful || !v.is(integer|exact) || v.kind().isCut() || whole+scale <= doubleDigits {
		return double
	}
	return r.unless(r.isLong(v, doubleDigits), "sorting or testing "+approximate+" of a number of over 15 digits", "work in float8", double)
}

// keepsSteady reports whether it is a literal such as 100 or 0.5, by which a fraction that ends still does, and no other.
func keepsSteady(factor value) bool {
	number := positiveLiteral(factor)
	if number == nil {
		return false
	}
	_, ends := new(big.Rat).Inv(number).FloatPrec()
	return ends
}

// areDoubtful reports whether last digits may decide a comparison otherwise than in PostgreSQL.
func (r *rewriter) areDoubtful(a, b value) bool {
	if !r.isApproximate(a) && !r.isApproximate(b) || !a.is(integer|numeric) || !b.is(integer|numeric) {
		return false
	}
	if !r.isApproximate(a) {
		a, b = b, a
	}
	_, scale := b.kind().digits()
	return !a.kind().isOnlyCut() || r.isApproximate(b) || scale > surePlaces
}

// tooNearToCall is true where two numerics agree to some share of their size. Two zeros are equal, unless a difference may have cancelled to one.
func (r *rewriter) tooNearToCall(a, b value, share string) value {
	x, y := r.to(doubleKind, a), r.to(doubleKind, b)
	if slices.ContainsFunc([]value{a, b}, func(v value) bool { return v.is(exact) && v.kind().drifts }) { // A quotient's places do not shrink with a difference.
		return r.sql("abs($1 - $2) < greatest("+share+" * abs($1), 1e-14)", x, y)
	}
	return r.sql("abs($1 - $2) < "+share+" * abs($1)", x, y)
}

// matchable returns the left side of a comparison with some others.
func (r *rewriter) matchable(left value, others ...value) value {
	if !r.approximates && !r.cuts || left.isOpen() {
		return left
	}
	var doubts []value
	for _, other := range others {
		switch {
		case other.isOpen():
		case left.is(array|record) && r.isApproximate(left), other.is(array|record) && r.isApproximate(other):
			return r.refuse("a comparison of arrays of "+approximate, roundOrFloat)
		case r.areDoubtful(left, other):
			r.decides = r.decides || classOf(left, other)&inexact != 0
			doubts = append(doubts, r.tooNearToCall(left, other, tooNear))
			for _, side := range []value{left, other} {
				if !r.isApproximate(side) {
					continue
				}
				if share := r.shareOfError(side); side.reach != nil {
					doubts = append(doubts, r.sql("abs($1::DOUBLE - $2::DOUBLE) < "+share+" * $3", left, other, r.takeReach(side)()))
				}
			}
		}
	}
	if doubts == nil {
		return left
	}
	return r.unless(r.conjoin("OR", doubts), "a comparison that rests on the last digits of "+approximate, roundOrFloat, left)
}

// mustMatchUnseen is for a comparison with values that no expression can name, such as those of a subquery.
func (r *rewriter) mustMatchUnseen(left value, items kind) {
	if r.areDoubtful(left, typed(syntax.Column("item"), items)) {
		r.undecided("a search among values of")
	}
}

// unlessCancelled returns a sum or a difference, in which a and b may cancel.
func (r *rewriter) unlessCancelled(a, b, result value) value {
	if !r.careful {
		return result
	}
	return r.unless(r.tooNearToCall(a, b, r.leastLeft()), cancelled, roundOrFloat, result)
}

// checksRange reports whether a decision may rest on a double that overflows or dwindles to zero.
func (r *rewriter) checksRange() bool { return r.powers && (r.careful || r.rounds) }

// unlessOutOfRange returns v, unless it decides and a double cannot hold some step on the way to it. A true zero is in range.
func (r *rewriter) unlessOutOfRange(v, step, isZero value) value {
	if !r.checksRange() {
		return v
	}
	return r.unless(r.sql("abs($1) NOT "+inRange+" AND NOT $2", step, isZero), "sorting, testing or rounding so small or so large a numeric", "work in float8", v)
}

// inUnits returns a numeric's size in units of some place.
func (r *rewriter) inUnits(v value, scale int) value {
	return r.sql(fmt.Sprintf("abs($1::DOUBLE) * 1e%d", max(scale, -mostDigits)), v)
}

// toStep returns a numeric's size in units of the last place that some function keeps, and how far that is from where the result changes.
func (r *rewriter) toStep(v value, how string, scale int) (units, gap value) {
	units = r.inUnits(v, scale)
	if how == "round" {
		return units, r.sql("abs($1 % 1 - 0.5)", units)
	}
	return units, r.sql("0.5 - abs($1 % 1 - 0.5)", units)
}

// offTheStep returns a numeric that some function is about to round to some places, unless it is too near to a step to call.
func (r *rewriter) offTheStep(v, reach value, how string, scale int) value {
	share := r.shareOfError(v)
	units, gap := r.toStep(v, how, scale)
	near := r.sql("$2 < greatest(1e-9, "+share+" * $1)", r.inUnits(reach, scale), gap)
	switch {
	case scale > surePlaces:
		near = r.sql("$1 IS NOT NULL", v)
	case v.ends != nil:
		near = r.unlessOnTheStep(near, *v.ends, units, v)
	case v.is(inexact) && !v.kind().drifts && r.roots && !r.powers && !r.seemsWhole: // It has come through a subquery, say.
		near = r.unlessOnTheStep(near, r.isWhole(v), units, v)
	case how == "trunc": // It has no step at zero.
		near, r.decides = r.sql("$1 > 0.1 AND $2", units, near), r.decides || v.is(inexact)
	case how != "round" && v.is(inexact): // A difference that is nearly zero is refused as it cancels.
		near, r.decides = r.sql("$1 > 0.1 AND $2", units, near), true
	}
	if how != "round" && how != "trunc" && v.is(inexact) { // A DECIMAL would make zero of it.
		near = r.sql("$1 OR abs($2) BETWEEN 5e-324 AND 1e-17", near, v)
	}
	return r.unless(near, "rounding that rests on the last digits of "+approximate, "round to more places first, or work in float8", v)
}

// unlessOnTheStep narrows a doubt to where a double may not be just what its first 15 digits say. Only those are read.
func (r *rewriter) unlessOnTheStep(near, ends, units, v value) value {
	return r.sql("CASE WHEN $1 THEN NOT ($2 AND $3 < 1e12 AND printf('%.15g', $4) = printf('%.12g', $4)) END", near, ends, units, v)
}

// isWhole is true where a double is a whole number, but for its last bits.
func (r *rewriter) isWhole(v value) value { return r.sql("abs($1 - round($1)) <= 1e-15 * abs($1)", v) }

// mustTie is for values that are sorted or matched where no key can stand for them.
func (r *rewriter) mustTie(values ...value) {
	if !r.groupsByAll && slices.ContainsFunc(values, r.isApproximate) {
		r.undecided("sorting, grouping or matching by")
	}
}
