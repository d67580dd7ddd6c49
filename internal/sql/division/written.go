package division

// This file writes a value as text, and reads it back as an operand. DuckDB can choose among such texts as it would among the numbers.

import (
	"errors"
	"math/big"
	"math/bits"
	"strconv"
	"strings"
)

// ErrText is for text that is no number.
var ErrText = errors.New("invalid input syntax for type numeric")

// AppendText adds [Divider.AppendKey]'s text, a space, a ? if the value is [Padded], and its places.
// That still sorts as the value does. Anything that ends in a colon may be put after the space, to choose among equal values.
func (d *Divider) AppendText(text []byte, steps Steps, operands []Number) ([]byte, error) {
	text, err := d.AppendKey(text, steps, operands)
	result := &d.terms[0]
	if text = append(text, ' '); result.padded {
		text = append(text, '?')
	}
	return strconv.AppendInt(text, int64(result.scale), 10), err
}

// read takes a numeral, a key, or what AppendText writes. A key does not tell its places, so it is taken as padded.
func (t *term) read(text string) error {
	if text = strings.TrimSpace(text); text == "" || len(text) > 2*mostLength {
		return ErrText
	}
	if !strings.ContainsAny(text[:1], "<=>") {
		return t.readNumeral(text)
	}
	key, places, hasPlaces := strings.Cut(text, " ")
	if err := t.readKey(key); err != nil {
		return err
	}
	if t.padded = true; !hasPlaces {
		return t.widen(max(t.scale, PartsPlaces))
	}
	places, t.padded = strings.CutPrefix(places[strings.LastIndexByte(places, ':')+1:], "?")
	scale, err := strconv.Atoi(places)
	if err != nil {
		return ErrText
	}
	return t.widen(scale)
}

func (t *term) readNumeral(text string) error {
	mantissa, exponent, hasExponent := strings.Cut(strings.ToLower(text), "e")
	power, err := strconv.ParseInt(exponent, 10, 16)
	before, after, _ := strings.Cut(mantissa, ".")
	if _, ok := t.digits.SetString(before+after, 10); !ok || hasExponent && err != nil {
		return ErrText
	}
	t.scale, t.padded = len(after)-int(power), false
	return t.widen(max(t.scale, 0))
}

func (t *term) readKey(key string) error {
	if t.scale = 0; key == "=" {
		t.digits.SetInt64(0)
		return nil
	}
	digits := []byte(strings.TrimSuffix(key[1:], "~"))
	if key[0] == '<' {
		complement(digits)
	}
	if len(digits) <= pointDigits {
		return ErrText
	}
	point, err := strconv.Atoi(string(digits[:pointDigits]))
	if !setDigits(&t.digits, digits[pointDigits:]) || err != nil {
		return ErrText
	}
	if t.scale = len(digits) - pointDigits - (point - pointBias); key[0] == '<' {
		t.digits.Neg(&t.digits)
	}
	return t.widen(max(t.scale, 0))
}

// setDigits spares most numbers the allocations of [big.Int.SetString].
func setDigits(z *big.Int, digits []byte) (ok bool) {
	if len(digits) > 2*wordDigits {
		_, ok = z.SetString(string(digits), 10)
		return ok
	}
	var high, low uint64
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return false
		}
		over, tens := bits.Mul64(low, 10)
		var carry uint64
		low, carry = bits.Add64(tens, uint64(digit-'0'), 0)
		high = 10*high + over + carry
	}
	setWords(z, high, low)
	return true
}

// widen adds zeros, up to some places.
func (t *term) widen(scale int) error {
	if scale < t.scale || scale > mostLength || scale-t.scale > mostLength {
		return ErrLarge
	}
	t.digits.Mul(&t.digits, powers[scale-t.scale])
	t.scale = scale
	return nil
}
