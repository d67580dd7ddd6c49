package dialect

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/division"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

var numberRules = []rule{
	{"+ - * / % mod", takes(number, number), (*call).arithmetic},
	{"+ - @ abs", takes(number), (*call).signed},
	{"& | gcd lcm", takes(integer, integer), (*call).arithmetic},
	{"gcd lcm", takes(integer|numeric, integer|numeric), refused("cast its arguments to bigint")},
	{"~", takes(integer), (*call).signed},
	{"<< >>", takes(integer, int2|int4), (*call).shift},
	{"round trunc ceil ceiling floor", takes(integer | float), (*call).roundFloat},
	{"round trunc ceil ceiling floor", takes(numeric), (*call).roundNumeric},
	{"round trunc", takes(integer|numeric, int2|int4), (*call).roundNumeric},
	{"sign", takes(integer | float), gives(doubleKind)},
	{"sign", takes(numeric), func(c *call) value {
		v := c.args[0]
		if c.areDoubtful(v, whole(0)) && c.decidingForm(v) != nil {
			v = c.roughly(c.fullOf(v))
		}
		return c.to(decimalKind(1, 0), c.with(c.name, c.matchable(v, whole(0))))
	}},
	{"sqrt exp ln log log10", takes(number), (*call).transcendental},
	{"^ pow power", takes(number, number), (*call).transcendental},
	{"log", takes(integer|numeric, integer|numeric), (*call).transcendental},
	{"greatest least", takes(anything, more), (*call).extreme},
	{"nullif", takes(anything, anything), (*call).nullIf},
	{"pg_size_pretty", takes(integer | numeric), func(c *call) value {
		if _, scale := c.args[0].kind().digits(); scale > 0 || c.args[0].is(inexact) {
			return c.refuse("pg_size_pretty of a fraction", "round it first")
		}
		return c.sql(sizeSQL, c.args...)
	}},
}

// sizeSQL keeps each unit up to ten of the next.
const sizeSQL = `list_transform([$1::HUGEINT], lambda size: CASE WHEN abs(size) < 10240 THEN size || ' bytes' ELSE list_filter(
	list_transform(['kB', 'MB', 'GB', 'TB', 'PB'], lambda unit, i: CASE WHEN abs(size) // (1::HUGEINT << (10 * i - 1)) < 20479 OR unit = 'PB'
		THEN (size // (1::HUGEINT << (10 * i - 1)) + sign(size)) // 2 || ' ' || unit END), lambda words: words IS NOT NULL)[1] END)[1]`

// operands gives a quoted one the other's type.
func (c *call) operands() (a, b value) {
	a, b = c.args[0], c.args[1]
	for _, pair := range [][2]*value{{&a, &b}, {&b, &a}} {
		if k := pair[1].kind(); pair[0].is(untyped|null) && k.is(number) {
			if *pair[0] = c.adopt(*pair[0], k); pair[0].is(untyped | null) {
				*pair[0] = c.to(k, *pair[0])
			}
		}
	}
	return a, b
}

func (c *call) arithmetic() value {
	a, b := c.operands()
	switch all := classOf(a, b); {
	case all&(untyped|null) != 0:
		return c.plain()
	case all&^integer == 0:
		k := widest(all)
		if c.name == "gcd" || c.name == "lcm" {
			return c.to(widest(all|int4), c.plain())
		}
		name := c.name
		if name == "/" {
			name = "//"
		}
		return c.with(name, c.widen(k, a), c.widen(k, b)).as(k)
	case all == float4:
		return c.ofFloats(realKind, a, b)
	case all&float != 0:
		return c.ofFloats(doubleKind, a, b)
	case c.name == "%" || c.name == "mod":
		return c.remainder(a, b)
	case all&inexact != 0:
		return c.extending(a, b, c.ofDoubles)
	}
	return c.extending(a, b, c.ofNumerics)
}

// widen gives an integer at least the range of some type. Without that, DuckDB adds 1 to a SMALLINT as a SMALLINT, and fails on a negative UINTEGER.
func (r *rewriter) widen(k kind, v value) value {
	if _, bare := v.node.Literal("INTEGER"); bare {
		return v
	}
	return r.to(k, v)
}

// remainder jumps at each multiple of b, so a must lie on the right side of those.
func (c *call) remainder(a, b value) value {
	if c.isApproximate(b) {
		c.undecided("a remainder by")
	}
	if c.isApproximate(a) && !a.kind().isOnlyCut() {
		if f := c.decidingForm(a); f != nil {
			a = c.workOut(f, places, 0)
		} else {
			c.undecided("a remainder of")
		}
	}
	return c.ofNumerics(c.exactly(a), c.exactly(b))
}

// ofDoubles is for numerics that only a double can hold.
func (c *call) ofDoubles(a, b value) value {
	v := c.ofFloats(doubleKind, c.asDouble(a), c.asDouble(b))
	switch c.name {
	case "-":
		v = c.unlessCancelled(a, b, v)
	case "+":
		v = c.unlessCancelled(c.sql("-$1", c.to(doubleKind, a)).as(inexactKind.driftingIf(a.kind().drifts)), b, v)
	default:
		v = c.keptInRange(v, a, b)
		if c.onlyScales(a, b) {
			c.seemsWhole = true
			v = c.snapped(v)
			v.ends = cmp.Or(a.ends, b.ends)
			return v
		}
	}
	return c.approximated(v, false)
}

// keptInRange checks a product or a quotient, unless it cannot leave a double's range. Each check writes its operands again.
func (c *call) keptInRange(v, a, b value) value {
	isModest := func(operand value) bool { return operand.isLogarithm || !operand.is(inexact) }
	switch dividend := positiveLiteral(a); {
	case isModest(a) && isModest(b), c.name == "/" && dividend != nil && dividend.Cmp(big.NewRat(1, 1)) == 0:
		return v
	case c.name == "/":
		return c.unlessOutOfRange(v, v, c.sql("$1 = 0", a))
	}
	return c.unlessOutOfRange(v, v, c.sql("$1 = 0 OR $2 = 0", a, b))
}

// onlyScales reports whether a product or a quotient is as steady as its other operand was.
func (c *call) onlyScales(a, b value) bool {
	return !a.kind().drifts && !b.kind().drifts && (c.name == "*" && keepsSteady(a) || (c.name == "*" || c.name == "/") && keepsSteady(b))
}

func (c *call) ofFloats(k kind, a, b value) value {
	a, b = c.to(k, a), c.to(k, b)
	if c.name == "/" {
		return c.floatQuotient(a, b).as(k)
	}
	return c.with(c.name, a, b).as(k)
}

// floatQuotient fails on a zero, as DuckDB does only for integers.
func (r *rewriter) floatQuotient(a, b value) value {
	divisor := b.node
	if divisor.Class() == "CAST" {
		divisor = divisor.Child("child")
	}
	if digits := divisor.Child("literal").Text("text"); numberText.MatchString(digits) && nonZero.MatchString(digits) {
		return r.sql("$1 / $2", a, b)
	}
	return r.sql("CASE WHEN $2 = 0 THEN sign($1) // 0 ELSE $1 / $2 END", a, b)
}

func (c *call) ofNumerics(a, b value) value {
	aWhole, aScale := a.kind().digits()
	bWhole, bScale := b.kind().digits()
	rounded := anyRounded(a, b)
	drifts := (a.kind().isCut() || b.kind().isCut()) && !c.onlyScales(a, b)
	var v value
	switch {
	case c.name == "/":
		v = c.quotient(a, b)
		return v.as(v.kind().driftingIf(v.kind().drifts || drifts))
	case aScale+bScale == 0:
		return c.with(c.name, c.to(hugeintKind, a), c.to(hugeintKind, b)).as(hugeintKind.roundedIf(rounded))
	case c.name == "*" && rounded && aScale+bScale > places+6: // Too few whole digits would be left.
		return c.ofDoubles(a, b)
	case c.name == "*":
		v = c.product(a, b)
	case c.name == "%" || c.name == "mod": // Past 38 digits, DuckDB would take doubles.
		k := c.common([]value{a, b})
		v = c.with(c.name, c.to(k, a), c.to(k, b))
	case max(aWhole+aScale, bWhole+bScale) <= narrowDigits && max(aWhole, bWhole)+max(aScale, bScale) >= narrowDigits: // As for a product.
		v = c.with(c.name, c.to(decimalKind(narrowDigits+1, aScale), a), b)
	default:
		v = c.with(c.name, a, b)
	}
	return v.as(v.kind().roundedIf(rounded).paddedIf(anyPadded(a, b)).driftingIf(drifts).recutIf(true))
}

func (r *rewriter) product(a, b value) value {
	aWhole, aScale := a.kind().digits()
	bWhole, bScale := b.kind().digits()
	if aWhole+aScale+bWhole+bScale > narrowDigits { // DuckDB would keep to those if each side does.
		a = r.to(decimalKind(mostDigits, aScale), a)
	}
	return r.sql("$1 * $2", a, b)
}

// exactly makes a DECIMAL of a float, from the digits that PostgreSQL takes of one. Any other number is returned as it is.
func (r *rewriter) exactly(v value) value {
	if !v.is(float | inexact) {
		return v
	}
	return r.to(roundedKind, r.digitsOf(v))
}

func (r *rewriter) digitsOf(v value) value {
	if v.is(float4) {
		return r.sql("printf('%.6g', $1)", v).as(textKind)
	}
	digits := r.sql("printf('%.15g', $1)", v).as(textKind)
	if v.is(inexact) { // PostgreSQL has all of its whole digits.
		return r.unless(r.sql("abs($1) >= 1000000000000000", v), "an exact number from a power, root or deviation of over 15 digits", "cast that to float8", digits)
	}
	return digits
}

// signed is for a call whose result has the type of its one argument.
func (c *call) signed() value {
	v := c.args[0]
	switch k := v.kind(); {
	case k.is(untyped | null):
		return c.with(c.name, c.to(doubleKind, v)).as(doubleKind)
	case k.is(integer):
		v = c.to(widest(k.class()), v)
	case k.is(exact) && !k.isDecimal():
		v = c.to(hugeintKind.roundedIf(k.rounded), v)
	}
	result := c.with(c.name, v).as(v.kind())
	if !v.kind().rounded {
		return result
	}
	return result.inFull(func() *formula {
		switch f := c.fullOf(c.args[0]); c.name {
		case "+":
			return f
		case "-":
			return c.apply(division.Minus, operand(whole(0)), f)
		default:
			return c.apply(division.Size, f)
		}
	})
}

// shift leaves it to DuckDB to fail where bits would be lost on the left.
func (c *call) shift() value {
	k := widest(classOf(c.args[0]))
	if c.args[0].is(untyped | null) {
		k = integerKind
	}
	bits := map[kind]int{smallintKind: 16, integerKind: 32, bigintKind: 64}[k]
	shifted := c.with(c.name, c.to(k, c.args[0]), c.to(k, c.args[1])).as(k)
	if by, ok := c.constantInteger(c.args[1]); ok && by >= 0 && by < bits {
		return shifted
	}
	return c.unless(c.sql("$1 NOT BETWEEN 0 AND $2", c.args[1], whole(bits-1)), "a shift by less than nothing or by all the bits", "keep its count in range", shifted)
}

// roundFloat rounds a half to the even number.
func (c *call) roundFloat() value {
	v := c.to(doubleKind, c.args[0])
	if c.name == "round" && !c.args[0].is(integer) {
		return c.sql("CASE WHEN abs($1 % 1) = 0.5 THEN 2 * round($1 / 2) ELSE round($1) END", v).as(doubleKind)
	}
	return c.with(c.name, v).as(doubleKind)
}

// roundNumeric gives just the places that are asked for.
func (c *call) roundNumeric() value {
	v, scale := c.adopt(c.args[0], hugeintKind), 0
	if len(c.args) == 2 {
		var ok bool
		if scale, ok = c.constantInteger(c.args[1]); !ok && c.isConstant(c.args[1].node) {
			return c.to(hugeintKind, c.sql("if($1 IS NULL, NULL, $2)", c.args[1], v))
		} else if !ok {
			return c.refuse("a numeric that is rounded to a number of places that varies", "give a constant")
		}
	}
	if scale > mostDigits {
		return c.refuseLater("a numeric of over 38 places", "round to fewer", v)
	}
	if v = c.toBeRounded(v, c.name, scale); v.is(inexact) {
		v = c.to(decimalKind(mostDigits, max(scale, places)), c.digitsOf(v))
	}
	if v.is(integer) && scale == 0 { // Arithmetic would make this of a DECIMAL, slowly.
		return c.to(hugeintKind, v)
	}
	before, has := v.kind().digits()
	if !v.kind().isDecimal() {
		v = c.to(decimalKind(mostDigits, 0), v)
	}
	switch {
	case scale < has && len(c.args) == 1:
		v = c.with(c.name, v)
	case scale < has:
		room := min(before+has+1, mostDigits) // 9.99 gains a digit.
		if scale < 0 {
			room = mostDigits
		}
		v = c.with(c.name, c.to(decimalKind(room, has), v), typed(syntax.Integer(int64(max(scale, -mostDigits))), integerKind))
	}
	return c.to(decimalKind(mostDigits, max(scale, 0)), v)
}

// transcendental works in doubles. In PostgreSQL the result is a numeric if an argument is and none is a float.
func (c *call) transcendental() value {
	all := classOf(c.args...)
	if (all&numeric == 0 || all&float != 0) && (c.name != "log" || len(c.args) == 1) {
		return c.with(c.name, each(c.args, func(v value) value { return c.to(doubleKind, v) })...).as(doubleKind)
	}
	power, ok := c.wholePower()
	if ok && c.numerics == InDecimals {
		return power
	}
	v := c.inDoubles()
	v = c.passReach(v)
	if c.name == "sqrt" {
		return v.inFull(func() *formula { return c.apply(division.Root, c.fullOf(c.args[0])) })
	}
	isLogarithm := strings.HasPrefix(c.name, "l")
	v.full, v.isLogarithm = power.full, isLogarithm
	// A logarithm's error is its operand's share of error, and PostgreSQL may cut a power after 16 places.
	if isLogarithm || c.name != "exp" && anyRounded(c.args...) {
		own, result := c.takeReach(v), v
		v = c.reaching(v, func() value {
			if isLogarithm {
				return c.reachOfLogarithm(result)
			}
			return c.sql("$1 + 0.1::DOUBLE * sign($1)", own())
		}, c.args...)
		// A number of two places is far enough from 1 that its logarithm's own size will do.
		v.reach.taken = !anyRounded(c.args...) && !slices.ContainsFunc(c.args, func(arg value) bool {
			_, scale := arg.kind().digits()
			return scale > 2
		})
	}
	if _, scale := c.args[0].kind().digits(); isLogarithm && len(c.args) == 1 && !anyRounded(c.args...) && scale <= steadyDigits {
		v.sortsAs = new(c.unless(c.isLong(c.args[0], steadyDigits+1), "sorting by the logarithm of so long a number", "sort by that number", c.args[0]))
	}
	return v
}

func (c *call) inDoubles() value {
	c.roots = true
	v := c.with(c.name, each(c.args, c.asDouble)...)
	if strings.HasPrefix(c.name, "l") {
		for _, arg := range c.args { // A logarithm is about the difference from 1.
			if _, scale := arg.kind().digits(); arg.is(inexact) || scale > 6 {
				if arg.is(exact) && !arg.kind().drifts && !arg.kind().recut { // Its 1 is PostgreSQL's.
					arg = c.sql("nullif($1, 1)", arg).as(arg.kind())
				}
				v = c.unlessCancelled(c.to(inexactKind.driftingIf(arg.kind().drifts), arg), whole(1), v)
			}
		}
	} else if c.name != "sqrt" {
		v = c.power(v)
	}
	varying := 0
	for _, arg := range c.args {
		if whole, scale := arg.kind().digits(); !arg.is(integer|exact) || whole+scale > steadyDigits {
			return c.approximated(v, false)
		}
		if !c.isConstant(arg.node) {
			varying++
		}
	}
	if varying > 1 {
		return c.approximated(v, false)
	}
	ends := c.endsSoon(v)
	v = c.snapped(v)
	v.ends = &ends
	return v
}

// endsSoon is true where v, a function of short, exact numbers, is known to have no more than steadyDigits.
// That it seems to is not enough: the exponential of some short number agrees with 1.5 in all of a double's digits.
func (c *call) endsSoon(v value) value {
	first, last := c.args[0], c.args[len(c.args)-1]
	_, scale := first.kind().digits()
	isShortRoot := c.sql("printf('%.15g', $1) = printf('%.6g', $1)", v)
	switch {
	case c.name == "sqrt":
		return isShortRoot
	case c.name == "exp":
		return c.sql("$1 = 0", last)
	case !strings.HasPrefix(c.name, "l"):
		return c.sql(fmt.Sprintf("$1 IN (0, 1) OR $2 = 0.5 AND $4 OR $2 %% 1 = 0 AND ($1 = 10 OR $2 >= 0 AND abs($3) * pow(10, %d * ($1 %% 1 <> 0)::INTEGER * $2::DOUBLE) < 1e%d)", scale, steadyDigits), first, last, v, isShortRoot)
	case c.name == "ln":
		c.seemsWhole = true
		return c.sql("$1 = 1", last)
	case len(c.args) == 2 && scale > 0:
		c.seemsWhole = true
		return c.sql("$1 % 1 = 0 AND $2", first, c.isWhole(v))
	}
	return c.isWhole(v)
}

// power takes DuckDB's result of exp or power. PostgreSQL keeps a whole power only to 16 places, or its base's, and any other down to 1e-1000.
func (c *call) power(v value) value {
	c.powers = true
	base, exponent := c.args[0], c.to(doubleKind, c.args[len(c.args)-1])
	raw, lost := v, c.sql("abs($1) > 9007199254740992", exponent)
	if !c.checksRange() {
		lost = c.sql("isinf($1) OR $2", v, lost)
	}
	isWhole, isZero := c.sql("false"), c.sql("false")
	if c.name != "exp" {
		isWhole, isZero = c.sql("$1 % 1 = 0", exponent), c.sql("$1 = 0", base)
	}
	switch _, scale := base.kind().digits(); {
	case c.name == "exp":
		v = c.unlessOutOfRange(v, raw, isZero)
	case anyRounded(c.args...) || base.kind().padded && scale > 16: // Its places are not known, nor whether its exponent is whole.
		doubt := c.sql("abs($1) < "+tooNear+" AND $2 AND NOT $3", v, isWhole, isZero)
		if v = c.unlessOutOfRange(v, raw, isZero); c.careful {
			v = c.unless(doubt, "sorting or testing so small a numeric power", "work in float8", v)
		}
	default:
		v = c.sql("CASE WHEN $2 AND abs($1) < 0.01 THEN round($1, $3) ELSE $1 END", v, isWhole, whole(max(16, scale)))
		v = c.unlessOutOfRange(v, raw, c.sql("$1 OR $2 AND abs($3) < 1", isZero, isWhole, raw))
	}
	if c.name != "exp" && (c.careful || c.rounds) {
		v = c.unless(c.sql("abs($1) > "+mostExponent, exponent), "sorting, testing or rounding a numeric power with an exponent over "+mostExponent, "work in float8", v)
	}
	return c.unless(lost, "a numeric of over 308 digits, or with so large an exponent,", "use its logarithm", v)
}

// wholePower multiplies out a square, a cube or a fourth power. PostgreSQL keeps 16 places of those.
func (c *call) wholePower() (_ value, ok bool) {
	if len(c.args) != 2 || c.name == "log" || !c.args[0].is(integer|exact) {
		return value{}, false
	}
	base, exponent := c.args[0], positiveLiteral(c.args[1])
	_, scale := base.kind().digits()
	if exponent == nil || !exponent.IsInt() || exponent.Cmp(big.NewRat(4, 1)) > 0 || int(exponent.Num().Int64())*scale > 16 {
		return value{}, false
	}
	times := int(exponent.Num().Int64())
	c.cuts = true
	v := c.sql("$1"+strings.Repeat(" * $1", times-1), c.to(decimalKind(mostDigits, scale), base))
	return v.as(decimalKind(mostDigits, times*scale).roundedIf(true)).inFull(func() *formula {
		if base.kind().rounded { // It may have more places than 16.
			return nil
		}
		f := operand(c.fraction("1."+strings.Repeat("0", 16-times*scale), places))
		for range times {
			f = c.apply(division.Times, f, operand(base))
		}
		return f
	}), true
}

func (c *call) extreme() value {
	args, common := c.unify(c.args)
	v := c.with(c.name, args...)
	if common().is(interval) { // DuckDB's own compare months and days before they compare clocks.
		v = c.call(map[string]string{"greatest": "list_max", "least": "list_min"}[c.name], c.call("list_value", args...))
	}
	v.kind = common
	return c.chosen(v, c.args, c.sortable, func(texts []value) value {
		for i, text := range texts { // PostgreSQL takes the first of equal values.
			rank := i
			if c.name == "greatest" {
				rank = len(texts) - i
			}
			texts[i] = c.sql("replace($1, ' ', $2)", text, quoted(fmt.Sprintf(" %06d:", rank)))
		}
		return c.with(c.name, texts...)
	})
}

// nullIf has the type that its first argument is compared as.
func (c *call) nullIf() value {
	a, b := c.args[0], c.args[1]
	if a.is(untyped) && b.is(number) {
		a, _ = c.operands()
	}
	b = c.adopt(b, a.kind())
	switch {
	case a.is(integer|numeric) && b.is(float):
		a = c.to(doubleKind, a)
	case a.is(integer) && b.is(numeric):
		a = c.to(hugeintKind, a)
	case a.is(float4) && b.is(integer|numeric):
		b = c.to(doubleKind, b)
	}
	var v value
	if equal, ok := c.compareInFull("COMPARE_EQUAL", a, b); ok {
		v = c.sql("CASE WHEN $1 THEN NULL ELSE $2 END", equal, a)
	} else {
		v = c.with(c.name, c.matchable(a, b), b)
	}
	if a.reach != nil {
		c.loseReach(a)
	}
	result := v
	v = c.chosen(v, []value{a}, c.fullText, func(texts []value) value { return c.sql("CASE WHEN $1 IS NOT NULL THEN $2 END", result, texts[0]) })
	if a.formula != nil && c.isRepeatable(v) { // A product with 1 keeps the places.
		v.formula = joined(a, division.Times, c.sql("CASE WHEN $1 IS NOT NULL THEN 1 END", v).as(integerKind))
	}
	if a.is(number) {
		return v.as(a.kind())
	}
	return v
}
