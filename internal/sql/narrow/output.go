package narrow

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/big"

	"github.com/tidemark/tidemark/internal/sql/scan"
)

// output is a value of each group: a key, or an aggregate.
type output struct {
	kind scan.Type
	aggregate
	at int // among the keys or the measures
	// of is the type that is aggregated.
	of       scan.Type
	fraction constant // of a quantile
	// squares is a variance's second measure, and isOfAll says that its rows are no sample.
	squares int
	isOfAll bool
	// keepsTies is for PostgreSQL's percentile_cont.
	keepsTies bool
	// zeros is for a sum with ELSE 0. It has the measures that count all of its rows, and those that give no such zero.
	zeros *[2]int
	// fitsBigint says that it is cast to one.
	fitsBigint bool
	// divides is set, with just the kind, for a quotient.
	divides *quotient
}

// isInexact reports whether PostgreSQL's dialect may refuse to compare it, by the other value.
func (o *output) isInexact() bool { return o.aggregate == varies || o.aggregate == deviates }

// is reports whether the output is written as values of one of DuckDB's types are.
func (o *output) is(kind string) bool {
	switch o.kind.Class {
	case scan.Integer:
		return kind == "HUGEINT" || scan.TypeOf(kind).Class == scan.Integer
	case scan.Decimal:
		digits, scale, ok := decimalOf(kind)
		return ok && scale == o.kind.Scale && (digits == scale) == (o.kind.Digits == scale)
	}
	return scan.TypeOf(kind) == o.kind
}

// cell is one value. Only the field for its type is set.
type cell struct {
	isNull bool
	fails  bool // DuckDB would raise an error, so it has no value.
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
	if o.divides != nil {
		o.divides.read(to, groups, group)
		return
	}
	if o.aggregate == isKey {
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
	case o.aggregate == counts:
		to.n.Low = total.Count
	case o.aggregate == countsDistinct:
		to.n.Low = groups.CountDistinct(total)
	case total.Count == 0:
		to.isNull = o.zeros == nil || groups.Totals(group)[o.zeros[0]].Count == groups.Totals(group)[o.zeros[1]].Count
	case o.aggregate == countsAsSum:
		to.n.Low = total.Count
	case o.aggregate == averages:
		to.float = average(*total, o.of)
	case o.aggregate == varies, o.aggregate == deviates:
		to.float, to.isNull = o.spread(total, &groups.Totals(group)[o.squares]), total.Count < 2 && !o.isOfAll
	case o.aggregate == extreme:
		to.set(total.Low, &o.kind)
	case o.aggregate != sums:
		o.readBag(to, groups, total)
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

// spread is a variance or a deviation. Its sums are exact, so no digits are lost where they cancel.
func (o *output) spread(sum, squares *scan.Total) float64 {
	count, total := float64(sum.Count), sum.Big()
	scaled := new(big.Int).SetUint64(sum.Count)
	scaled.Mul(scaled, squares.Big())
	variance, _ := scaled.Sub(scaled, total.Mul(total, total)).Float64()
	if o.isOfAll {
		variance /= count * count
	} else {
		variance /= count * max(count-1, 1)
	}
	if o.aggregate == deviates {
		return math.Sqrt(variance)
	}
	return variance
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
