package narrow

// This file works out the aggregates that need every value of a group.

import (
	"math"
	"math/bits"

	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/scan"
)

// readBag takes a total that has some values.
func (o *output) readBag(to *cell, groups *scan.Groups, total *scan.Total) {
	runs := groups.Runs(total)
	switch o.aggregate {
	case leastText, mostText:
		best := groups.Word(runs[0].Value)
		for _, run := range runs[1:] {
			if word := groups.Word(run.Value); word < best == (o.aggregate == leastText) {
				best = word
			}
		}
		to.text = []byte(best)
	case picksQuantile:
		to.set(o.pick(runs, total.Count), &o.kind)
	default:
		place := float64(total.Count-1) * (float64(o.fraction.n) / float64(tenTo(o.fraction.scale)))
		below, part := math.Modf(place)
		if to.float = o.floatOf(valueAt(runs, uint64(below))); part > 0 {
			// DuckDB fuses just these two operations, and so rounds once for both.
			to.float = math.FMA(to.float, 1-part, o.floatOf(valueAt(runs, uint64(below)+1))*part)
		}
		if o.keepsTies {
			if picked := o.floatOf(o.pick(runs, total.Count)); math.Abs(to.float-picked) <= dialect.TieNoise*math.Abs(picked) {
				to.float = picked
			}
		}
	}
}

// pick returns the first value with at least the quantile's fraction of them up to it.
func (o *output) pick(runs []scan.Run, count uint64) uint64 {
	high, low := bits.Mul64(count, uint64(o.fraction.n))
	place, rest := bits.Div64(high, low, uint64(tenTo(o.fraction.scale)))
	return valueAt(runs, max(1, place+min(rest, 1))-1)
}

// valueAt counts from 0.
func valueAt(runs []scan.Run, place uint64) uint64 {
	for len(runs) > 1 && place >= runs[0].Count {
		place, runs = place-runs[0].Count, runs[1:]
	}
	return runs[0].Value
}

func (o *output) floatOf(ordinal uint64) float64 {
	switch {
	case o.of.Class == scan.Double:
		return scan.ToFloat(ordinal)
	case o.of.Zero() == 0:
		return float64(ordinal)
	}
	return float64(scan.ToInt(ordinal))
}
