package narrow

// This file divides one aggregate by another, as PostgreSQL's dialect does for an average or a ratio.

import (
	"slices"
	"strconv"
	"sync"

	"github.com/tidemark/tidemark/internal/sql/division"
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
	operand := func(n syntax.Node) output {
		o := c.output(n)
		c.require(o.aggregate != isKey && o.divides == nil && (o.kind.Class == scan.Integer || o.kind.Class == scan.Decimal))
		return o
	}
	option := func(n syntax.Node) int {
		text, _ := n.Literal("INTEGER")
		number, err := strconv.Atoi(text)
		c.require(err == nil && 0 <= number && number <= division.MostDigits && len(holesIn(n)) == 0)
		return number
	}
	o.kind = scan.Type{Class: scan.Decimal, Digits: division.MostDigits, Scale: division.Places}
	o.divides = &quotient{operand(arguments[0]), operand(arguments[1]), division.Cut{Least: option(arguments[2]), Places: division.Places, Digits: option(arguments[3])}}
	return o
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
