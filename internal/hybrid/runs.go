package hybrid

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// run is a span that finished segments fill, with the sum of their rows.
type run struct {
	Span
	rows int64
}

// runsOf joins the finished segments that meet. The runs are in order and apart.
func runsOf(segments []placement.Segment) []run {
	runs := make([]run, 0, len(segments))
	for _, s := range segments {
		if !isFilling(&s) {
			runs = append(runs, run{Span{s.Start, s.End}, s.Rows})
		}
	}
	return joined(runs)
}

// joined sorts runs and joins those that meet, in place.
func joined(parts []run) []run {
	slices.SortFunc(parts, func(a, b run) int { return cmp.Compare(a.Start, b.Start) })
	runs := parts[:0]
	for _, r := range parts {
		if last := len(runs) - 1; last >= 0 && r.Start <= runs[last].End {
			runs[last].End = max(runs[last].End, r.End)
			runs[last].rows += r.rows
		} else {
			runs = append(runs, r)
		}
	}
	return runs
}

// endingAfter returns the runs that end after a time.
func endingAfter(runs []run, at int64) []run {
	first, _ := slices.BinarySearchFunc(runs, at, func(r run, at int64) int { return cmp.Or(cmp.Compare(r.End, at), -1) })
	return runs[first:]
}

// less returns what other runs leave of r, and whether those that lie within it count as many rows.
func (r run) less(others []run) (left []Span, sameRows bool) {
	at, rowsWithin := r.Start, int64(0)
	for _, o := range endingAfter(others, r.Start) {
		if o.Start >= r.End {
			break
		}
		if at < o.Start {
			left = append(left, Span{at, o.Start})
		}
		if r.Start <= o.Start && o.End <= r.End {
			rowsWithin += o.rows
		}
		at = o.End
	}
	if at < r.End {
		left = append(left, Span{at, r.End})
	}
	return left, r.rows > 0 && rowsWithin == r.rows
}

// touching returns the runs that overlap a span or border on it.
func touching(runs []run, span Span) []run {
	first, _ := slices.BinarySearchFunc(runs, span.Start, func(r run, at int64) int { return cmp.Compare(r.End, at) })
	end, _ := slices.BinarySearchFunc(runs, span.End, func(r run, at int64) int { return cmp.Or(cmp.Compare(r.Start, at), -1) })
	return runs[first:max(first, end)]
}

// filled has the runs of some segments, for each partition. A segment with no partition may have
// rows of any, but is sorted only once: to do that for each would take the product of their numbers.
type filled struct {
	all, loose []run
	own        map[int32][]run
}

func filledBy(segments byPartition) filled {
	f := filled{own: map[int32][]run{}}
	for partition, own := range segments {
		f.own[partition] = runsOf(own)
		f.all = append(f.all, f.own[partition]...)
	}
	f.all, f.loose = joined(f.all), f.own[placement.NoPartition]
	return f
}

// of returns the two lists of runs that may have a partition's rows.
func (f filled) of(partition int32) (shared, own []run) {
	if partition == placement.NoPartition {
		return f.all, nil
	}
	return f.loose, f.own[partition]
}

// around returns a partition's runs that touch a span. One that reaches past it may be cut short there.
func (f filled) around(partition int32, span Span) []run {
	shared, own := f.of(partition)
	if shared, own = touching(shared, span), touching(own, span); len(own) == 0 {
		return shared
	}
	return joined(slices.Concat(shared, own))
}

// has reports whether a finished segment may have a partition's rows of a span.
func (f filled) has(partition int32, span Span) bool {
	meets := func(runs []run) bool {
		next := endingAfter(runs, span.Start)
		return len(next) > 0 && next[0].Start < span.End
	}
	shared, own := f.of(partition)
	return span.Start < span.End && (meets(shared) || meets(own))
}

// firstHole returns the first time from a given one at which a partition has no finished segment.
func (f filled) firstHole(partition int32, at int64) int64 {
	past := func(runs []run, at int64) int64 {
		if next := endingAfter(runs, at); len(next) > 0 && next[0].Start <= at {
			return next[0].End
		}
		return at
	}
	shared, own := f.of(partition)
	for next := past(shared, past(own, at)); next > at; next = past(shared, past(own, at)) {
		at = next
	}
	return at
}
