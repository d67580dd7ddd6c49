// Package division works out quotients and deviations of exact numbers as PostgreSQL does. Every DuckDB has it as functions, and the scan calls it too.
//
// PostgreSQL writes a number in groups of four digits, and guesses from each operand's first group how many whole groups the quotient has.
// It keeps 16 places, four fewer for each such group past the first, and never fewer than an operand has.
// So 4 / 3.0 has 16 places, 16000 / 12000.0 has 20, and the two are not equal.
package division

import (
	"errors"
	"math"
	"math/big"
	"math/bits"
)

const (
	// MostDigits is what a DECIMAL holds.
	MostDigits = 38
	// Places are those that a quotient is kept to. They leave room for any BIGINT.
	Places = 18
	// SureDigits are more than a double keeps. A quotient of 0.001 has just as many.
	SureDigits = 16
)

// Number is a signed integer of 128 bits, whose last Scale digits come after the point.
type Number struct {
	High, Low uint64
	Scale     int
	// Text, if set, has a formula's operand instead, as a numeral or as [Divider.AppendText] writes it.
	Text *string
}

// These reach users as DuckDB's messages.
var (
	ErrZero  = errors.New("division by zero")
	ErrLarge = errors.New("a quotient or a deviation is too large for a DECIMAL(38)")
	ErrSmall = errors.New("a quotient is too small for a DECIMAL(38)")
)

// Cut says how a quotient is kept. Its numbers are from 0 to [MostDigits].
type Cut struct {
	// Least is the most places that an operand has in PostgreSQL.
	Least int
	// Places is the result's scale.
	Places int
	// Digits, if not 0, is the fewest that a quotient other than zero may be left with.
	Digits int
}

// mostPlaces bounds a quotient within a formula, so that powers reach past any that the rest can need.
const mostPlaces = 100

var powers = func() (of [1024]*big.Int) {
	of[0] = big.NewInt(1)
	for i := 1; i < len(of); i++ {
		of[i] = new(big.Int).Mul(of[i-1], big.NewInt(10))
	}
	return of
}()

// Divider only keeps memory from one quotient to the next. Its zero value is ready, for one goroutine.
type Divider struct {
	// a and b are the operands' sizes, and shift is how many more places b has.
	a, b  big.Int
	shift int

	scaled, quotient, rest, kept big.Int
	terms                        [MostSteps/2 + 1]term
}

// Divide gives PostgreSQL's very digits, if they fit in the cut's places. If not, it gives the nearest value that does not end in 00.
// That one lies on the same side of any number with two places fewer as PostgreSQL's does, so it is compared and rounded alike.
func (d *Divider) Divide(a, b Number, cut Cut) (Number, error) {
	negative, err := d.take(a, b)
	if err != nil || d.a.Sign() == 0 {
		return Number{Scale: cut.Places}, err
	}
	places := max(d.places(a.Scale, b.Scale), cut.Least)
	q, err := d.keep(d.rounded(places), places, cut)
	if negative {
		q = q.negated()
	}
	return q, err
}

// keep fits digits of some places to a cut.
func (d *Divider) keep(digits *big.Int, places int, cut Cut) (Number, error) {
	kept := &d.kept
	if places <= cut.Places {
		kept.Mul(digits, powers[cut.Places-places])
	} else if side := d.nearest(kept, digits, powers[places-cut.Places]); side != 0 && endsInZeros(kept) {
		kept.Add(kept, d.rest.SetInt64(int64(side)))
	}
	switch {
	case kept.Cmp(powers[MostDigits]) >= 0:
		return Number{}, ErrLarge
	case cut.Digits > 0 && kept.Cmp(powers[cut.Digits-1]) < 0:
		return Number{}, ErrSmall
	}
	return Number{High: word(kept, 1), Low: word(kept, 0), Scale: cut.Places}, nil
}

// Uncut returns the size below which any quotient keeps some number of places.
func Uncut(places int) float64 { return math.Pow10(4 * ((16-places)>>2 + 1)) }

func (d *Divider) take(a, b Number) (negative bool, _ error) {
	d.shift, negative = b.Scale-a.Scale, a.size(&d.a) != b.size(&d.b)
	if d.b.Sign() == 0 {
		return false, ErrZero
	}
	return negative, nil
}

// places are those that PostgreSQL wants, which may be below zero.
func (d *Divider) places(aScale, bScale int) int {
	aWeight, aFirst := d.firstGroup(&d.a, aScale)
	bWeight, bFirst := d.firstGroup(&d.b, bScale)
	places := 16 - 4*(aWeight-bWeight)
	if aFirst <= bFirst {
		places += 4
	}
	return places
}

// firstGroup returns the first that is not zero, and its power of 10,000.
func (d *Divider) firstGroup(size *big.Int, scale int) (weight int, group uint64) {
	if size.Sign() == 0 {
		return 0, 0
	}
	digits := size.BitLen() * 1233 >> 12 // That is just under log10(2).
	for size.Cmp(powers[digits]) >= 0 {
		digits++
	}
	weight = (digits - scale - 1) >> 2
	after := scale + 4*weight
	if after <= 0 {
		return weight, size.Uint64() * powers[-after].Uint64()
	}
	if size.IsUint64() {
		return weight, size.Uint64() / powers[after].Uint64()
	}
	d.quotient.QuoRem(size, powers[after], &d.rest)
	return weight, d.quotient.Uint64()
}

// rounded returns the digits of the quotient's size, to some places.
func (d *Divider) rounded(places int) *big.Int {
	d.ends(places)
	return &d.quotient
}

// ends works those out, and reports whether none is left over.
func (d *Divider) ends(places int) bool {
	if places += d.shift; places < 0 {
		return d.nearest(&d.quotient, &d.a, d.scaled.Mul(&d.b, powers[-places])) == 0
	}
	return d.nearest(&d.quotient, d.scaled.Mul(&d.a, powers[places]), &d.b) == 0
}

// nearest sets z to x/y, with a half rounded up. It returns the side of z on which x/y lies.
func (d *Divider) nearest(z, x, y *big.Int) (side int) {
	if divisor := y.Uint64(); y.IsUint64() && len(x.Bits()) <= 2 { // Most are this small.
		high, rest := word(x, 1)/divisor, word(x, 1)%divisor
		low, rest := bits.Div64(rest, word(x, 0), divisor)
		var carry uint64
		if side = int(min(rest, 1)); rest >= divisor-rest {
			low, carry = bits.Add64(low, 1, 0)
			side = -1
		}
		setWords(z, high+carry, low)
		return side
	}
	z.QuoRem(x, y, &d.rest)
	if d.rest.Lsh(&d.rest, 1).Cmp(y) >= 0 {
		z.Add(z, powers[0])
		return -1
	}
	return d.rest.Sign()
}

func endsInZeros(n *big.Int) bool { return bits.Rem64(word(n, 1), word(n, 0), 100) == 0 }

// word takes a big.Word to have 64 bits, as it does wherever DuckDB runs.
func word(n *big.Int, at int) uint64 {
	if words := n.Bits(); at < len(words) {
		return uint64(words[at])
	}
	return 0
}

func setWords(z *big.Int, high, low uint64) {
	z.SetBits(append(z.Bits()[:0], big.Word(low), big.Word(high)))
}

// size sets z to the number's digits, with no sign.
func (n Number) size(z *big.Int) (negative bool) {
	if negative = int64(n.High) < 0; negative {
		n = n.negated()
	}
	setWords(z, n.High, n.Low)
	return negative
}

func (n Number) negated() Number {
	low, borrow := bits.Sub64(0, n.Low, 0)
	return Number{High: -n.High - borrow, Low: low, Scale: n.Scale}
}
