package scan

import (
	"cmp"
	"math"
	"slices"
)

// First says that only the first rows in the order of some column count. Servers may give others too, and give all that tie with the last.
type First struct {
	Rows       int  `json:"rows"`
	Column     int  `json:"column,omitempty"`
	Descends   bool `json:"descends,omitempty"`
	NullsFirst bool `json:"nulls_first,omitempty"`
}

// MostFirst bounds [First.Rows].
const MostFirst = 10_000

// rank is never lower for a row that comes earlier. Only those of texts cannot be compared between pieces.
func (f *First) rank(c *Column, code uint64) uint64 {
	switch {
	case code == null && f.NullsFirst:
		return math.MaxUint64
	case code == null:
		return 0
	case f.Descends:
		return c.ordinal(code)
	}
	return ^c.ordinal(code)
}

// best is the highest rank in a block.
func (f *First) best(c *Column, block int) (rank uint64) {
	b := &c.levels[0][block]
	if b.hasNull {
		rank = f.rank(c, null)
	}
	if b.most != null {
		rank = max(rank, f.rank(c, b.least), f.rank(c, b.most))
	}
	return rank
}

// lastRank returns the least that a row needs to be among the first. It reads the most promising blocks until no other can matter.
func (s *scanner) lastRank(f *First, c *Column) (floor uint64) {
	ranks := s.groups.ranks
	if c.kind.Class == Text {
		ranks = ranks[:0]
	}
	slices.SortFunc(s.blocks, func(a, b candidate) int { return cmp.Compare(f.best(c, b.block), f.best(c, a.block)) })
	for _, b := range s.blocks {
		full := len(ranks) == f.Rows
		if full && f.best(c, b.block) <= ranks[0] {
			break
		}
		s.choose(b)
		for _, code := range c.codes.gather(b.block, &s.chosen, &s.codes) {
			if rank := f.rank(c, code); !full || rank > ranks[0] {
				ranks = append(ranks, rank)
			}
		}
		if len(ranks) > f.Rows || !full && len(ranks) == f.Rows {
			slices.Sort(ranks)
			ranks = slices.Delete(ranks, 0, len(ranks)-f.Rows)
		}
	}
	if s.groups.ranks = ranks; len(ranks) < f.Rows {
		return 0
	}
	return ranks[0]
}

// from returns a filter of the rows with at least some rank.
func (f *First) from(c *Column, floor uint64) filter {
	values := Range{floor, math.MaxUint64}
	if !f.Descends {
		values = Range{0, ^floor}
	}
	within := Test{Op: In, Ranges: []Range{values}}
	either := filter{isAny: true, parts: []filter{{column: c, codes: within.passing(c)}}}
	if f.rank(c, null) >= floor {
		either.parts = append(either.parts, filter{column: c, null: true})
	}
	return either
}
