package narrow

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// output is a value of each group: a key, or an aggregate.
type output struct {
	kind scan.Type
	// aggregate is its name in SQL, or "" for a key.
	aggregate string
	at        int // among the keys or the measures
	// of is the type that an average is taken of.
	of scan.Type
}

var aggregates = map[string]scan.Function{
	"count_star": scan.Rows, "count": scan.Count, "sum": scan.Sum, "avg": scan.Sum, "min": scan.Min, "max": scan.Max,
}

// sumDigits is the width of a sum of decimals.
const sumDigits = 38

func (c *compiler) output(n syntax.Node) (o output) {
	c.require(!syntax.Has(n, isHole))
	if aggregates[n.Function()] != "" {
		o = c.aggregate(n)
	} else {
		var key scan.Key
		key, o.kind = c.key(n)
		o.at = slices.Index(c.keys, key)
	}
	c.require(o.at >= 0 && (o.kind != instant || c.isUTC))
	return o
}

func (c *compiler) aggregate(call syntax.Node) output {
	o, m := output{aggregate: call.Function()}, scan.Measure{Function: aggregates[call.Function()]}
	if m.Function != scan.Rows {
		m.Column, o.of = c.column(only(call))
	}
	if filter := call.Child("filter"); filter != nil {
		condition := c.condition(filter, false)
		test, ok := c.fixed().test(&condition, c.types)
		c.require(ok)
		m.Filter = &test
	}
	switch o.kind = o.of; {
	case m.Function == scan.Rows, m.Function == scan.Count:
		o.kind = bigint
	case o.aggregate == "avg":
		o.kind = double
	case m.Function == scan.Sum && o.of.Class == scan.Decimal:
		o.kind.Digits = sumDigits
	}
	if o.at = slices.IndexFunc(c.measures, func(other scan.Measure) bool { return reflect.DeepEqual(m, other) }); o.at < 0 {
		o.at, c.measures = len(c.measures), append(c.measures, m)
	}
	return o
}

// is reports whether the output is written as values of one of DuckDB's types are.
func (o *output) is(kind string) bool {
	switch o.kind.Class {
	case scan.Integer:
		return kind == "HUGEINT" || scan.TypeOf(kind).Class == scan.Integer
	case scan.Decimal:
		return kind == fmt.Sprintf("DECIMAL(%d,%d)", o.kind.Digits, o.kind.Scale)
	}
	return scan.TypeOf(kind) == o.kind
}

// cell is one value. Only the field for its type is set.
type cell struct {
	isNull bool
	n      scan.Int128
	float  float64
	text   []byte
}

// compare takes values that are not NULL. As in DuckDB, NaN is above all else, and equal to itself.
func (a *cell) compare(b *cell) int {
	if order := a.n.Compare(b.n); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(-b.float, -a.float), bytes.Compare(a.text, b.text))
}

// read fills in an empty cell. To return one would cost more than all the rest.
func (o *output) read(to *cell, groups *scan.Groups, group int) {
	if o.aggregate == "" {
		switch key := groups.Key(group, o.at); {
		case key == nil:
			to.isNull = true
		case o.kind.Class == scan.Text:
			to.text = key
		default:
			to.set(binary.BigEndian.Uint64(key), &o.kind)
		}
		return
	}
	switch total := &groups.Totals(group)[o.at]; {
	case o.aggregate == "count_star", o.aggregate == "count":
		to.n.Low = total.Count
	case total.Count == 0:
		to.isNull = true
	case o.aggregate == "avg":
		to.float = average(*total, o.of)
	case o.aggregate != "sum":
		to.set(total.Low, &o.kind)
	case o.kind.Class == scan.Double:
		to.float = math.Float64frombits(total.Low)
	default:
		to.n = total.Int128
	}
}

func (a *cell) set(ordinal uint64, t *scan.Type) {
	if t.Class == scan.Double {
		a.float = scan.ToFloat(ordinal)
	} else {
		a.n = scan.Int128{Low: ordinal}.Sub(scan.Int128{Low: t.Zero()})
	}
}

func cellOf(ordinal uint64, t scan.Type) (value cell) {
	value.set(ordinal, &t)
	return value
}

// average is the nearest DOUBLE to an exact sum's mean. DuckDB's own last digit depends on its plan.
func average(total scan.Total, of scan.Type) float64 {
	if of.Class == scan.Double {
		return math.Float64frombits(total.Low) / float64(total.Count)
	}
	divisor := scan.Widen(tenTo(of.Scale)).Times(total.Count)
	if sum, fits := total.Int64(); fits && -1<<53 < sum && sum < 1<<53 && divisor.Compare(scan.Widen(1<<53)) < 0 {
		return float64(sum) / float64(divisor.Low)
	}
	mean, _ := new(big.Rat).SetFrac(total.Big(), divisor.Big()).Float64()
	return mean
}
