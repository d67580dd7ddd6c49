package division

// This file gives a formula's value with all of its digits, in forms that DuckDB can sort, hash and add up.

import (
	"bytes"
	"math/big"
)

const (
	// partPlaces leave room in 128 bits to add up 10^11 parts.
	partPlaces = 27
	// PartsPlaces are the most that [Parts] hold.
	PartsPlaces = 2 * partPlaces
)

// Parts are a value's whole digits, its first 27 places, its next 27, and how many places it has in PostgreSQL.
// Those of a sum are the sums of the first three, and the greatest of the last.
type Parts [4]Number

// Split fails for a value of over [MostDigits] whole digits or [PartsPlaces].
func (d *Divider) Split(steps Steps, operands []Number) (parts Parts, _ error) {
	t, err := d.run(steps, operands, 0, false)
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
	parts[0], parts[3] = numberOf(&d.quotient), Number{Low: uint64(t.scale)}
	if t.scale <= partPlaces {
		parts[1] = numberOf(d.scaled.Mul(&d.rest, powers[partPlaces-t.scale]))
		return parts, nil
	}
	d.quotient.QuoRem(d.scaled.Mul(&d.rest, powers[PartsPlaces-t.scale]), powers[partPlaces], &d.rest)
	parts[1], parts[2] = numberOf(&d.quotient), numberOf(&d.rest)
	return parts, nil
}

func (d *Divider) join(t *term, parts Parts) error {
	if parts[3].Low > PartsPlaces {
		return ErrSteps
	}
	t.digits.SetInt64(0)
	for _, part := range parts[:3] {
		t.digits.Add(d.scaled.Mul(&t.digits, powers[partPlaces]), part.signed(&d.a))
	}
	t.scale = int(parts[3].Low)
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
	t, err := d.run(steps, operands, 0, false)
	if err != nil || t.digits.Sign() == 0 {
		return append(key, '='), err
	}
	start := len(key)
	key = d.a.Abs(&t.digits).Append(append(key, ">0000"...), 10)
	for i, point := start+4, 5000+len(key)-start-5-t.scale; i > start; i, point = i-1, point/10 {
		key[i] += byte(point % 10)
	}
	if key = bytes.TrimRight(key, "0"); t.digits.Sign() > 0 {
		return key, nil
	}
	key[start] = '<'
	for i := start + 1; i < len(key); i++ {
		key[i] = '0' + '9' - key[i]
	}
	return append(key, '~'), nil // -1.5 comes before -1.
}
