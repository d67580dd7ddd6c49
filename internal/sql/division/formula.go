package division

import (
	"errors"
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
	// Padded says that the last value may have fewer places in PostgreSQL than it has here.
	Padded Steps = "7"
	// Root and Size replace it by its square root, and by its absolute value.
	Root Steps = "8"
	Size Steps = "9"
	// Variance takes the quotient that gives one, and an operand. If that is 1, the result is the deviation.
	Variance Steps = "0"
)

// OneQuotient divides its two operands.
const OneQuotient = Operand + Operand + Over

// MostSteps fit in a BIGINT.
const MostSteps = 17

// mostLength bounds the digits and the places of each value in a formula.
const mostLength = 400

var (
	// ErrSteps is only for a formula that the dialect did not write.
	ErrSteps = errors.New("a formula's steps do not match its operands")
	// ErrPlaces is for a result that depends on how many places a padded value has.
	ErrPlaces = errors.New("a quotient's digits depend on places that are not known")
	errRoot   = errors.New("cannot take square root of a negative number")
)

// term is a value as PostgreSQL has it.
type term struct {
	digits big.Int
	scale  int
	padded bool
}

// Evaluate works out a whole formula as PostgreSQL does, and fits only the result to a cut, as [Divider.Divide] does.
// The cut's Digits are asked of each quotient that does not end within [Places], and its Least is not used.
func (d *Divider) Evaluate(steps Steps, operands []Number, cut Cut) (Number, error) {
	result, err := d.run(steps, operands, cut.Digits)
	if err != nil {
		return Number{}, err
	}
	n, err := d.keep(d.a.Abs(&result.digits), result.scale, Cut{Places: cut.Places})
	if result.digits.Sign() < 0 {
		n = n.negated()
	}
	return n, err
}

// EvaluateAsDouble gives the nearest to PostgreSQL's value.
func (d *Divider) EvaluateAsDouble(steps Steps, operands []Number) (float64, error) {
	t, err := d.run(steps, operands, 0)
	if err != nil {
		return 0, err
	}
	return t.double(), nil
}

func (t *term) double() float64 {
	double, _ := strconv.ParseFloat(t.digits.String()+"e-"+strconv.Itoa(t.scale), 64) // One that is too large is infinite.
	return double
}

func (d *Divider) run(steps Steps, operands []Number, fewest int) (_ *term, err error) {
	depth := 0
	for i := range len(steps) {
		switch step := steps[i : i+1]; {
		case i >= MostSteps:
			return nil, ErrSteps
		case step == Operand && len(operands) > 0 && depth < len(d.terms):
			err = d.terms[depth].take(operands[0])
			operands, depth = operands[1:], depth+1
		case step == InParts && len(operands) >= len(Parts{}) && depth < len(d.terms):
			err = d.join(&d.terms[depth], Parts(operands))
			operands, depth = operands[len(Parts{}):], depth+1
		case step == Padded && depth > 0:
			d.terms[depth-1].padded = true
		case step == Size && depth > 0:
			d.terms[depth-1].digits.Abs(&d.terms[depth-1].digits)
		case step == Root && depth > 0:
			err = d.squareRoot(&d.terms[depth-1])
		case step == Variance && depth > 1:
			depth--
			err = d.variance(&d.terms[depth-1], d.terms[depth].digits.Sign() != 0)
		case step < Plus || step > Over || depth < 2:
			return nil, ErrSteps
		case step == Over:
			depth--
			err = d.over(&d.terms[depth-1], &d.terms[depth], fewest)
		default:
			depth--
			d.apply(step, &d.terms[depth-1], &d.terms[depth])
		}
		if err != nil {
			return nil, err
		}
		if last := &d.terms[depth-1]; last.scale > mostLength || last.digits.CmpAbs(powers[mostLength]) >= 0 {
			return nil, ErrLarge
		}
	}
	if depth != 1 {
		return nil, ErrSteps
	}
	return &d.terms[0], nil
}

func (t *term) take(n Number) error {
	if n.Text != nil {
		return t.read(*n.Text)
	}
	n.signed(&t.digits)
	t.scale, t.padded = n.Scale, false
	return nil
}

// firmPlaces are the fewest that it surely has in PostgreSQL.
func (t *term) firmPlaces() int {
	if t.padded {
		return 0
	}
	return t.scale
}

// apply and over leave the result in a.
func (d *Divider) apply(step Steps, a, b *term) {
	switch step {
	case Times:
		a.digits.Set(d.scaled.Mul(&a.digits, &b.digits))
		a.scale, a.padded = a.scale+b.scale, a.padded || b.padded
		return
	case Minus:
		b.digits.Neg(&b.digits)
	}
	scale := max(a.scale, b.scale)
	a.digits.Add(d.a.Mul(&a.digits, powers[scale-a.scale]), d.b.Mul(&b.digits, powers[scale-b.scale]))
	a.scale, a.padded = scale, scale > max(a.firmPlaces(), b.firmPlaces())
}

func (d *Divider) over(a, b *term, fewest int) error {
	if b.digits.Sign() == 0 {
		return ErrZero
	}
	negative := a.digits.Sign() != b.digits.Sign()
	d.a.Abs(&a.digits)
	d.b.Abs(&b.digits)
	d.shift = b.scale - a.scale
	least := max(d.places(a.scale, b.scale), a.firmPlaces(), b.firmPlaces())
	a.scale = max(least, a.scale, b.scale)
	if a.padded = a.scale > least; a.scale > mostPlaces {
		return ErrSmall
	}
	if a.padded && !d.ends(least) { // One that ends sooner is the same wherever it is cut.
		return ErrPlaces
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

// squareRoot keeps 16 digits or so, and no fewer places than its operand has.
func (d *Divider) squareRoot(t *term) error {
	weight, _ := d.firstGroup(d.a.Abs(&t.digits), t.scale)
	return d.root(t, max(15-2*weight, t.firmPlaces()))
}

func (d *Divider) variance(t *term, root bool) error {
	if t.digits.Sign() <= 0 {
		t.digits.SetInt64(0)
		t.scale, t.padded = 0, false
	}
	if !root {
		return nil
	}
	return d.root(t, t.firmPlaces())
}

// root rounds to some places.
func (d *Divider) root(t *term, places int) error {
	switch {
	case t.digits.Sign() < 0:
		return errRoot
	case places < t.scale:
		return ErrPlaces
	}
	twice := t.digits.Sqrt(d.scaled.Lsh(d.scaled.Mul(&t.digits, powers[2*places-t.scale]), 2))
	t.digits.Rsh(twice.Add(twice, powers[0]), 1)
	t.scale, t.padded = places, false
	return nil
}
