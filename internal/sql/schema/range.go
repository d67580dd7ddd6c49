package schema

import (
	"math/big"

	"github.com/tidemark/tidemark/placement"
)

// Range is a segment's, in the milliseconds of [Table.Millis]. A row whose time is NULL
// may be in any range, since no condition that gives a query a range lets it pass.
type Range struct{ Start, End int64 }

// NoTimes is the range of a file that has no time but NULL. Every range holds it.
var NoTimes = Range{placement.NoEnd, placement.NoStart}

// Holds reports whether r has all of inner.
func (r Range) Holds(inner Range) bool { return r.Start <= inner.Start && inner.End <= r.End }

// With returns the least range that holds both.
func (r Range) With(other Range) Range {
	return Range{min(r.Start, other.Start), max(r.End, other.End)}
}

// Range returns the least range that holds two counts of the unit.
func (u Unit) Range(least, most *big.Int) Range {
	millis := func(count *big.Int) *big.Int {
		nanos := new(big.Int).Mul(count, big.NewInt(nanosIn[u]))
		return nanos.Div(nanos, big.NewInt(1e6)) // This rounds down.
	}
	return rangeOver(millis(least), millis(most))
}

// Counts returns the first and the last count of the unit that a range holds. An open side gives one beyond 64 bits.
func (u Unit) Counts(r Range) (first, last *big.Int) {
	from := func(millis int64) *big.Int {
		nanos := big.NewInt(millis)
		if millis == placement.NoStart || millis == placement.NoEnd {
			return nanos.Lsh(nanos, 2)
		}
		nanos.Mul(nanos, big.NewInt(-1e6))
		return nanos.Neg(nanos.Div(nanos, big.NewInt(nanosIn[u]))) // This rounds up.
	}
	end := from(r.End)
	return from(r.Start), end.Sub(end, big.NewInt(1))
}

// rangeOver leaves a side open if its millisecond is beyond an int64.
func rangeOver(first, last *big.Int) Range {
	clamp := func(n *big.Int) int64 {
		switch {
		case n.IsInt64():
			return min(n.Int64(), placement.NoEnd-1)
		case n.Sign() < 0:
			return placement.NoStart
		}
		return placement.NoEnd - 1
	}
	return Range{clamp(first), clamp(last) + 1}
}
