package division

// This file gives a formula's value with all of its digits, in forms that DuckDB can sort, hash and add up.

import (
	"bytes"
	"math/big"
	"math/bits"
	"strconv"
)

const (
	// partPlaces leave room in 128 bits to add up 10^11 parts.
	partPlaces = 27
	// PartsPlaces are the most that [Parts] hold.
	PartsPlaces = 2 * partPlaces
	// A key has the place of its point in so many digits, with so much added.
	pointDigits, pointBias = 4, 5000
)

// Parts are a value's whole digits, its first 27 places, its next 27, and twice its number of places, with 1 added if it is [Padded].
// Those of a sum are the sums of the first three, and the greatest of the last.
type Parts [4]Number

// Split fails for a value of over [MostDigits] whole digits or [PartsPlaces].
func (d *Divider) Split(steps Steps, operands []Number) (parts Parts, _ error) {
	t, err := d.run(steps, operands, 0)
	if err != nil {
		return parts, err
	}
	if t.scale > PartsPlaces {
		return parts, ErrSmall
	}
	d.quotient.QuoRem(&t.digits, powers[t.scale], &d.rest)
	if d.quotient.CmpAbs(powers[MostDigits]) >= 0 {
		return parts, ErrLarge
	}
	parts[0], parts[3] = numberOf(&d.quotient), Number{Low: 2 * uint64(t.scale)}
	if t.padded {
		parts[3].Low++
	}
	if t.scale <= partPlaces {
		parts[1] = numberOf(d.scaled.Mul(&d.rest, powers[partPlaces-t.scale]))
		return parts, nil
	}
	d.quotient.QuoRem(d.scaled.Mul(&d.rest, powers[PartsPlaces-t.scale]), powers[partPlaces], &d.rest)
	parts[1], parts[2] = numberOf(&d.quotient), numberOf(&d.rest)
	return parts, nil
}

func (d *Divider) join(t *term, parts Parts) error {
	if parts[3].Low/2 > PartsPlaces {
		return ErrSteps
	}
	t.digits.SetInt64(0)
	for _, part := range parts[:3] {
		t.digits.Add(d.scaled.Mul(&t.digits, powers[partPlaces]), part.signed(&d.a))
	}
	t.scale, t.padded = int(parts[3].Low/2), parts[3].Low%2 == 1
	t.digits.Quo(&t.digits, powers[PartsPlaces-t.scale])
	return nil
}

func numberOf(digits *big.Int) Number {
	n := Number{High: word(digits, 1), Low: word(digits, 0)}
	if digits.Sign() < 0 {
		return n.negated()
	}
	return n
}

func (n Number) signed(z *big.Int) *big.Int {
	if n.size(z) {
		z.Neg(z)
	}
	return z
}

// AppendKey adds text that sorts, byte by byte, as the value does, and is the same only for equal values.
// It has a sign, four digits for the place of the point, and the value's digits. Below zero, each digit is taken from 9.
func (d *Divider) AppendKey(key []byte, steps Steps, operands []Number) ([]byte, error) {
	t, err := d.run(steps, operands, 0)
	if err != nil || t.digits.Sign() == 0 {
		return append(key, '='), err
	}
	start := len(key)
	key = appendDigits(append(key, ">0000"...), d.a.Abs(&t.digits))
	for i, point := start+pointDigits, pointBias+len(key)-start-1-pointDigits-t.scale; i > start; i, point = i-1, point/10 {
		key[i] += byte(point % 10)
	}
	if key = bytes.TrimRight(key, "0"); t.digits.Sign() > 0 {
		return key, nil
	}
	key[start] = '<'
	complement(key[start+1:])
	return append(key, '~'), nil // -1.5 comes before -1.
}

// wordDigits always fit in 64 bits.
const wordDigits = 19

// appendDigits spares most numbers the allocations of [big.Int.Append].
func appendDigits(text []byte, size *big.Int) []byte {
	if size.IsUint64() {
		return strconv.AppendUint(text, size.Uint64(), 10)
	}
	if size.Cmp(powers[2*wordDigits]) >= 0 {
		return size.Append(text, 10)
	}
	high, low := bits.Div64(word(size, 1), word(size, 0), powers[wordDigits].Uint64())
	text = append(strconv.AppendUint(text, high, 10), make([]byte, wordDigits)...)
	for i := range wordDigits {
		text[len(text)-1-i], low = '0'+byte(low%10), low/10
	}
	return text
}

func complement(digits []byte) {
	for i, digit := range digits {
		digits[i] = '0' + '9' - digit
	}
}
