package division

import (
	"errors"
	"math"
	"math/big"
	"strconv"
)

// Steps are a formula in postfix order, with a digit for each step: 11514 is a / b * c. They are a number, so that SQL can carry them.
type Steps string

// These are the steps. Plus, Minus, Times and Over each replace the last two values by their result.
const (
	Operand Steps = "1"
	Plus    Steps = "2"
	Minus   Steps = "3"
	Times   Steps = "4"
	Over    Steps = "5"
	// InParts makes one value of four operands, which are its [Parts].
	InParts Steps = "6"
)

// MostSteps fit in a BIGINT.
const MostSteps = 17

// ErrSteps is only for a formula that the dialect did not write.
var ErrSteps = errors.New("a formula's steps do not match its operands")

// term is a value as PostgreSQL has it, of any length.
type term struct {
	digits big.Int
	scale  int
}

// Evaluate works out a whole formula as PostgreSQL does, and fits only the result to a cut, as [Divider.Divide] does.
// The cut's Digits are asked of each quotient that does not end within [Places], and its Least is not used.
func (d *Divider) Evaluate(steps Steps, operands []Number, cut Cut) (Number, error) {
	result, err := d.run(steps, operands, cut.Digits, false)
	if err != nil {
		return Number{}, err
	}
	n, err := d.keep(d.a.Abs(&result.digits), result.scale, Cut{Places: cut.Places})
	if result.digits.Sign() < 0 {
		n = n.negated()
	}
	return n, err
}

// EvaluateAsDouble is as [Divider.asDouble] says.
func (d *Divider) EvaluateAsDouble(steps Steps, operands []Number) (float64, error) {
	return d.asDouble(func(usual bool) (*term, error) { return d.run(steps, operands, 0, usual) })
}

// asDouble gives the nearest to PostgreSQL's value. It gives the next if only so can that be told from the value with the usual places.
func (d *Divider) asDouble(work func(usual bool) (*term, error)) (float64, error) {
	d.unusual = false
	t, err := work(false)
	if err != nil {
		return 0, err
	}
	double := t.double()
	if !d.unusual {
		return double, nil
	}
	own := t.fraction()
	if t, err = work(true); err == nil && t.double() == double && own.Cmp(t.fraction()) != 0 {
		return math.Nextafter(double, math.Inf(own.Cmp(t.fraction()))), nil
	}
	return double, nil
}

func (t *term) fraction() *big.Rat { return new(big.Rat).SetFrac(&t.digits, powers[t.scale]) }

func (t *term) double() float64 {
	double, _ := strconv.ParseFloat(t.digits.String()+"e-"+strconv.Itoa(t.scale), 64) // One that is too large is infinite.
	return double
}

func (d *Divider) run(steps Steps, operands []Number, fewest int, usual bool) (*term, error) {
	depth := 0
	for i := range len(steps) {
		switch step := steps[i : i+1]; {
		case step == Operand && len(operands) > 0 && depth < len(d.terms):
			t := &d.terms[depth]
			operands[0].signed(&t.digits)
			t.scale, operands, depth = operands[0].Scale, operands[1:], depth+1
		case step == InParts && len(operands) >= len(Parts{}) && depth < len(d.terms):
			if err := d.join(&d.terms[depth], Parts(operands)); err != nil {
				return nil, err
			}
			operands, depth = operands[len(Parts{}):], depth+1
		case step < Plus || step > Over || depth < 2 || i >= MostSteps:
			return nil, ErrSteps
		case step == Over:
			depth--
			if err := d.over(&d.terms[depth-1], &d.terms[depth], fewest, usual); err != nil {
				return nil, err
			}
		default:
			depth--
			d.apply(step, &d.terms[depth-1], &d.terms[depth])
		}
	}
	if depth != 1 {
		return nil, ErrSteps
	}
	return &d.terms[0], nil
}

// apply and over leave the result in a.
func (d *Divider) apply(step Steps, a, b *term) {
	switch step {
	case Times:
		a.digits.Set(d.scaled.Mul(&a.digits, &b.digits))
		a.scale += b.scale
		return
	case Minus:
		b.digits.Neg(&b.digits)
	}
	scale := max(a.scale, b.scale)
	a.digits.Add(d.a.Mul(&a.digits, powers[scale-a.scale]), d.b.Mul(&b.digits, powers[scale-b.scale]))
	a.scale = scale
}

func (d *Divider) over(a, b *term, fewest int, usual bool) error {
	if b.digits.Sign() == 0 {
		return ErrZero
	}
	negative := a.digits.Sign() != b.digits.Sign()
	d.a.Abs(&a.digits)
	d.b.Abs(&b.digits)
	d.shift = b.scale - a.scale
	a.scale = max(d.places(a.scale, b.scale, usual), a.scale, b.scale)
	if a.scale > mostPlaces {
		return ErrSmall
	}
	digits := a.digits.Set(d.rounded(a.scale))
	if past := a.scale - Places; fewest > 0 && past > 0 && digits.Cmp(powers[past+fewest-1]) < 0 && d.rest.Rem(digits, powers[past]).Sign() != 0 {
		return ErrSmall
	}
	if negative {
		digits.Neg(digits)
	}
	return nil
}
