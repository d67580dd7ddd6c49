package merge

import (
	"bytes"
	"strconv"
)

// Sums are exact decimals. Adding floats would round at each step, so the answer would depend on
// which server replied first, and 0.1 and 0.2 in a column of prices would not make 0.3.
//
// A sum is a fixed-point number, kept as limbs of 18 decimal digits, lowest first. The decimal
// point is in the middle. Each limb has its own sign and stays below limbBase in size.
const (
	limbDigits = 18
	limbBase   = 1e18

	// Nearly every number fits the narrow form. The wide one fits any that parseNumber accepts.
	// Both leave nine digits spare for carries, which is more rows than a merge can have.
	narrowLimbs = 4
	wideLimbs   = 2 * ((maxPoint+maxDigits)/limbDigits + 1)
	spareDigits = 9
)

var powersOfTen = [limbDigits]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17}

// A sum is the total of one column in one group.
type sum struct {
	narrow     [narrowLimbs]int64
	wide       uint32 // if not 0, the total has moved to groups.wide[wide-1]
	started    bool   // a value other than null was added
	fractional bool   // a value was not written as an integer
}

func fitsNarrow(n number) bool {
	const side = narrowLimbs / 2 * limbDigits
	return n.point <= side-spareDigits && len(n.digits)-n.point <= side
}

// addNumber adds n, which must fit, to limbs.
func addNumber(limbs []int64, n number) {
	// place counts decimal places from the lowest of the lowest limb.
	place := len(limbs)/2*limbDigits + n.point - len(n.digits)
	for digits := n.digits; len(digits) > 0; {
		shift := place % limbDigits
		take := min(limbDigits-shift, len(digits))
		var part int64
		for _, d := range digits[len(digits)-take:] {
			part = part*10 + int64(d-'0')
		}
		part *= powersOfTen[shift]
		if n.negative {
			part = -part
		}
		addToLimb(limbs, place/limbDigits, part)
		digits = digits[:len(digits)-take]
		place += take
	}
}

func addToLimb(limbs []int64, i int, part int64) {
	limbs[i] += part
	for limbs[i] >= limbBase || limbs[i] <= -limbBase {
		limbs[i+1] += limbs[i] / limbBase
		limbs[i] %= limbBase
		i++
	}
}

// appendShort is the quick way to write the usual total, an integer in one limb. It declines any other.
func (s *sum) appendShort(dst []byte) (out []byte, written bool) {
	units := s.narrow[narrowLimbs/2]
	if s.wide != 0 || s.narrow != [narrowLimbs]int64{narrowLimbs / 2: units} {
		return dst, false
	}
	return strconv.AppendInt(dst, units, 10), true
}

// total turns limbs into a number whose digits are in scratch.
func total(limbs []int64, scratch *[wideLimbs * limbDigits]byte) number {
	top := len(limbs) - 1
	for top >= 0 && limbs[top] == 0 {
		top--
	}
	if top < 0 {
		return number{}
	}
	bottom := 0
	for limbs[bottom] == 0 {
		bottom++
	}

	// The top limb outweighs all those below it, so it has the sign of the whole.
	n := number{negative: limbs[top] < 0}
	digits := scratch[:(top-bottom+1)*limbDigits]
	var borrowed int64
	for i := bottom; i <= top; i++ {
		limb := limbs[i]
		if n.negative {
			limb = -limb
		}
		limb -= borrowed
		borrowed = 0
		if limb < 0 {
			limb += limbBase
			borrowed = 1
		}
		field := digits[(top-i)*limbDigits:][:limbDigits]
		copy(field, "000000000000000000")
		var buffer [limbDigits]byte
		written := strconv.AppendInt(buffer[:0], limb, 10)
		copy(field[limbDigits-len(written):], written)
	}
	digits = bytes.TrimLeft(digits, "0")
	n.point = len(digits) + (bottom-len(limbs)/2)*limbDigits
	n.digits = trimZeros(digits)
	return n
}
