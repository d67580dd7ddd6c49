package dialect

// This file bounds the error of an approximate numeric after a difference.
//
// Its error is some share of its own size, until digits cancel: that of a - b is a share of |a| + |b|, however small the result.
// That size is its reach. Arithmetic, sums and roundings take it into account, and anything else loses it.

import (
	"slices"
	"strings"
)

type reach struct {
	// size gives a double.
	size func() value
	// counts are those of the sums of doubles that it comes of.
	counts []value
	// taken says that whatever uses the value has allowed for this.
	taken bool
	// hides says that it is of an operand which may have lost one of its own.
	hides bool
}

// reaching gives a reach to v, which is made of some operands. It is lost unless something takes it.
func (r *rewriter) reaching(v value, size func() value, operands ...value) value {
	v.reach = &reach{size: size, hides: slices.ContainsFunc(operands, func(operand value) bool {
		if operand.reach != nil {
			return operand.reach.hides
		}
		return operand.formula == nil && operand.kind().drifts
	})}
	for _, operand := range operands {
		if operand.reach != nil {
			v.reach.counts = append(v.reach.counts, operand.reach.counts...)
		}
	}
	r.reaches = append(r.reaches, v.reach)
	return v
}

// takeReach returns v's, or else its own size. The caller must allow for it.
func (r *rewriter) takeReach(v value) func() value {
	if v.reach != nil {
		v.reach.taken = true
		return v.reach.size
	}
	return func() value {
		if v.kind().isCut() { // Its places do not grow as it shrinks.
			return r.sql("abs($1::DOUBLE) + "+tooSmall+"::DOUBLE", v)
		}
		return r.sql("abs($1::DOUBLE)", v)
	}
}

// loseReach is for a result whose reach is not worked out.
func (r *rewriter) loseReach(of value) { r.reaching(of, nil, of) }

// hasLostReach reports whether some value may have a larger error than its reach says. It does not change within a pass, so a group is written alike everywhere.
func (r *rewriter) hasLostReach() bool {
	r.goesByReach = true
	return r.lostReach
}

// findLostReaches looks at those of the last pass.
func (r *rewriter) findLostReaches() {
	for _, one := range r.reaches {
		if r.goesByReach && !one.taken {
			r.lostTwice = r.lostTwice || r.lostReach && one.hides
			r.lostReach = true
		}
	}
}

// shareOfError returns the share of its reach by which a value with no full form may be off.
// One lost reach is allowed for, by refusing differences that cancel much. Two in a row are not, nor is any in a DECIMAL.
func (r *rewriter) shareOfError(v value) string {
	switch lost := r.hasLostReach(); {
	case lost && (r.lostTwice || v.is(exact)):
		r.undecided("rounding or testing, after a difference,")
	case lost:
		r.decides = true
		return "2e-9"
	case r.powers:
		return "2e-13" // Its exponent is at most mostExponent.
	}
	return "1e-14"
}

// leastLeft is the share of its operands that a difference must keep.
func (r *rewriter) leastLeft() string {
	if r.powers && r.lostReach {
		return "1e-4"
	}
	return mostCancelled
}

// magnifier takes a reach as a multiple of some size. It changes no multiple below 1e10 by much, and soars where the error could be near that size.
func (r *rewriter) magnifier(multiple value) value {
	return r.sql("1e11::DOUBLE * sinh($1 / 1e11::DOUBLE)", multiple)
}

// passReach is for v, the result of a root, a power or a logarithm. A root keeps its operand's reach, and a power magnifies the error of any double.
func (c *call) passReach(v value) value {
	first, last := c.args[0], c.args[len(c.args)-1]
	errs := func(operand value) bool { return operand.reach != nil || operand.is(inexact) }
	var size func() value
	switch {
	case c.name == "sqrt" && first.reach != nil:
		of := c.takeReach(first)
		size = func() value { return c.sql("coalesce($2 / nullif($1, 0), sqrt($2) * 1e7)", v, of()) }
	case c.name == "sqrt" || strings.HasPrefix(c.name, "l") || !slices.ContainsFunc(c.args, errs):
		return v
	case c.name == "exp":
		of := c.takeReach(last)
		size = func() value { return c.sql("$1 * (1 + $2)", v, c.magnifier(of())) }
	default:
		ofBase, ofExponent := c.takeReach(first), c.takeReach(last)
		size = func() value {
			base := c.sql("nullif(abs($1::DOUBLE), 0)", first)
			multiple := c.magnifier(c.sql("greatest(abs($1::DOUBLE), 1) * $2 / $3 + abs(ln($3)) * $4", last, ofBase(), base, ofExponent()))
			return c.sql("coalesce(abs($1) * $2, CASE WHEN $3 > 0 THEN pow($3 * 1e-8, $4::DOUBLE) * 1e14 END, 0)", v, multiple, ofBase(), last)
		}
	}
	return c.reaching(v, size, c.args...)
}

// reachOfLogarithm allows for the double nearest to an operand, whose error does not shrink as the operand nears 1. Only an exact 1 has none.
func (c *call) reachOfLogarithm(v value) value {
	last := c.args[len(c.args)-1]
	slack := c.sql("0.1::DOUBLE")
	if last.is(integer|exact) && !last.kind().drifts && !last.kind().recut {
		slack = c.sql("0.1::DOUBLE * ($1 <> 1)::INTEGER", last)
	}
	if len(c.args) == 2 {
		slack = c.sql("($1 + 0.1::DOUBLE * abs($2)) / abs(ln($3::DOUBLE))", slack, v, c.args[0])
	}
	return c.sql("abs($1) + $2", v, slack)
}

// withReachOfSum is for v, the sum or the average of an item. Each addition of doubles may lose 1.2e-16 of the total.
func (c *call) withReachOfSum(v, item value) value {
	size := c.takeReach(item)
	if !item.is(inexact) {
		return c.reaching(v, func() value { return c.with(c.name, size()) }, item)
	}
	count := c.with("count", item)
	each := "0.012" // That loss, over the share of error.
	if c.lostReach {
		each = "6e-8"
		v = c.unlessWhenLost(c.sql("$1 > 1e7", count), "rounding or testing a sum of over ten million of "+approximate, v)
	} else if c.powers {
		each = "6e-4"
	}
	v = c.reaching(v, func() value { return c.sql("$1 * (1 + "+each+"::DOUBLE * $2)", c.with(c.name, size()), count) }, item)
	v.reach.counts = append(v.reach.counts, count)
	return v
}

// unlessWhenLost refuses a double whose error could be too large for a statement that loses a reach.
func (r *rewriter) unlessWhenLost(tooLarge value, what string, v value) value {
	if r.lostReach && r.careful {
		checked := r.unless(tooLarge, what, roundOrFloat, v)
		v.node, v.size = checked.node, checked.size
	}
	return v
}

// withReach is for v, the result of some arithmetic that was not worked out whole.
func (c *call) withReach(v, a, b value) value {
	cancels := c.name == "+" || c.name == "-"
	if !c.isApproximate(v) || !cancels && a.reach == nil && b.reach == nil {
		return v
	}
	ofA, ofB := c.takeReach(a), c.takeReach(b)
	size := func() value {
		switch c.name {
		case "*":
			return c.sql("$1 * $2", ofA(), ofB())
		case "/":
			divisor := c.sql("abs($1::DOUBLE)", b)
			return c.sql("$1 / $2 * $3", ofA(), divisor, c.magnifier(c.sql("$1 / $2", ofB(), divisor)))
		}
		return c.sql("$1 + $2", ofA(), ofB())
	}
	v = c.reaching(v, size, a, b)
	if cancels && v.is(inexact) && c.lostReach && (a.reach != nil || b.reach != nil) { // Differences in a row may cancel no more than one may, and long sums less.
		left := c.sql("0.5::DOUBLE * " + c.leastLeft())
		for _, count := range v.reach.counts {
			left = c.sql("greatest($1, 6e-8::DOUBLE * $2)", left, count)
		}
		v = c.unlessWhenLost(c.sql("abs($1) < $2 * $3", v, left, size()), cancelled, v)
	}
	return v
}
