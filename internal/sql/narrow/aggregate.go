package narrow

// This file finds the measures that an aggregate needs.

import (
	"reflect"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// measure is a [scan.Measure] whose filter's constants have yet to be worked out. A row must pass all of its conditions.
type measure struct {
	function scan.Function
	column   int
	filter   []condition
}

// aggregate is how an output comes of a measure.
type aggregate uint8

const (
	isKey aggregate = iota
	counts
	sums
	averages
	extreme
	countsDistinct
	leastText
	mostText
	picksQuantile
	blendsQuantile
	varies
	deviates
	// countsAsSum is the sum of a 1 for each row.
	countsAsSum
)

type meaning struct {
	aggregate
	function scan.Function
}

var aggregates = map[string]meaning{
	"count_star": {counts, scan.Rows}, "count": {counts, scan.Count}, "sum": {sums, scan.Sum}, "avg": {averages, scan.Sum},
	"min": {extreme, scan.Min}, "max": {extreme, scan.Max}, "bool_and": {extreme, scan.Min}, "bool_or": {extreme, scan.Max},
	"quantile_disc": {picksQuantile, scan.Values}, "quantile": {picksQuantile, scan.Values},
	"quantile_cont": {blendsQuantile, scan.Values}, "median": {blendsQuantile, scan.Values},
	"variance": {varies, scan.Sum}, "var_samp": {varies, scan.Sum}, "stddev": {deviates, scan.Sum}, "stddev_samp": {deviates, scan.Sum},
	"var_pop": {varies, scan.Sum}, "stddev_pop": {deviates, scan.Sum},
}

// sumDigits is the width of a sum of decimals.
const sumDigits = 38

// output requires a key or an aggregate.
func (c *compiler) output(n syntax.Node) output {
	if g := c.groupOf(n); g != nil {
		return output{kind: g.kind, at: g.at + g.side*len(c.sides[0].keys)}
	}
	if n.Class() == "CAST" && !n.Is("try_cast") && castType(n) == bigint { // As PostgreSQL's dialect gives a sum.
		o := c.aggregate(n.Child("child"))
		c.require(o.aggregate == counts || o.aggregate == countsDistinct || o.aggregate == countsAsSum || o.aggregate == sums && o.of.Class == scan.Integer && o.of.Bits <= 32)
		o.fitsBigint = true
		return o
	}
	if n.Function() == duck.Quotient && n.SaysOnly("class", "type", "alias", "function_name", "qualified_name", "arguments", "order_bys") {
		return c.quotient(n)
	}
	if n.Is(dialect.PercentileField) {
		o := c.aggregate(percentileIn(n))
		o.keepsTies = true
		return o
	}
	return c.aggregate(n)
}

// percentileIn returns the call for which PostgreSQL's dialect has written an expression.
func percentileIn(expression syntax.Node) (call syntax.Node) {
	syntax.Walk(expression, func(n syntax.Node) bool {
		if n.Function() == "quantile_cont" {
			call = n
		}
		return call == nil
	})
	return call
}

func (c *compiler) aggregate(call syntax.Node) (o output) {
	known, ok := aggregates[call.Function()]
	if !c.require(ok && call.Class() == "FUNCTION" && c.sideOf(call) == 0 &&
		call.SaysOnly("class", "type", "alias", "function_name", "qualified_name", "arguments", "filter", "distinct", "order_bys")) {
		return o
	}
	o.aggregate, o.isOfAll = known.aggregate, strings.HasSuffix(call.Function(), "_pop")
	m := measure{function: known.function}
	if filter := call.Child("filter"); filter != nil {
		m.filter = []condition{c.condition(filter, false)}
	}
	value := c.argument(call, &o)
	if call.Is("distinct") && c.require(m.function == scan.Count) {
		o.aggregate, m.function = countsDistinct, scan.Distinct
	}
	var filtered output
	switch {
	case c.declined:
		return o
	case m.function == scan.Rows:
		o.kind, o.at = bigint, c.measure(m)
		return o
	case c.try(func() { filtered = c.ofCase(o, m, value) }):
		return filtered
	}
	return c.ofValue(o, m, value)
}

// argument returns the value that is aggregated, and notes any quantile's fraction.
func (c *compiler) argument(call syntax.Node, o *output) syntax.Node {
	arguments, orders := call.Arguments(), call.Child("order_bys").Children("orders")
	c.require(!slices.ContainsFunc(call.Children("arguments"), func(n syntax.Node) bool { return n.Text("name") != "" }))
	isQuantile := o.aggregate == picksQuantile || o.aggregate == blendsQuantile
	switch {
	case call.Function() == "median":
		arguments = append(arguments, syntax.Number("0.5"))
	case isQuantile && len(arguments) == 1 && len(orders) == 1 && orders[0].Type() != "DESCENDING": // That is WITHIN GROUP.
		arguments, orders = []syntax.Node{orders[0].Child("expression"), arguments[0]}, nil
	}
	if isQuantile && c.require(len(arguments) == 2 && arguments[1].Class() == "CONSTANT") {
		fraction, ok := c.fixed().constant(c.bare(arguments[1]))
		c.require(ok && fraction.class == scan.Decimal && 0 <= fraction.n && fraction.n <= tenTo(fraction.scale))
		o.fraction, arguments = fraction, arguments[:1]
	}
	if !c.require(len(orders) == 0 && len(arguments) <= 1) || len(arguments) == 0 {
		c.require(call.Function() == "count_star")
		return nil
	}
	return arguments[0]
}

// ofCase takes `CASE WHEN test THEN value END` as a filter, and in a sum `ELSE 0` too.
func (c *compiler) ofCase(o output, m measure, n syntax.Node) output {
	if !c.require(n.Class() == "CASE" && n.Len("case_checks") == 1) {
		return o
	}
	all, check := m.filter, n.Children("case_checks")[0]
	m.filter = append(slices.Clip(all), c.condition(check.Child("when_expr"), false))
	o = c.ofValue(o, m, check.Child("then_expr"))
	if _, isNull := n.Child("else_expr").Literal("NULL_LITERAL"); !isNull {
		text, isInteger := n.Child("else_expr").Literal("INTEGER")
		c.require(isInteger && text == "0" && (o.aggregate == countsAsSum || o.aggregate == sums && o.of.Class != scan.Double))
		o.zeros = &[2]int{c.measure(measure{function: scan.Rows, filter: all}), c.measure(measure{function: scan.Rows, filter: m.filter})}
	}
	return o
}

func (c *compiler) ofValue(o output, m measure, n syntax.Node) output {
	if text, isInteger := n.Literal("INTEGER"); isInteger && text == "1" && (o.aggregate == counts || o.aggregate == sums) {
		if m.function = scan.Rows; o.aggregate == sums {
			o.aggregate = countsAsSum
		}
		o.kind, o.at = bigint, c.measure(m)
		return o
	}
	m.column, o.of = c.column(c.unwidened(n, o.aggregate == blendsQuantile))
	isSmall := o.of.Class == scan.Integer && o.of.Bits <= 32
	switch o.kind = o.of; {
	case o.aggregate == counts, o.aggregate == countsDistinct:
		o.kind = bigint
	case o.aggregate == averages:
		o.kind = double
	case o.aggregate == varies, o.aggregate == deviates:
		o.kind, o.squares = double, c.measure(measure{scan.Squares, m.column, m.filter})
		c.require(isSmall)
	case o.aggregate == blendsQuantile:
		o.kind = double
		c.require(o.of.Class == scan.Integer || o.of.Class == scan.Double)
	case o.aggregate == picksQuantile:
		c.require(o.of.Class != scan.Text)
	case o.aggregate == sums && o.of.Class == scan.Decimal:
		o.kind.Digits = sumDigits
	case o.aggregate == extreme && o.of.Class == scan.Text:
		o.aggregate, m.function = map[scan.Function]aggregate{scan.Min: leastText, scan.Max: mostText}[m.function], scan.Distinct
	}
	c.require(m.function != scan.Sum || o.of.Class == scan.Integer || o.of.Class == scan.Decimal || o.of.Class == scan.Double)
	o.at = c.measure(m)
	return o
}

// unwidened takes a cast off an integer column, if that changes no value.
func (c *compiler) unwidened(n syntax.Node, toDouble bool) syntax.Node {
	column, _, ok := c.named(n.Child("child"))
	from, to := scan.TypeOf(column.Type), castType(n)
	if ok && n.Class() == "CAST" && from.Class == scan.Integer && (to.Class == scan.Integer && to.Bits > from.Bits || toDouble && castName(n) == "double" && from.Bits <= 32) {
		return n.Child("child")
	}
	return n
}

// measure returns its place.
func (c *compiler) measure(m measure) int {
	at := slices.IndexFunc(c.measures, func(other measure) bool { return reflect.DeepEqual(m, other) })
	if at < 0 {
		at, c.measures = len(c.measures), append(c.measures, m)
	}
	return at
}
