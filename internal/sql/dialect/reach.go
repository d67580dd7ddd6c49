package dialect

// This file bounds the error of an approximate numeric after a difference.
//
// Its error is some share of its own size, until digits cancel: that of a - b is a share of |a| + |b|, however small the result.
// That size is its reach. Arithmetic, sums and roundings take it into account, and anything else loses it.

import "slices"

type reach struct {
	// size gives a double.
	size func() value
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

// passReach is for v, the result of a call on one operand that has a reach. It is kept through exp and sqrt.
func (c *call) passReach(v, operand value) value {
	template := map[string]string{"exp": "$1 * (1 + $2)", "sqrt": "coalesce($2 / nullif($1, 0), sqrt($2) * 1e7)"}[c.name]
	if template == "" {
		return v
	}
	size := c.takeReach(operand)
	return c.reaching(v, func() value { return c.sql(template, v, size()) }, operand)
}

// withReach is for v, the result of some arithmetic that was not worked out whole.
func (c *call) withReach(v, a, b value) value {
	cancels := c.name == "+" || c.name == "-"
	if !c.isApproximate(v) || !cancels && a.reach == nil && b.reach == nil {
		return v
	}
	ofA, ofB := c.takeReach(a), c.takeReach(b)
	return c.reaching(v, func() value {
		switch c.name {
		case "*":
			return c.sql("$1 * $2", ofA(), ofB())
		case "/":
			return c.sql("$1 * $2 / ($3::DOUBLE * $3::DOUBLE)", ofA(), ofB(), b)
		}
		return c.sql("$1 + $2", ofA(), ofB())
	}, a, b)
}
