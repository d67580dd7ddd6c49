package dialect

// This file refuses to decide by last digits that may not be PostgreSQL's.
//
// A numeric root, power, logarithm or deviation is a double here, and a quotient has other places than there.
// One that comes straight from short, exact numbers is steady: equal values are equal here too. Further arithmetic makes it drift.
// A comparison is refused at a row where its sides are too near to call, and a double that drifts is refused as a key whose ties count.

import (
	"fmt"
	"math/big"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const (
	approximate  = "a numeric root, power, logarithm, deviation or quotient"
	roundOrFloat = "round it first, as in round(x, 6), or work in float8"

	// doubleDigits are those that a double keeps, and steadyDigits those of a number whose root or logarithm still tells it from the next.
	doubleDigits, steadyDigits = 15, 12
	// A difference may cancel six of a double's digits. Eight can still be compared, which is all that PostgreSQL keeps of a large deviation.
	mostCancelled, tooNear = "1e-6", "1e-8"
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

// isDoubtful reports whether a value's last digits may decide a comparison otherwise than in PostgreSQL.
func (r *rewriter) isDoubtful(v, other value) bool {
	_, own := v.kind().digits()
	_, scale := other.kind().digits()
	switch k := v.kind(); {
	case !other.is(integer | numeric):
		return false
	case k.is(inexact):
		return v.node.Class() != "CONSTANT" || k != other.kind()
	case k.is(exact):
		return k.drifts || k.isCut() && scale > doubleDigits && (!other.kind().rounded || r.cutsAgain || scale != own)
	}
	return false
}

// tooNearToCall is true where two numerics agree to some share of their size, and are not surely equal.
func (r *rewriter) tooNearToCall(a, b value, share string) value {
	x, y := r.to(doubleKind, a), r.to(doubleKind, b)
	if classOf(a, b)&inexact == 0 { // A quotient's places do not shrink with a difference.
		return r.sql("$1 <> $2 AND abs($3 - $4) < 1e-14 * greatest(abs($3), 1)", a, b, x, y)
	}
	near := r.sql("abs($1 - $2) < "+share+" * abs($1)", x, y)
	if a.kind().drifts || b.kind().drifts {
		return near
	}
	unsure := r.sql("$1 <> $2", x, y)
	for _, v := range []value{a, b} {
		if !v.is(inexact) { // A long number may be only the first digits of the other.
			unsure = r.sql("$1 OR $2", unsure, r.isLong(v, steadyDigits))
		}
	}
	return r.sql("CASE WHEN $1 THEN $2 END", near, unsure)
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
		case left.kind().item().is(inexact), other.kind().item().is(inexact):
			return r.refuse("a comparison of arrays of "+approximate, roundOrFloat)
		case r.isDoubtful(left, other), r.isDoubtful(other, left):
			r.decides = r.decides || classOf(left, other)&inexact != 0
			doubts = append(doubts, r.tooNearToCall(left, other, tooNear))
		}
	}
	if doubts == nil {
		return left
	}
	return r.unless(r.conjoin("OR", doubts), "a comparison that rests on the last digits of "+approximate, roundOrFloat, left)
}

// mustMatchUnseen is for a comparison with values that no expression can name, such as those of a subquery.
func (r *rewriter) mustMatchUnseen(left value, items kind) {
	item := typed(syntax.Column("item"), items)
	if !r.approximates || left.isOpen() || classOf(left, item)&inexact == 0 || !r.isDoubtful(left, item) && !r.isDoubtful(item, left) {
		return
	}
	// The first run has refused all but quotients.
	if r.decides = true; r.numerics == InDecimals || left.kind().drifts || items.drifts {
		r.refuse("a search among values of "+approximate, roundOrFloat)
	}
}

// unlessCancelled returns a sum or a difference, in which a and b may cancel.
func (r *rewriter) unlessCancelled(a, b, result value) value {
	if !r.careful {
		return result
	}
	return r.unless(r.tooNearToCall(a, b, mostCancelled), "sorting or testing a difference that cancels the digits of "+approximate, roundOrFloat, result)
}

// offTheStep returns a numeric that some function is about to round to some places, unless it drifts and is too near to a step to call.
func (r *rewriter) offTheStep(v value, how string, scale int) value {
	r.rounds = r.rounds || r.approximates && v.is(inexact)
	endless := v.is(inexact) && how == "round" && (r.roots && v.forRounding == nil || scale > surePlaces)
	if !v.is(numeric) || !v.kind().drifts && !endless {
		return v
	}
	units := r.sql(fmt.Sprintf("abs($1::DOUBLE) * 1e%d", max(scale, -mostDigits)), v)
	step := r.sql("round($1)", units)
	if how == "round" {
		step = r.sql("floor($1) + 0.5", units)
	}
	near := r.sql("abs($1 - $2) < greatest(1e-9, 1e-14 * $1)", units, step)
	switch {
	case v.is(exact): // It has the digits to tell, at any size. One that ends on the step has not been cut.
		gap := r.sql(fmt.Sprintf("abs($1 - round($1, $2))::DOUBLE * 1e%d", max(scale, -mostDigits)), v, whole(scale+1))
		near = r.sql("CASE WHEN $1 THEN $2 BETWEEN 5e-324 AND 1e-9 END", near, gap)
		if how == "trunc" { // It has no step at zero.
			near = r.sql("$1 > 0.1 AND $2", units, near)
		}
	case !v.kind().drifts: // One of few digits that seems to lie on a half does so, as sqrt(2.25) does.
		near = r.sql("$1 > 1e6 AND $2", units, near)
	case how != "round": // A difference that is nearly zero is refused as it cancels.
		near, r.decides = r.sql("$1 > 0.1 AND $2", units, near), true
	}
	return r.unless(near, "rounding that rests on the last digits of "+approximate, "round to more places first, or work in float8", v)
}

// mustTie is for keys whose ties decide an answer, as those of groups do.
func (r *rewriter) mustTie(keys ...value) {
	for _, key := range keys {
		if r.sorts(key) && key.kind().drifts {
			r.refuse("grouping, ranking or a further sort key after arithmetic on "+approximate, roundOrFloat)
		}
	}
}

// mustSort lets the last key drift, since its ties may come in any order.
func (r *rewriter) mustSort(keys ...value) {
	if len(keys) > 0 {
		r.mustTie(keys[:len(keys)-1]...)
		r.sorts(keys[len(keys)-1])
	}
}

// sorts notes a key, and reports whether it is a numeric that is computed as a double.
func (r *rewriter) sorts(key value) bool {
	double := r.approximates && (key.is(inexact) || key.kind().item().is(inexact))
	r.decides = r.decides || double
	return double
}
