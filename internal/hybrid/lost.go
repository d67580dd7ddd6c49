package hybrid

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// isFilling reports whether a segment still takes rows, so that its range says nothing of them.
func isFilling(s *placement.Segment) bool { return s.Growing || s.End == placement.NoEnd }

// fillingOf returns a table's segments that still take rows.
func fillingOf(t *placement.Table) (filling []placement.Segment) {
	for s := range t.Select(within(placement.NoPartition, Span{placement.NoEnd - 1, placement.NoEnd})) {
		filling = append(filling, s)
	}
	return filling
}

// byPartition holds segments under their partitions' numbers.
type byPartition map[int32][]placement.Segment

// selected returns a table's segments that match a filter.
func selected(t *placement.Table, f placement.Filter) byPartition {
	found := byPartition{}
	if f.Start < f.End {
		for s := range t.Select(f) {
			found[s.Partition] = append(found[s.Partition], s)
		}
	}
	return found
}

func (b byPartition) len() (segments int) {
	for _, own := range b {
		segments += len(own)
	}
	return segments
}

// partitionSet has the partitions of some segments.
type partitionSet map[int32]bool

// with returns the partitions that have a segment of some kind.
func (b byPartition) with(is func(*placement.Segment) bool) partitionSet {
	found := partitionSet{}
	for partition, own := range b {
		if slices.ContainsFunc(own, func(s placement.Segment) bool { return is(&s) }) {
			found[partition] = true
		}
	}
	return found
}

// meets reports whether one of the segments may have rows of a partition.
func (p partitionSet) meets(partition int32) bool {
	return p[partition] || p[placement.NoPartition] || partition == placement.NoPartition && len(p) > 0
}

// exchange returns the segments that a table has given up, and those that it has gained.
func exchange(before, after *placement.Table) (gone, came byPartition) {
	gone, came = byPartition{}, byPartition{}
	for was, is := range after.ChangesSince(before) {
		if was != nil && is != nil && was.ID == is.ID && was.Start == is.Start && was.End == is.End {
			continue
		}
		if was != nil {
			gone[was.Partition] = append(gone[was.Partition], *was)
		}
		if is != nil {
			came[is.Partition] = append(came[is.Partition], *is)
		}
	}
	return gone, came
}

// loss is a time of which a live table has given up rows.
type loss struct {
	Span
	partition int32
	// handedOn is set if others seem to have the rows: as many in tighter ranges, or a growing segment's successor.
	handedOn bool
}

// lost returns the times of the segments that a table has given up, less those of the finished ones that it has gained.
func lost(before, after *placement.Table) (losses []loss) {
	gone, came := exchange(before, after)
	losses = tightened(gone, came, after)
	remade := gone.len() == before.Len() // A new stream need not have the last one's rows.
	gained, succeeded := filledBy(came), came.with(func(*placement.Segment) bool { return true })
	for _, partition := range slices.Sorted(maps.Keys(gone)) {
		left := slices.DeleteFunc(gone[partition], func(s placement.Segment) bool {
			now, kept := after.Lookup(s.Name)
			return kept && isFilling(&now) && now.Start <= s.Start // It takes rows again.
		})
		for _, r := range runsOf(left) {
			spans, sameRows := r.less(gained.around(partition, r.Span))
			for _, span := range spans {
				losses = append(losses, loss{span, partition, sameRows})
			}
		}

		// A finished segment that comes as a filling one goes is its commit. One that is not growing,
		// such as an import's, is also replaced by the next of its kind when it had no rows to commit.
		handedOn := succeeded.meets(partition) && !remade
		ended := slices.ContainsFunc(left, func(s placement.Segment) bool { return s.Growing || isFilling(&s) && !handedOn })
		if ended && !gained.has(partition, Span{placement.NoStart, placement.NoEnd}) {
			losses = append(losses, loss{Span{finishedUpTo(before, partition), placement.NoEnd}, partition, handedOn})
		}
	}
	return losses
}

// finishedUpTo returns the latest end in a partition, from which its filling segments are taken to go on.
func finishedUpTo(live *placement.Table, partition int32) int64 {
	end, found := live.LatestEnd()
	if !found {
		return placement.NoStart
	}
	// It searches back, so that it reads only recent segments.
	for window := longestEdge; ; window *= 2 {
		from := int64(placement.NoStart)
		if window < 1<<60 && end > placement.NoStart+window {
			from = end - window
		}
		latest := int64(placement.NoStart)
		for s := range live.Select(within(partition, Span{from, end})) {
			if !isFilling(&s) {
				latest = max(latest, s.End)
			}
		}
		if latest > placement.NoStart || from == placement.NoStart {
			return latest
		}
	}
}

// within selects the segments that may have a partition's rows of a span.
func within(partition int32, span Span) placement.Filter {
	f := placement.Filter{Start: span.Start, End: span.End}
	if partition != placement.NoPartition {
		f.Partitions = []int32{partition}
	}
	return f
}

// hasFinished reports whether a table has a finished segment that may have a partition's rows of a span.
func hasFinished(t *placement.Table, partition int32, span Span) bool {
	if span.Start >= span.End {
		return false
	}
	for s := range t.Select(within(partition, span)) {
		if !isFilling(&s) {
			return true
		}
	}
	return false
}

// hasFinishedBy reports whether a partition has a finished segment that starts before one time and is over by another.
// One that goes on may owe its start to a late row.
func hasFinishedBy(t *placement.Table, partition int32, startsBefore, endsBy int64) bool {
	if startsBefore == placement.NoStart {
		return false
	}
	for s := range t.Select(within(partition, Span{placement.NoStart, startsBefore})) {
		if !isFilling(&s) && s.End <= endsBy {
			return true
		}
	}
	return false
}
