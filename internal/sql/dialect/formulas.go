package dialect

// This file keeps arithmetic on a quotient whole, so that it is worked out with all of PostgreSQL's places. Only its result is cut to a DECIMAL's.
// A value's own formula goes on through sum, avg, nullif and a subquery's column, and is used to round it. Past those it has only the form that full.go gives it.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/division"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// formula's operands have just the places that they do in PostgreSQL.
type formula struct {
	steps    division.Steps
	operands []value
	// ofOneQuotient marks the text of one.
	ofOneQuotient bool
	// key, if set, is how its key must be written.
	key *value
}

func (f *formula) isOneQuotient() bool { return f.steps == division.OneQuotient || f.ofOneQuotient }

var steps = map[string]division.Steps{"+": division.Plus, "-": division.Minus, "*": division.Times, "/": division.Over}

// joined returns nil if a side has no formula and cannot be an operand, or if the whole would be too long.
func joined(a value, step division.Steps, b value) *formula {
	var f formula
	for _, side := range []value{a, b} {
		switch k := side.kind(); {
		case side.formula != nil:
			f.steps, f.operands = f.steps+side.formula.steps, slices.Concat(f.operands, side.formula.operands)
		case k.is(integer|exact) && !k.rounded && !k.padded:
			f.steps, f.operands = f.steps+division.Operand, append(f.operands, side)
		default:
			return nil
		}
	}
	if f.steps += step; step == "" || len(f.steps) > division.MostSteps {
		return nil
	}
	return &f
}

// workOut fails if a quotient in the formula would keep fewer than some digits.
func (r *rewriter) workOut(f *formula, scale, fewest int) value {
	digits := r.callOn(duck.Formula, f, scale, fewest)
	r.cuts = true
	return r.sql(fmt.Sprintf("$1 * .%0*d", scale, 1), digits).as(decimalKind(mostDigits, scale).roundedIf(true))
}

func (r *rewriter) callOn(function string, f *formula, scale, fewest int) value {
	steps, _ := strconv.ParseInt(string(f.steps), 10, 64)
	arguments := []value{whole(scale), whole(fewest), typed(syntax.Integer(steps), bigintKind)}
	for _, operand := range f.operands {
		switch {
		case operand.items != nil:
			arguments = append(arguments, operand.items...)
		case operand.is(text):
			arguments = append(arguments, operand)
		default:
			arguments = append(arguments, r.divisible(operand))
		}
	}
	return r.call(function, arguments...)
}

// inParts returns the formula of a value whose every digit is in some [division.Parts].
func inParts(parts []value) *formula {
	operand := value{items: parts}.as(roundedKind)
	return &formula{steps: division.InParts, operands: []value{operand}}
}

// partsOf takes them out of the result of [duck.FormulaInParts].
func (r *rewriter) partsOf(all value) (parts []value) {
	for _, name := range duck.PartNames {
		parts = append(parts, r.call("struct_extract", all, quoted(name)).as(hugeintKind))
	}
	return parts
}

// fitsParts reports whether [division.Parts] hold a value's own formula, unless a quotient is below 1e-12.
func fitsParts(f *formula) bool {
	const ofQuotient = 28
	var stack []int
	operands := f.operands
	for i := range len(f.steps) {
		switch step, top := f.steps[i:i+1], len(stack)-1; step {
		case division.Operand, division.InParts:
			_, scale := operands[0].kind().digits()
			if step == division.InParts || operands[0].is(text) {
				scale = ofQuotient
			}
			stack, operands = append(stack, scale), operands[1:]
		case division.Times:
			stack = append(stack[:top-1], stack[top-1]+stack[top])
		default:
			stack = append(stack[:top-1], max(stack[top-1], stack[top], ofQuotient))
		}
	}
	return stack[0] <= division.PartsPlaces
}

// summed gives v, which is the sum or the average of the call's argument, its formula or its full form.
func (c *call) summed(v value) value {
	item := c.args[0]
	if c.node.Is("distinct") || !item.kind().rounded || !c.isRepeatable(item) {
		return v
	}
	v = v.inFull(func() *formula {
		f := c.fullOf(item)
		if f == nil {
			return nil
		}
		if sum := c.sumByOneDivisor(item); sum != nil && c.name == "avg" {
			return c.apply(division.Over, sum, operand(c.with("count", item).as(bigintKind)))
		} else if sum != nil {
			return sum
		}
		parts := c.partsOf(c.callOn(duck.FormulaInParts, f, 0, 0))
		if c.name != "avg" {
			return c.sumOfParts(parts)
		}
		count := c.with("count", parts[0]).as(bigintKind) // DuckDB works out the parts once for all the aggregates.
		return c.apply(division.Over, c.sumOfParts(parts), operand(count))
	})
	if v.formula = nil; item.lacksDigits() && fitsParts(item.formula) {
		v.formula = v.full()
	}
	return v
}

// sumByOneDivisor is for items such as ms / 1000.0, and gives nil for others. Those have all of their digits, so their sum lacks only its places.
// It has the places of the quotient of the smallest dividend, where a zero counts as a 1.
func (c *call) sumByOneDivisor(item value) *formula {
	f := item.formula
	if f == nil || f.steps != division.OneQuotient || c.isApproximate(item) || positiveLiteral(f.operands[1]) == nil || f.operands[0].is(text) {
		return nil
	}
	dividend := c.divisible(f.operands[0])
	if dividend.is(int8) { // The least BIGINT has no absolute value.
		dividend = c.to(hugeintKind, dividend)
	} else if dividend.is(integer) {
		dividend = c.to(bigintKind, dividend)
	}
	smallest := c.with("min", c.sql("CASE WHEN $1 = 0 THEN 1 ELSE abs($1) END", dividend))
	zero := c.apply(division.Times, c.apply(division.Over, operand(smallest), operand(f.operands[1])), operand(whole(0)))
	return c.apply(division.Plus, c.apply(division.Padded, operand(c.with("sum", item))), zero)
}

func (c *call) sumOfParts(parts []value) *formula {
	for i, aggregate := range []string{"sum", "sum", "sum", "max"} {
		parts[i] = c.with(aggregate, parts[i]).as(hugeintKind)
	}
	return inParts(parts)
}

// withFormula notes a value's formula. A double is worked out by that if it has a sum or a difference, which could cancel its digits.
func (r *rewriter) withFormula(v value, f *formula) value {
	if f != nil && v.is(inexact) && strings.ContainsAny(string(f.steps), string(division.Plus+division.Minus)) {
		v = r.callOn(duck.FormulaAsDouble, f, 0, 0).as(v.kind())
		for _, operand := range f.operands {
			v = r.unlessLong(operand, v)
		}
	}
	v.formula = f
	return v
}

// extending returns the result of some arithmetic, which has the type that stepwise gives it.
func (c *call) extending(a, b value, stepwise func(a, b value) value) value {
	v := stepwise(a, b)
	if step := steps[c.name]; step != "" && v.kind().rounded {
		v = v.inFull(func() *formula { return c.apply(step, c.fullOf(a), c.fullOf(b)) })
	}
	f := joined(a, steps[c.name], b)
	if f == nil || a.formula == nil && b.formula == nil {
		if a.formula != nil || b.formula != nil {
			v.formula = nil
		}
		return c.withReach(v, a, b)
	}
	if _, scale := v.kind().digits(); v.kind().isCut() {
		v = c.workOut(f, scale, division.SureDigits)
	}
	return c.withFormula(v, f)
}

// lacksDigits reports whether a value's formula can give more of PostgreSQL's than it has.
func (v value) lacksDigits() bool { return v.formula != nil && (v.is(inexact) || v.kind().isCut()) }

// toBeRounded returns a value that some function rounds to some places just as PostgreSQL does v, or refuses at a row where that is not known.
func (r *rewriter) toBeRounded(v value, how string, scale int) value {
	size := r.takeReach(v)
	kept := min(max(scale, 0)+places-surePlaces, mostDigits-1)
	if v.lacksDigits() && (scale > surePlaces || !v.formula.isOneQuotient()) {
		return r.workOut(v.formula, kept, 0)
	}
	r.rounds = r.rounds || r.approximates && v.is(inexact)
	own := v
	if v.forRounding != nil && scale <= surePlaces {
		own = v.forRounding(how, scale)
	}
	if !r.isApproximate(own) || !own.is(numeric) || own.kind().isOnlyCut() && scale <= surePlaces {
		return own
	}
	if own.is(exact) && !v.kind().drifts && scale <= surePlaces && r.numerics == InDecimals {
		// Its full form could take an average off the scan. The run in doubles has that, for the rare row that needs it.
		units, gap := r.toStep(own, how, scale)
		return r.unlessSmall(r.sql("$1 >= 1e13 OR CASE WHEN $2 < 1e-14 * $1 THEN $3 <> round($3, $4) END", units, gap, own, whole(scale+1)), own)
	}
	f := r.decidingForm(v)
	switch {
	case f == nil:
		return r.offTheStep(v, size(), how, scale)
	case scale > surePlaces, r.hasLostReach():
		return r.workOut(f, kept, 0)
	}
	_, gap := r.toStep(own, how, scale)
	own = r.exactly(own)
	_, has := own.kind().digits()
	inFull := r.workOut(f, has, 0)
	return r.sql("CASE WHEN $2 < 1e-4 + 1e-9 * $1 THEN $3 ELSE $4 END", r.inUnits(size(), scale), gap, inFull, own).as(inFull.kind())
}
