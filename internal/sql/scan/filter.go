package scan

import (
	"math"
	"math/bits"
	"slices"
)

// mask has a bit for each row of a block.
type mask [blockRows / 64]uint64

// firstRows returns a mask of so many.
func firstRows(count int) (m mask) {
	for word := range count / 64 {
		m[word] = math.MaxUint64
	}
	if count%64 > 0 {
		m[count/64] = 1<<(count%64) - 1
	}
	return m
}

// selection is the rows of a mask. Sorted files mostly give a run, which needs no list.
type selection struct {
	count int
	isRun bool
	first int

	mask   mask
	listed bool
	room   [blockRows]uint16
}

// take has no branch that depends on a word, since that could not be predicted.
func (s *selection) take(m *mask) {
	count, runs, before := 0, 0, uint64(0)
	for _, set := range m {
		count += bits.OnesCount64(set)
		runs += bits.OnesCount64(set &^ (set<<1 | before))
		before = set >> 63
	}
	s.count, s.isRun, s.first, s.mask, s.listed = count, runs <= 1, 0, *m, false
	if runs == 1 {
		word := slices.IndexFunc(m[:], func(set uint64) bool { return set != 0 })
		s.first = word*64 + bits.TrailingZeros64(m[word])
	}
}

func (s *selection) list() []uint16 {
	if !s.listed {
		s.listed = true
		at := uint(0)
		for word, set := range &s.mask {
			for ; set != 0; set &= set - 1 {
				s.room[at%blockRows] = uint16(word*64 + bits.TrailingZeros64(set))
				at++
			}
		}
	}
	return s.room[:s.count]
}

// verdict says how many of some rows pass a test, as far as their bounds show.
type verdict uint8

const (
	none verdict = iota
	some
	every
)

// filter is a [Test] of one piece.
type filter struct {
	isAny bool
	parts []filter

	column  *Column // nil for one of parts
	null    bool    // whether NULL passes
	codes   []Range // of the values that pass, or with a pattern, that may
	pattern *pattern
}

func (t *Test) on(columns []*Column) filter {
	if t.Op == All || t.Op == Any {
		f := filter{isAny: t.Op == Any, parts: make([]filter, len(t.Tests))}
		for i := range t.Tests {
			f.parts[i] = t.Tests[i].on(columns)
		}
		// A pattern costs most, so it gets the rows that the rest leave.
		slices.SortStableFunc(f.parts, func(a, b filter) int { return a.cost() - b.cost() })
		return f
	}
	c := columns[t.Column]
	if t.Op == IsNull && !t.Not {
		return filter{column: c, null: true}
	}
	if t.Op != Like && t.Op != ILike {
		return filter{column: c, codes: t.passing(c)}
	}
	p := t.patternOf(c)
	if codes, quick := p.ranges(); quick {
		return filter{column: c, codes: t.orOthers(codes, c)}
	}
	return filter{column: c, codes: []Range{{1, c.most}}, pattern: p}
}

func (f *filter) cost() (patterns int) {
	if f.pattern != nil {
		return 1
	}
	for i := range f.parts {
		patterns += f.parts[i].cost()
	}
	return patterns
}

// judge takes the bounds at some place in one of the columns' levels.
func (f *filter) judge(level, at int) verdict {
	switch {
	case f.column != nil:
		return f.judgeBounds(&f.column.levels[level][at])
	case f.isAny:
		v := none
		for i := 0; i < len(f.parts) && v != every; i++ {
			v = max(v, f.parts[i].judge(level, at))
		}
		return v
	}
	v := every
	for i := 0; i < len(f.parts) && v != none; i++ {
		v = min(v, f.parts[i].judge(level, at))
	}
	return v
}

func (f *filter) judgeBounds(b *bounds) verdict {
	switch near := f.from(b.least); {
	case f.null && b.most == 0:
		return every
	case f.null && b.hasNull:
		return some
	case len(near) == 0 || near[0][0] > b.most:
		return none
	case near[0][0] <= b.least && b.most <= near[0][1] && !b.hasNull && f.pattern == nil:
		return every
	}
	return some
}

// from returns the ranges that do not end before a code.
func (f *filter) from(code uint64) []Range {
	low, high := 0, len(f.codes)
	for low < high {
		if middle := (low + high) / 2; f.codes[middle][1] < code {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return f.codes[low:]
}

// narrow clears the bits of a block's rows that do not pass.
func (f *filter) narrow(block int, rows *mask) {
	switch f.judge(0, block) {
	case every:
		return
	case none:
		*rows = mask{}
		return
	}
	var passed mask
	switch {
	case f.column != nil:
		f.match(block, rows, &passed)
	case f.isAny:
		for i := range f.parts {
			own := *rows
			f.parts[i].narrow(block, &own)
			for word := range passed {
				passed[word] |= own[word]
			}
		}
	default:
		for i := 0; i < len(f.parts) && *rows != (mask{}); i++ {
			f.parts[i].narrow(block, rows)
		}
		return
	}
	for word := range rows {
		rows[word] &= passed[word]
	}
}

// mostPasses is the number of ranges from which it is quicker to look each row up than to pass over the block for each range.
const mostPasses = 32

var onlyNull = []Range{{null, null}}

func (f *filter) match(block int, rows, passed *mask) {
	if f.null {
		*passed = f.column.codes.match(block, onlyNull)
		return
	}
	if f.pattern != nil {
		*passed = f.pattern.match(f.column, block, rows)
		return
	}
	b := &f.column.levels[0][block]
	near := f.from(b.least)
	if beyond := slices.IndexFunc(near[:min(len(near), mostPasses+1)], func(r Range) bool { return r[0] > b.most }); beyond >= 0 {
		near = near[:beyond]
	}
	if len(near) <= mostPasses {
		*passed = f.column.codes.match(block, near)
		return
	}
	for word, set := range rows {
		for ; set != 0; set &= set - 1 {
			code := f.column.codes.at(block*blockRows + word*64 + bits.TrailingZeros64(set))
			if near := f.from(code); len(near) > 0 && near[0][0] <= code {
				passed[word] |= set & -set
			}
		}
	}
}
