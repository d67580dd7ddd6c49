package narrow

// This file finds the range and the keys outside which no row can pass a query's WHERE.

import (
	"iter"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/placement"
)

// isList reports whether a test passes only the values that it lists.
func isList(t *scan.Test) bool { return t.Op == scan.In && !t.Not }

// testsOf yields tests of some column that each row must pass.
func (p *Part) testsOf(name string) iter.Seq2[*scan.Test, scan.Type] {
	at, tests := p.Read.Place(name), p.Plan.Where.Tests
	if p.Plan.Where.Op != scan.All {
		tests = []scan.Test{p.Plan.Where}
	}
	return func(yield func(*scan.Test, scan.Type) bool) {
		for i := range tests {
			if t := &tests[i]; t.Op != scan.Any && t.Op != scan.All && t.Column == at && !yield(t, p.types[at]) {
				return
			}
		}
	}
}

// Range is as in a router's query.
func (p *Part) Range() (start, end int64) {
	start, end = placement.NoStart, placement.NoEnd
	for test, kind := range p.testsOf(p.Read.Time) {
		if !isList(test) {
			continue
		}
		if len(test.Ranges) == 0 { // No row passes, so any range will do.
			return 0, 1
		}
		all := schema.NoTimes
		for _, r := range test.Ranges {
			all = all.With(p.Read.TimeUnit().Range(cellOf(r[0], kind).n.Big(), cellOf(r[1], kind).n.Big()))
			// A segment of infinite times lies beyond every count of the unit.
			if r[0] == 0 {
				all.Start = placement.NoStart
			}
			if r[1] == math.MaxUint64 {
				all.End = placement.NoEnd
			}
		}
		start, end = max(start, all.Start), min(end, all.End)
	}
	return start, max(end, start+1) // A router takes no empty range.
}

// Keys is as in a router's query.
func (p *Part) Keys() (keys []string) {
	for test, kind := range p.testsOf(p.Read.Key) {
		if !isList(test) || slices.ContainsFunc(test.Ranges, func(r scan.Range) bool { return r[0] != r[1] }) {
			continue
		}
		own := test.Texts
		for _, r := range test.Ranges {
			own = append(own, cellOf(r[0], kind).n.String())
		}
		if keys == nil || len(own) < len(keys) {
			keys = own
		}
	}
	return keys
}
