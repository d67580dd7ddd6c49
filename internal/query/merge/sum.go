package merge

import (
	"bytes"
	"cmp"
	"math/bits"
	"strconv"
)

// Sums are exact decimals. Adding floats would round at each step, so the answer would depend on
// which server replied first, and 0.1 and 0.2 in a column of prices would not make 0.3.
//
// A sum is a short cell for as long as that can hold it. What does not fit is added to
// a fixed-point number, kept as limbs of 18 decimal digits, lowest first. The decimal
// point is in the middle. Each limb has its own sign and stays below limbBase in size.
const (
	limbDigits = 18
	limbBase   = 1e18

	// Nearly every number fits the narrow form. The wide one fits any that parseNumber accepts.
	// Both leave twelve digits spare for carries, which is more rows than a merge can have.
	narrowLimbs = 4
	wideLimbs   = 2 * ((maxPoint+maxDigits)/limbDigits + 1)
	spareDigits = 12
)

var powersOfTen = [limbDigits + 1]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// digits is room for those of any total.
type digits = [wideLimbs * limbDigits]byte

// A longSum is the part of a sum that its cell does not hold.
type longSum struct {
	narrow [narrowLimbs]int64
	wide   uint32 // if not 0, it has moved to groups.wide[wide-1]
}

func add(a, b int64) (sum int64, fits bool) {
	sum = a + b
	return sum, (a^sum)&(b^sum) >= 0
}

// rescaled returns a short number's digits with at least as many decimal places as it has.
func (c cell) rescaled(scale uint8) (n int64, fits bool) {
	power := powersOfTen[scale-c.scale]
	high, low := bits.Mul64(c.size(), uint64(power))
	return c.n * power, high == 0 && int64(low) >= 0
}

// compareShort orders two cells, if both are short and fit one scale.
func compareShort(a, b cell) (order int, known bool) {
	if a.form != formShort || b.form != formShort {
		return 0, false
	}
	scale := max(a.scale, b.scale)
	x, xFits := a.rescaled(scale)
	y, yFits := b.rescaled(scale)
	return cmp.Compare(x, y), xFits && yFits
}

// widen starts a sum if need be, and gives it at least so many decimal places.
func (g *groups) widen(sum *cell, scale uint8, p *pacer) {
	sum.form = formShort
	if scale <= sum.scale {
		return
	}
	if n, fits := sum.rescaled(scale); fits {
		sum.n = n
	} else {
		g.spill(sum, p)
	}
	sum.scale = scale
}

func (g *groups) addShort(sum *cell, value cell, p *pacer) {
	g.widen(sum, value.scale, p)
	n, scaled := value.rescaled(sum.scale)
	if n, fits := add(sum.n, n); scaled && fits {
		sum.n = n
		return
	}
	addCell(g.limbs(sum, p), value)
}

func (g *groups) addLong(sum *cell, n number, scale uint8, p *pacer) {
	g.widen(sum, scale, p)
	limbs := g.limbs(sum, p)
	if len(limbs) == narrowLimbs && !fitsNarrow(n) {
		g.wide = extend(g.wide, 1, p)
		g.long[sum.long-1].wide = uint32(len(g.wide))
		copy(g.limbs(sum, p)[(wideLimbs-narrowLimbs)/2:], limbs)
	}
	addNumber(g.limbs(sum, p), n)
}

// limbs returns the long part of a sum, which it makes if there is none.
func (g *groups) limbs(sum *cell, p *pacer) []int64 {
	if sum.long == 0 {
		g.long = extend(g.long, 1, p)
		sum.long = uint32(len(g.long))
	}
	long := &g.long[sum.long-1]
	if long.wide != 0 {
		return g.wide[long.wide-1][:]
	}
	return long.narrow[:]
}

// spill moves all of a sum to its limbs, and returns them.
func (g *groups) spill(sum *cell, p *pacer) []int64 {
	limbs := g.limbs(sum, p)
	addCell(limbs, *sum)
	sum.n = 0
	return limbs
}

// addCell adds a short number to limbs.
func addCell(limbs []int64, c cell) {
	units, point := c.n/powersOfTen[c.scale], len(limbs)/2
	addToLimb(limbs, point-1, c.n%powersOfTen[c.scale]*powersOfTen[limbDigits-c.scale])
	addToLimb(limbs, point, units%limbBase)
	addToLimb(limbs, point+1, units/limbBase)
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

// total turns limbs into a number whose digits are in scratch.
func total(limbs []int64, scratch *digits) number {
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
