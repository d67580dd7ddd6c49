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

// ReadsTooMuch reports whether DuckDB's way might leave out segments that the scan would decode. That way stops at the newest or oldest rows,
// and sees into some tests that are formulas here, such as ts::DATE = '2024-03-01'. bounded is as for [Part.Where].
func (p *Part) ReadsTooMuch(bounded []string) bool {
	if p.Plan.First == nil && p.Plan.Formulas == nil {
		return false
	}
	start, end := p.Range()
	if f := p.Plan.First; f != nil && f.Column == p.Read.Place(p.Read.Time) && (f.Descends && start == placement.NoStart || !f.Descends && end == placement.NoEnd) {
		return true
	}
	tested := (&scan.Plan{Where: p.Plan.Where}).Columns()
	isHidden := func(name string) bool {
		return slices.ContainsFunc(p.Plan.Formulas, func(f scan.Formula) bool {
			return slices.Contains(tested, f.Column) && slices.Contains(f.Reads, p.Read.Place(name))
		})
	}
	return start == placement.NoStart && isHidden(p.Read.Time) || p.Keys() == nil && isHidden(p.Read.Key) || slices.ContainsFunc(bounded, isHidden)
}
