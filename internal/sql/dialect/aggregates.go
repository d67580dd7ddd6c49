package dialect

// An aggregate is rewritten only as others whose states merge, so that servers still send a row for each group.

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/division"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

var aggregateRules = []rule{
	{"sum", takes(int2 | int4), gives(bigintKind)},
	{"sum", takes(float4), gives(realKind)},
	{"sum", takes(numeric), (*call).total},
	{"avg", takes(integer | exact), (*call).average},
	{"avg", takes(inexact), (*call).total},
	{"min max first_value last_value", takes(numeric), (*call).picks},
	{"nth_value", takes(numeric, integer), (*call).picks},
	{"lag lead", takes(anything, integer, anything), (*call).neighbour},
	{"lag lead", takes(numeric, more), (*call).picks},
	{"sum avg", takes(interval), (*call).ofIntervals},
	{"ntile", takes(integer), func(c *call) value {
		if !c.isConstant(c.args[0].node) {
			return c.refuse("a number of tiles that varies", "give a constant")
		}
		return c.to(integerKind, c.plain())
	}},
	{"stddev stddev_pop stddev_samp variance var_pop var_samp", takes(integer | numeric), (*call).deviation},
	{"stddev_pop var_pop", takes(float), func(c *call) value { return c.ofFinite(c.plain()) }},
	{"corr regr_slope", takes(number, number), func(c *call) value { return c.ofFinite(c.nullIfFlat()) }},
	{"regr_intercept regr_r2 regr_sxx regr_syy", takes(number, number), func(c *call) value { return c.ofFinite(c.plain()) }},
	{"count", takes(record), func(c *call) value {
		if c.args[0].kind() == wholeRowKind { // DuckDB would count the rows that an outer join makes up.
			return c.refuse("a count of whole rows", "count one of their columns, or *")
		}
		return c.plain()
	}},
	{"array_agg", takes(array), refused("use list, which gives a list of lists")},
	{"array_agg", takes(anything), (*call).collect},
	{"string_agg", takes(text, text), (*call).collect},
	{"string_agg", takes(bytea, bytea), refused("cast its arguments to text")},
}

// keepsRounding is for a call that gives its first argument's sort of numeric.
func (c *call) keepsRounding() value { return c.keepsRoundingAs(c.name) }

func (c *call) keepsRoundingAs(name string) value {
	v := c.with(name, c.args...)
	return v.as(v.kind().roundedLike(c.args[0].kind()))
}

// picks is for a call that gives one of its first argument's values.
func (c *call) picks() value {
	return c.chosen(c.keepsRounding(), c.args[:1], c.sortable, func(texts []value) value { return c.with(c.name, append(texts, c.args[1:]...)...) })
}

// total is a sum of numerics, or an average of those that are doubles.
func (c *call) total() value {
	v, item := c.keepsRounding(), c.args[0]
	v = v.as(v.kind().driftingIf(item.is(inexact) || item.kind().isCut()))
	if item.is(inexact) && c.careful {
		gains := c.with("sum", c.sql("greatest($1, 0)", item)).as(inexactKind)
		losses := c.sql("-$1", c.with("sum", c.sql("least($1, 0)", item))).as(inexactKind)
		v = c.unlessCancelled(gains, losses, v)
	}
	if v = c.summed(v); v.formula == nil && c.isApproximate(item) {
		v = c.withReachOfSum(v, item)
	}
	return v
}

func (c *call) average() value {
	if c.args[0].is(untyped | null) {
		return c.plain()
	}
	v := c.summed(c.quotient(c.keepsRoundingAs("sum"), c.with("count", c.args...)))
	if decimal := v.forRounding; c.args[0].kind().isOnlyCut() && c.numerics == InDecimals {
		// It is within 1e-18 of PostgreSQL's sum over the count. Its full form needs each item's places, so that is left to the run in doubles.
		v.forRounding = func(how string, scale int) value {
			own := decimal(how, scale)
			if how != "round" {
				return own
			}
			units, gap := c.toStep(own, how, scale)
			near := c.sql(fmt.Sprintf("$2 < 1e-14 * $1 + 1e%d", max(scale, 0)-places+1), units, gap)
			return c.unlessSmall(near, own).as(decimalKind(mostDigits, places))
		}
	}
	return v.as(v.kind().driftingIf(v.kind().drifts || c.args[0].kind().isCut()))
}

func (c *call) deviation() value { return c.deviationValue().inFull(c.deviationInFull) }

// freedom returns the count, or one less for a sample, and 1 for a deviation or 0 for a variance.
func (c *call) freedom(count value) (freedom, root value) {
	freedom, root = count, whole(0)
	if !strings.HasSuffix(c.name, "_pop") {
		freedom = c.sql("nullif($1, 1) - 1", count).as(bigintKind)
	}
	if strings.HasPrefix(c.name, "stddev") {
		root = whole(1)
	}
	return freedom, root
}

// deviationInFull takes PostgreSQL's own steps.
func (c *call) deviationInFull() *formula {
	item := c.args[0]
	f := c.fullOf(item)
	if f == nil || c.node.Is("distinct") {
		return nil
	}
	sumOf := func(f *formula) *formula { return c.sumOfParts(c.partsOf(c.callOn(duck.FormulaInParts, f, 0, 0))) }
	var sum, squares *formula
	if before, scale := item.kind().digits(); item.kind().rounded || item.kind().padded || before+scale > squaredDigits || scale > 6 {
		sum, squares = sumOf(f), sumOf(c.apply(division.Times, f, f))
	} else if sum = operand(c.with("sum", item)); before+scale <= shortDigits {
		_, low := c.sumOfSquares(item, before, scale)
		squares = operand(low)
	} else {
		high, low := c.sumOfSquares(item, before, scale)
		units := c.apply(division.Plus, c.apply(division.Times, operand(high), operand(c.fraction("18446744073709551616", places))), operand(low))
		squares = c.apply(division.Times, units, operand(c.fraction(fmt.Sprint("1e-", 2*scale), places)))
	}
	count := c.with("count", item).as(bigintKind)
	freedom, root := c.freedom(count)
	spread := c.apply(division.Minus, c.apply(division.Times, operand(count), squares), c.apply(division.Times, sum, sum))
	return c.apply(division.Variance, c.apply(division.Over, spread, c.apply(division.Times, operand(count), operand(freedom))), operand(root))
}

// deviationValue is steady, unless it is of values that are rounded themselves.
func (c *call) deviationValue() value {
	item := c.args[0]
	_, scale := item.kind().digits()
	steady := item.is(integer|exact) && scale <= 6 && !c.node.Is("distinct")
	// PostgreSQL drops all the places of a large deviation of integers, which shows even in a double.
	if steady && (c.careful || c.rounds || scale == 0) {
		return c.deviationBySums()
	}
	v := c.deviationInDoubles()
	c.loseReach(item) // It is of differences.
	if c.node.Is("distinct") && item.is(integer|exact) && scale <= 6 && strings.HasPrefix(c.name, "stddev") {
		large := "1e8"
		if c.careful || c.rounds {
			large = "1e4"
		}
		v = c.unless(c.sql("$1 >= "+large, v), "a large deviation of distinct numerics", "select the distinct ones in a subquery", v)
	}
	return c.approximated(v, steady)
}

// deviationBySums has PostgreSQL's digits, as far as a double holds them.
func (c *call) deviationBySums() value {
	item := c.args[0]
	before, scale := item.kind().digits()
	count, sum := c.with("count", item), c.with("sum", item)
	freedom, root := c.freedom(count)
	least := 2 * leastPlaces(item, whole(1))
	high, low := c.sumOfSquares(item, before, scale)
	spread := []value{count, c.divisible(sum), freedom, high, low, whole(least), root}
	v := c.approximated(c.call(duck.DeviationAsDouble, spread...), true)
	if before+scale > squaredDigits && !c.careful && !c.rounds {
		largest := c.with("max", c.sql("abs($1::DOUBLE)", item))
		return c.sql(fmt.Sprintf("CASE WHEN $1 < 9e%d THEN $2 ELSE $3 END", squaredDigits-1), largest, v, c.deviationInDoubles()).as(v.kind())
	}
	v.forRounding = func(string, int) value { return c.call(duck.Deviation, spread...).as(roundedKind) }
	return v
}

// squaredDigits are the most whose square fits in a HUGEINT, and shortDigits those whose squares can be added up there.
const squaredDigits, shortDigits = 19, 13

// sumOfSquares adds up the high and the low 64 bits apart, where the whole could overflow. It refuses a longer number, or leaves it out.
func (c *call) sumOfSquares(item value, before, scale int) (high, low value) {
	switch {
	case item.is(int2 | int4):
		return whole(0), c.with("sum", c.sql("$1 * $1", c.to(bigintKind, item)))
	case before+scale <= shortDigits:
		return whole(0), c.with("sum", c.product(item, item))
	}
	units := c.to(hugeintKind, item)
	if scale > 0 {
		units = c.sql(fmt.Sprintf("CAST(CAST($1 AS DECIMAL(38, %d)) * 1%s AS HUGEINT)", scale, strings.Repeat("0", scale)), item)
	}
	if before+scale > squaredDigits {
		long := c.sql(fmt.Sprintf("abs($1) >= 1%0*d", squaredDigits, 0), units)
		if units = c.sql("CASE WHEN NOT $1 THEN $2 END", long, units); c.careful || c.rounds {
			units = c.unless(long, "sorting, testing or rounding a deviation of numbers of over 19 digits", "subtract a constant from them, or work in float8", units)
		}
	}
	square := c.sql("$1 * $1", units)
	return c.with("sum", c.sql("$1 >> 64", square)), c.with("sum", c.sql("$1 & 18446744073709551615", square))
}

// deviationInDoubles loses the last digits of a long number. It refuses values that differ only in those.
func (c *call) deviationInDoubles() value {
	v := c.to(doubleKind, c.plain())
	if whole, scale := c.args[0].kind().digits(); whole+scale <= 10 || c.args[0].is(untyped|null) {
		return v
	}
	least, most := c.with("min", c.args...), c.with("max", c.args...)
	if c.args[0].is(inexact) { // It adds up their squares.
		largest := c.sql("greatest(abs($1), abs($2))", least, most)
		v = c.unlessOutOfRange(v, c.sql("$1 * $1 * 1e-20::DOUBLE", largest), c.sql("$1 = 0", largest))
	}
	share, digits := "1e-10", "ten"
	if c.careful {
		share, digits = mostCancelled, "six"
	}
	near := c.sql("$2::DOUBLE - $1::DOUBLE < "+share+" * abs($2::DOUBLE)", least, most)
	if !c.args[0].is(inexact) || c.careful { // Otherwise its own last digits are noise.
		v = c.unless(near, c.name+" of numbers whose first "+digits+" digits are all the same", "subtract a constant from them", v)
	}
	return c.sql("CASE WHEN $1 = $2 THEN 0 * $3 ELSE $4 END", least, most, c.plain(), v)
}

// ofIntervals sums months, days and clocks apart.
func (c *call) ofIntervals() value {
	var sums []value
	for _, field := range []string{monthsSQL, daysSQL, microsSQL} {
		sums = append(sums, c.with("sum", c.sql(field, c.args[0])))
	}
	if c.node.Is("distinct") {
		return c.refuse("the "+c.name+" of distinct intervals", "select the distinct ones in a subquery")
	}
	sum := c.sql("to_months($1::INTEGER) + to_days($2::INTEGER) + to_microseconds($3::BIGINT)", sums...).as(intervalKind)
	if c.name == "sum" {
		return sum
	}
	return c.scale("/", sum, c.with("count", c.args[0]))
}

// ofFinite is for a statistic for which DuckDB gives 0 or NULL, and not NaN, if a group's one value is not finite.
func (c *call) ofFinite(statistic value) value {
	for _, v := range c.args {
		if v.is(float) {
			statistic = c.unless(c.sql("NOT $1", c.with("bool_and", c.call("isfinite", v))), c.name+" of a value that is not finite", "filter with isfinite", statistic)
		}
	}
	return statistic
}

// neighbour gives the value and the default one type. DuckDB would convert the default.
func (c *call) neighbour() value {
	both, common := c.unify([]value{c.args[0], c.args[2]})
	if k := common(); k.is(number | moment) {
		v := c.with(c.name, c.to(k, both[0]), c.args[1], both[1]).as(k)
		return c.chosen(v, []value{c.args[0], c.args[2]}, c.fullText, func(texts []value) value { return c.with(c.name, texts[0], c.args[1], texts[1]) })
	}
	return c.with(c.name, both[0], c.args[1], both[1])
}

// nullIfFlat is NULL where a variance of zero makes DuckDB's result NaN.
func (c *call) nullIfFlat() value {
	flat := c.sql("$1 = 0", c.with("var_pop", c.sql("CASE WHEN $1 IS NOT NULL THEN $2 END", c.args...)))
	if c.name == "corr" {
		flat = c.sql("$1 OR $2 = 0", flat, c.with("var_pop", c.sql("CASE WHEN $2 IS NOT NULL THEN $1 END", c.args...)))
	}
	return c.sql("CASE WHEN $1 THEN NULL ELSE $2 END", flat, c.plain()).as(doubleKind)
}

// collect sorts distinct values, as PostgreSQL does to find them. It joins text with nothing if the delimiter is NULL.
func (c *call) collect() value {
	if c.args[0].isRecord() {
		return c.refuse("an array of rows", "use list, which gives structs")
	}
	if c.node.Class() == "FUNCTION" && c.node.Is("distinct") && c.node.Child("order_bys").Len("orders") == 0 && !c.isConstant(c.args[0].node) {
		order := syntax.Node{"type": "ASCENDING", "null_order": "ORDER_DEFAULT", "expression": c.args[0].node}
		c.node = c.node.With(syntax.Node{"order_bys": syntax.Node{"type": "ORDER_MODIFIER", "orders": syntax.List(order)}})
	}
	if c.name == "array_agg" {
		return c.keepsRounding()
	}
	if _, literal := c.args[1].literal(); !literal {
		c.args[1] = c.sql("coalesce($1, '')", c.args[1])
	}
	return c.plain()
}

// isOrderedSet reports whether the call is one such as `percentile_cont(0.5) WITHIN GROUP (ORDER BY x)`.
func (c *call) isOrderedSet() bool {
	given := map[string]int{"quantile_cont": 2, "quantile_disc": 2, "mode": 1}[c.name]
	return c.node.Child("order_bys").Len("orders") == 1 && c.node.Len("arguments") == given-1
}

// orderedSet interpolates between numbers as doubles. DuckDB would keep a DECIMAL's scale.
func (c *call) orderedSet() value {
	order := c.node.Child("order_bys").Children("orders")[0]
	sorted := c.expression(order.Child("expression"), c.scope)
	if c.name == "mode" {
		if key, isText := c.keyOf(sorted); isText {
			return c.fromKey(c.within(order, key), sorted.kind())
		}
	}
	v := c.within(order, sorted)
	if c.name != "quantile_disc" || !v.is(numeric) {
		return v
	}
	return c.chosen(v, []value{sorted}, c.sortable, func(texts []value) value { return c.within(order, texts[0]) })
}

// within has a copy of the call, whose clauses it changes.
func (c call) within(order syntax.Node, sorted value) value {
	if c.name == "quantile_cont" && sorted.is(number) {
		sorted = c.to(doubleKind, sorted)
	}
	if c.name == "quantile_cont" && sorted.is(interval) {
		return c.refuse("percentile_cont of intervals", "use percentile_disc, or extract(epoch FROM x)")
	}
	if sorted.is(unknown) {
		sorted = c.refuseLater("a percentile of a value whose type is not known", "add a cast", sorted)
	}
	if len(c.args) == 1 && c.args[0].is(untyped) {
		c.args[0] = c.to(doubleKind, c.args[0])
	}
	if c.name == "quantile_disc" && c.overshoots() {
		return c.byPosition(sorted, order.Type() == "DESCENDING")
	}
	c.node = c.node.With(syntax.Node{"order_bys": c.node.Child("order_bys").With(syntax.Node{"orders": syntax.List(order.With(syntax.Node{"expression": sorted.node}))})})
	v := c.plain()
	v.kind = c.call(c.name, append([]value{sorted}, c.args...)...).kind
	if c.name == "quantile_cont" && sorted.is(float8) && len(c.args) == 1 {
		v = c.keepsTies(v)
	}
	return v.as(v.kind().roundedLike(sorted.kind()))
}

// PercentileField marks the expression that stands for a percentile_cont, so that the scan can work it out. DuckDB does not read it.
const PercentileField = "tidemark:percentile"

// TieNoise is the share by which DuckDB's point between two equal doubles can differ from them.
const TieNoise = 5e-16

// keepsTies makes a percentile between two equal values that very value, as it is in PostgreSQL. DuckDB weighs the two, and can miss it.
// The discrete percentile is always one of them.
func (c *call) keepsTies(blended value) value {
	const what, advice = "percentile_cont beside an infinite value", "use percentile_disc" // PostgreSQL has NaN for most of those.
	nearest := func(blended, picked string) string {
		return fmt.Sprintf("CASE WHEN abs(%s - %s) <= %g * abs(%[2]s) THEN %[2]s ELSE %[1]s END", blended, picked, TieNoise)
	}
	picked := c.with("quantile_disc", c.args...)
	if blended.is(array) {
		v := c.sql("list_transform(list_zip($1, $2), lambda pair: "+nearest("pair[1]", "pair[2]")+")", blended, picked)
		return c.unless(c.sql("list_has_any($1, ['inf', '-inf']::DOUBLE[])", blended), what, advice, c.sql("CASE WHEN $1 IS NOT NULL THEN $2 END", blended, v)).as(blended.kind())
	}
	v := c.unless(c.sql("isinf($1)", blended), what, advice, c.sql(nearest("$1", "$2"), blended, picked)).as(blended.kind())
	v.node = v.node.With(syntax.Node{PercentileField: true})
	return v
}

// overshoots reports whether a percentile's fraction, as a double, can give a product just above a whole number, as 0.07 * 100 does.
// PostgreSQL then takes the next row, and DuckDB does not.
func (c *call) overshoots() bool {
	fractions, _ := c.constant(c.args[0])
	for digits := range strings.SplitSeq(strings.Trim(fractions, "[]"), ", ") {
		if fraction, ok := new(big.Rat).SetString(digits); ok {
			double, _ := fraction.Float64()
			if excess, _ := fraction.Sub(new(big.Rat).SetFloat64(double), fraction).Float64(); double > 0 && double < 1 && excess > double*0x1p-54 {
				return true
			}
		}
	}
	return false
}

// byPosition is percentile_disc by PostgreSQL's own arithmetic.
func (c *call) byPosition(sorted value, descending bool) value {
	c.node = c.node.With(syntax.Node{"order_bys": syntax.Node{"type": "ORDER_MODIFIER"}})
	direction := "ASC"
	if descending {
		direction = "DESC"
	}
	all, count := c.sql("list_sort($1, $2, 'NULLS LAST')", c.with("list", sorted), quoted(direction)), c.with("count", sorted)
	if c.args[0].is(array) {
		const positions = `list_transform($3::DOUBLE[], lambda "its fraction": greatest(ceil("its fraction" * $2), 1)::BIGINT)`
		return c.sql("CASE WHEN $2 > 0 THEN list_select($1, "+positions+") END", all, count, c.args[0]).as(sorted.kind().list())
	}
	return c.sql("$1[ceil($3::DOUBLE * $2)::BIGINT]", all, count, c.args[0]).as(sorted.kind())
}

// dividingOnlyFiltered makes each divisor NULL in the rows that an aggregate's FILTER leaves out. DuckDB works out the arguments of those too.
func (r *rewriter) dividingOnlyFiltered(aggregate syntax.Node) syntax.Node {
	filter := aggregate.Child("filter")
	if filter == nil {
		filter = aggregate.Child("filter_expr")
	}
	if filter == nil || !r.isRepeatable(value{node: filter}) {
		return aggregate
	}
	var mend func(syntax.Node) syntax.Node
	mend = func(n syntax.Node) syntax.Node {
		if n.IsQuery() || n.Class() == "LAMBDA" || r.functions.Of(n)&syntax.Aggregates != 0 { // A window's filter is of the groups.
			return n
		}
		n = n.Map(mend)
		operands := n.Children("arguments")
		if n.Function() != "/" || len(operands) != 2 || !syntax.Has(operands[1], func(n syntax.Node) bool { return n.Class() == "COLUMN_REF" }) {
			return n
		}
		divisor := fill(r.template("CASE WHEN $1 THEN $2 END"), []syntax.Node{filter, operands[1].Child("expression")})
		return n.With(syntax.Node{"arguments": syntax.List(operands[0], operands[1].With(syntax.Node{"expression": divisor}))})
	}
	return aggregate.With(syntax.Node{"arguments": aggregate["arguments"]}.Map(mend))
}
