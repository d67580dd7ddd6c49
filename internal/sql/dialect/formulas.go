package dialect

// This file keeps arithmetic on a quotient whole, so that it is worked out with all of PostgreSQL's places. Only its result is cut to a DECIMAL's.
// A formula goes on through sum, avg and nullif. It ends at any other call, and at a column that carried.go cannot carry. Arithmetic after that drifts, and is guarded as doubt.go says.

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
	// ofOneQuotient marks the parts of one.
	ofOneQuotient bool
}

func (f *formula) isOneQuotient() bool { return f.steps == oneQuotient || f.ofOneQuotient }

const oneQuotient = division.Operand + division.Operand + division.Over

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
	return r.sql(fmt.Sprintf("$1 * .%0*d", scale, 1), digits).as(decimalKind(mostDigits, scale).roundedIf(true))
}

func (r *rewriter) callOn(function string, f *formula, scale, fewest int) value {
	steps, _ := strconv.ParseInt(string(f.steps), 10, 64)
	arguments := []value{whole(scale), whole(fewest), typed(syntax.Integer(steps), bigintKind)}
	for _, operand := range f.operands {
		if operand.items != nil {
			arguments = append(arguments, operand.items...)
		} else {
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

// fitsParts reports whether v has more digits in its formula, and [division.Parts] hold them unless a quotient is below 1e-12.
func (r *rewriter) fitsParts(v value) bool {
	if !v.lacksDigits() {
		return false
	}
	const ofQuotient = 28
	var stack []int
	operands := v.formula.operands
	for i := range len(v.formula.steps) {
		switch step, top := v.formula.steps[i:i+1], len(stack)-1; step {
		case division.Operand:
			_, scale := operands[0].kind().digits()
			stack, operands = append(stack, scale), operands[1:]
		case division.InParts:
			stack, operands = append(stack, ofQuotient), operands[1:]
		case division.Times:
			stack = append(stack[:top-1], stack[top-1]+stack[top])
		default:
			stack = append(stack[:top-1], max(stack[top-1], stack[top], ofQuotient))
		}
	}
	return stack[0] <= division.PartsPlaces && r.isRepeatable(v)
}

// formulaOfSum returns that of the sum of the call's argument, or nil.
func (c *call) formulaOfSum() *formula {
	if c.node.Is("distinct") || !c.fitsParts(c.args[0]) {
		return nil
	}
	parts := c.partsOf(c.callOn(duck.FormulaInParts, c.args[0].formula, 0, 0))
	for i, aggregate := range []string{"sum", "sum", "sum", "max"} {
		parts[i] = c.with(aggregate, parts[i]).as(hugeintKind)
	}
	return inParts(parts)
}

// withFormula notes a value's formula. A steady double that decides is worked out by that, so that it ties as in PostgreSQL.
// So is one with a sum or a difference, which could cancel its digits.
func (r *rewriter) withFormula(v value, f *formula) value {
	if f != nil && v.is(inexact) && (r.careful && !v.kind().drifts || strings.ContainsAny(string(f.steps), string(division.Plus+division.Minus))) {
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
	cutsAgain := c.cutsAgain
	v := stepwise(a, b)
	if a.formula == nil && b.formula == nil {
		return v
	}
	f := joined(a, steps[c.name], b)
	if _, scale := v.kind().digits(); f != nil && v.kind().isCut() {
		v, c.cutsAgain = c.workOut(f, scale, division.SureDigits), cutsAgain
	}
	return c.withFormula(v, f)
}

// lacksDigits reports whether a value's formula can give more of PostgreSQL's than it has.
func (v value) lacksDigits() bool { return v.formula != nil && (v.is(inexact) || v.kind().isCut()) }

// toBeRounded returns a value that some function rounds to some places just as PostgreSQL does v, or refuses at a row where that is not known.
func (r *rewriter) toBeRounded(v value, how string, scale int) value {
	if v.lacksDigits() && (scale > surePlaces || !v.formula.isOneQuotient()) {
		return r.workOut(v.formula, min(max(scale, 0)+places-surePlaces, mostDigits-1), 0)
	}
	if v = r.offTheStep(v, how, scale); v.forRounding == nil || scale > surePlaces {
		return v
	}
	return v.forRounding(how, scale)
}

// compareByFormula goes by the sign of the difference, where the sides' own digits may be too few.
func (r *rewriter) compareByFormula(operator string, a, b value) (_ value, ok bool) {
	if !a.lacksDigits() && !b.lacksDigits() || operator == "COMPARE_DISTINCT_FROM" || operator == "COMPARE_NOT_DISTINCT_FROM" {
		return value{}, false
	}
	f, doubtful := joined(a, division.Minus, b), r.isDoubtful(a, b) || r.isDoubtful(b, a)
	if f == nil || !doubtful && (!a.lacksDigits() || !b.lacksDigits()) {
		return value{}, false
	}
	v := r.comparison(operator, r.workOut(f, places-surePlaces, 0), whole(0))
	if operator == "COMPARE_EQUAL" && !doubtful { // A join needs the sides apart.
		v = r.conjoin("AND", []value{r.comparison(operator, a, b), v})
	}
	return v, true
}
