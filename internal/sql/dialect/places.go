package dialect

// This file cuts a quotient where PostgreSQL does, so that two tie here just if they do there.
//
// PostgreSQL writes numbers in groups of four digits, and guesses from the first group of each operand how many whole groups
// the quotient has. It keeps 16 places, four fewer for each such group past the first, and never fewer than an operand has.
// So 4 / 3.0 has 16 places, and 16000 / 12000.0 has 20.

import (
	"fmt"
	"strings"
)

const (
	// truePlaces are the most that PostgreSQL gives a quotient of leastTrue or more. They leave room for one below mostTrue.
	truePlaces, leastTrue, mostTrue = 24, "2.1e-8", "9.9e13"
	// mostOperandPlaces leaves room to divide in 128 bits.
	mostOperandPlaces = 8
)

// plainSpans have the sizes of quotients whose places do not depend on their operands, the commonest last.
var plainSpans = []struct {
	sizes  string
	places int
}{{"20001 AND 99999999", 12}, {"0.000201 AND 0.99999", 20}, {"2.00001 AND 9999.99", 16}}

// hasKnownPlaces reports whether an operand's type tells all that PostgreSQL's division takes from its places.
// A quotient below mostTrue gets four places in any case.
func hasKnownPlaces(v value) bool {
	_, scale := v.kind().digits()
	return !v.kind().rounded && scale <= mostOperandPlaces && (!v.kind().padded || scale <= 4)
}

// trueQuotient is PostgreSQL's value to its last digit. It asks for doubles where that does not fit.
func (r *rewriter) trueQuotient(a, b value) value {
	_, aScale := a.kind().digits()
	_, bScale := b.kind().digits()
	scale := max(aScale, bScale)
	x, y := r.units(a, scale), r.units(b, scale)

	zeros := quoted(strings.Repeat("0", (4-scale%4)%4)) // Groups start at the point.
	kept := r.sql(fmt.Sprintf(`least(%d, greatest(%d, 16 - 4 * ((strlen($1) - 1) // 4 - (strlen($2) - 1) // 4
		- (left($1, (strlen($1) - 1) %% 4 + 1)::INTEGER <= left($2, (strlen($2) - 1) %% 4 + 1)::INTEGER)::INTEGER)))`, truePlaces, scale),
		r.sql("$1::VARCHAR || $2", x, zeros), r.sql("$1::VARCHAR || $2", y, zeros))
	const cut = "($1 * $3 + $2 // 2) // $2 * $4"
	digits := r.sql(cut, x, y, r.tenTo(kept), r.tenTo(r.sql("$1 - $2", whole(truePlaces), kept)))
	// To read first digits is slow, and they matter only just above a power of 10,000.
	size := r.sql("abs($1 / $2)", r.to(doubleKind, a), r.to(doubleKind, b))
	for _, span := range plainSpans {
		fast := r.sql(cut, x, y, r.tenTo(whole(span.places)), r.tenTo(whole(truePlaces-span.places)))
		digits = r.sql("CASE WHEN $1 BETWEEN "+span.sizes+" THEN $2 ELSE $3 END", size, fast, digits)
	}
	digits = r.sql("CASE WHEN $1 = 0 THEN 0 ELSE $2 END", size, digits)
	k := decimalKind(mostDigits, truePlaces).roundedIf(true)
	v := r.sql("CAST(CAST($1 * sign($2) * sign($3) AS DECIMAL(38, 0)) * 0."+strings.Repeat("0", truePlaces-1)+"1 AS "+k.duck+")", digits, a, b)

	tooLong := fmt.Sprintf("abs($2) >= 1e%d OR abs($1) >= 1e%d OR $1 <> 0 AND $2 <> 0 AND abs($1 / $2) NOT BETWEEN %s AND %s", 17-scale, 29-scale, leastTrue, mostTrue)
	return r.unlessSmall(r.sql(tooLong, r.to(doubleKind, a), r.to(doubleKind, b)), v.as(k))
}

// tenTo is exact. DuckDB's pow works in doubles.
func (r *rewriter) tenTo(power value) value { return r.sql("('1' || repeat('0', $1))::HUGEINT", power) }

// units returns the size of an exact number, in units of the last of some places.
func (r *rewriter) units(v value, scale int) value {
	if _, has := v.kind().digits(); has > 0 {
		return r.sql(fmt.Sprintf("abs(CAST(CAST($1 AS DECIMAL(38, %d)) * 1%s AS HUGEINT))", has, strings.Repeat("0", scale)), v)
	}
	return r.sql("abs(CAST($1 AS HUGEINT) * 1"+strings.Repeat("0", scale)+")", v)
}

// restsOn notes values that the statement sorts, groups, tests or rounds.
func (r *rewriter) restsOn(values ...value) {
	for _, v := range values {
		r.decidesByCut = r.decidesByCut || r.cuts && !v.isOpen() && (v.kind().isCut() || v.kind().item().isCut())
	}
}

// cutPlaces are those of a quotient in a DECIMAL.
func (r *rewriter) cutPlaces() int {
	if r.trueCuts {
		return truePlaces
	}
	return places
}
