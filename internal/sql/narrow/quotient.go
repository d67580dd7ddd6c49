package narrow

// This file divides one aggregate by another, as PostgreSQL's dialect does for an average or a ratio.

import (
	"bytes"
	"slices"
	"strconv"
	"sync"

	"github.com/tidemark/tidemark/internal/sql/division"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// quotient is a call of duck.Quotient.
type quotient struct {
	dividend, divisor output
	cut               division.Cut
}

func (c *compiler) quotient(call syntax.Node) (o output) {
	arguments := call.Arguments()
	if !c.require(len(arguments) == 4) {
		return o
	}
	option := func(n syntax.Node) int {
		text, _ := n.Literal("INTEGER")
		number, err := strconv.Atoi(text)
		c.require(err == nil && 0 <= number && number <= division.MostDigits && len(holesIn(n)) == 0)
		return number
	}
	return c.divided(arguments[0], arguments[1], option(arguments[2]), option(arguments[3]))
}

func (c *compiler) divided(dividend, divisor syntax.Node, least, digits int) output {
	operand := func(n syntax.Node) output {
		o := c.output(n)
		c.require(o.aggregate != isKey && o.divides == nil && (o.kind.Class == scan.Integer || o.kind.Class == scan.Decimal))
		return o
	}
	return output{
		kind:    scan.Type{Class: scan.Decimal, Digits: division.MostDigits, Scale: division.Places},
		divides: &quotient{operand(dividend), operand(divisor), division.Cut{Least: least, Places: division.Places, Digits: digits}},
	}
}

// ordering takes the key of one quotient as that quotient, whose ties the key then breaks.
func (c *compiler) ordering(n syntax.Node) ordering {
	arguments := n.Arguments()
	if n.Function() != duck.FormulaAsKey || len(arguments) != 5 {
		return ordering{output: c.output(n)}
	}
	steps, _ := arguments[2].Literal("INTEGER")
	c.require(division.Steps(steps) == division.OneQuotient && len(holesIn(arguments[2])) == 0)
	o := ordering{output: c.divided(arguments[3], arguments[4], 0, 0), byKey: true}
	o.divides.cut.Least = max(o.divides.dividend.kind.Scale, o.divides.divisor.kind.Scale)
	return o
}

// compareKeys takes two groups whose quotients have the same value.
func (q *quotient) compareKeys(first, second ranked) int {
	var operands [2][2]division.Number
	for i, r := range [...]ranked{first, second} {
		var a, b cell
		q.dividend.read(&a, r.lot, r.group)
		q.divisor.read(&b, r.lot, r.group)
		operands[i] = [2]division.Number{q.dividend.number(&a), q.divisor.number(&b)}
	}
	if operands[0] == operands[1] {
		return 0
	}
	d := dividers.Get().(*division.Divider)
	defer dividers.Put(d)
	// A quotient that fails has had the statement declined.
	a, _ := d.AppendKey(nil, division.OneQuotient, operands[0][:])
	b, _ := d.AppendKey(nil, division.OneQuotient, operands[1][:])
	return bytes.Compare(a, b)
}

var dividers = sync.Pool{New: func() any { return new(division.Divider) }}

func (q *quotient) read(to *cell, groups *scan.Groups, group int) {
	var a, b cell
	q.dividend.read(&a, groups, group)
	q.divisor.read(&b, groups, group)
	if to.isNull = a.isNull || b.isNull; to.isNull {
		return
	}
	d := dividers.Get().(*division.Divider)
	n, err := d.Divide(q.dividend.number(&a), q.divisor.number(&b), q.cut)
	dividers.Put(d)
	to.n, to.fails = scan.Int128{High: n.High, Low: n.Low}, err != nil || q.dividend.overflows(&a) || q.divisor.overflows(&b)
}

func (o *output) number(value *cell) division.Number {
	return division.Number{High: value.n.High, Low: value.n.Low, Scale: o.kind.Scale}
}

func (o *output) overflows(value *cell) bool {
	_, fits := value.n.Int64()
	return o.fitsBigint && !fits
}

// declineFailures leaves a statement to DuckDB if a group that may count is sorted or tested by a quotient that fails.
func (q *Query) declineFailures(take scan.Taker) scan.Taker {
	var deciding []output
	for _, o := range q.shape.order {
		deciding = append(deciding, o.output)
	}
	for _, t := range q.shape.having {
		deciding = append(deciding, t.output)
	}
	if deciding = slices.DeleteFunc(deciding, func(o output) bool { return o.divides == nil }); len(deciding) == 0 {
		return take
	}
	return func(lot *scan.Groups) (bool, error) {
		for group := range lot.Len() {
			for i := range deciding {
				var value cell
				if deciding[i].read(&value, lot, group); value.fails && q.passes(lot, group) {
					return false, scan.ErrDeclined
				}
			}
		}
		return take(lot)
	}
}
