// Package hybrid keeps rows from falling between a hybrid table's halves.
//
// One boundary cannot count a row twice. None is missing if the history is whole before the
// boundary, and the live table from it on. A range shows where rows may be, and never that all
// are there. So ranges can prove a gap in the history, which [Cover] finds. They cannot show
// from when the live table is whole, so [NoteWhole] records that while it is still known, and
// [Check] refuses a change that would make it untrue.
package hybrid

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// Ranges may be cut tightly to their rows, so a short hole between two segments is only a
// quiet moment. It is a gap from half the shorter one's length, or from longestQuiet.
// Likewise the history may start and end a little within the live table's rounded ranges.
const (
	longestQuiet = int64(12 * time.Hour / time.Millisecond)
	edgeShare    = 16
	longestEdge  = int64(time.Hour / time.Millisecond)
)

// Span is a half-open range of time.
type Span struct{ Start, End int64 }

// length is at most a day, past which no rule here tells lengths apart.
func (s Span) length() int64 { return int64(min(uint64(s.End-s.Start), uint64(2*longestQuiet))) }

// Cover says which of a live table's times its history lacks, within one span.
type Cover struct {
	history *placement.Table
	span    Span
	// alike is set if a partition's number means the same rows in both halves.
	alike bool
	gaps  map[int32][]Span
}

// NewCover returns a cover that may be asked about times within a span.
func NewCover(history, live *placement.Table, span Span) *Cover {
	return &Cover{history, span, partitionedAlike(history, live), map[int32][]Span{}}
}

func partitionedAlike(history, live *placement.Table) bool {
	a, errA := partition.ParseLayout(history.Settings())
	b, errB := partition.ParseLayout(live.Settings())
	return errA == nil && errB == nil && a.Count > 0 && a.Scheme == b.Scheme && len(a.Former)+len(b.Former) == 0
}

// Filter selects the history's segments that may have a live partition's rows of a span.
func (c *Cover) Filter(partition int32, span Span) placement.Filter {
	if !c.alike {
		partition = placement.NoPartition
	}
	return within(partition, span)
}

// Gap returns the first part of a span at which the history has nothing of a live partition.
func (c *Cover) Gap(partition int32, span Span) (Span, bool) {
	if !c.alike {
		partition = placement.NoPartition
	}
	gaps, known := c.gaps[partition]
	if !known {
		gaps = c.find(partition)
		c.gaps[partition] = gaps
	}
	i := firstEndingAfter(gaps, span.Start)
	if i == len(gaps) || gaps[i].Start >= span.End || span.Start >= span.End {
		return Span{}, false
	}
	return Span{max(gaps[i].Start, span.Start), min(gaps[i].End, span.End)}, true
}

// firstEndingAfter searches spans that are in order and apart.
func firstEndingAfter(spans []Span, at int64) int {
	i, _ := slices.BinarySearchFunc(spans, at, func(s Span, at int64) int { return cmp.Or(cmp.Compare(s.End, at), -1) })
	return i
}

// find lists the gaps in order.
func (c *Cover) find(partition int32) (gaps []Span) {
	// A hole that reaches from the span to this window's edge is a gap, whatever lies beyond.
	window := Span{max(c.span.Start, placement.NoStart+longestQuiet) - longestQuiet, min(c.span.End, placement.NoEnd-longestQuiet) + longestQuiet}
	var ranges []Span
	for s := range c.history.Select(c.Filter(partition, window)) {
		if !s.Growing { // It may have no row of any given time.
			ranges = append(ranges, Span{s.Start, s.End})
		}
	}
	if len(ranges) == 0 {
		return []Span{{placement.NoStart, placement.NoEnd}}
	}
	// Of those that start together, the longest is the neighbour of a hole before them.
	slices.SortFunc(ranges, func(a, b Span) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(b.End, a.End)) })

	last := ranges[0]
	if last.Start > window.Start {
		gaps = append(gaps, Span{placement.NoStart, last.Start - c.edge(partition, last, Span{placement.NoStart, last.Start})})
	}
	for _, next := range ranges[1:] {
		if hole := (Span{last.End, next.Start}); hole.Start < hole.End && 2*hole.length() >= min(last.length(), next.length()) {
			gaps = append(gaps, hole)
		}
		if next.End > last.End {
			last = next
		}
	}
	if last.End < window.End {
		gaps = append(gaps, Span{last.End + c.edge(partition, last, Span{last.End, placement.NoEnd}), placement.NoEnd})
	}
	return gaps
}

// edge is how far a segment is taken to reach into the time beyond it, if the history has nothing there.
func (c *Cover) edge(partition int32, s, beyond Span) int64 {
	for other := range c.history.Select(c.Filter(partition, beyond)) {
		if !other.Growing {
			return 0
		}
	}
	return min(s.length()/edgeShare, longestEdge, beyond.length())
}
