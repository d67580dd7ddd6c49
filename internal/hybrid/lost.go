package hybrid

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// isFilling reports whether a segment still takes rows, so that its range says nothing of them.
func isFilling(s *placement.Segment) bool { return s.Growing || s.End == placement.NoEnd }

// exchange returns the segments that a table has given up, and by partition the times of the finished ones that it has gained.
func exchange(before, after *placement.Table) (gone []placement.Segment, came map[int32][]Span) {
	came = map[int32][]Span{}
	for was, is := range after.ChangesSince(before) {
		if was != nil && is != nil && was.ID == is.ID && isFilling(was) == isFilling(is) {
			continue
		}
		if was != nil {
			gone = append(gone, *was)
		}
		if is != nil && !isFilling(is) {
			came[is.Partition] = append(came[is.Partition], Span{is.Start, is.End})
		}
	}
	for partition, spans := range came {
		came[partition] = merge(spans)
	}
	return gone, came
}

// merge sorts spans, and joins those that meet.
func merge(spans []Span) (merged []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, s := range spans {
		if n := len(merged); n > 0 && s.Start <= merged[n-1].End {
			merged[n-1].End = max(merged[n-1].End, s.End)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// lost returns the segments of a live table whose rows have left it: those that a later version has neither
// kept nor covered with new ones. One that was filling is covered by any new, finished one of its partition.
func lost(before, after *placement.Table) []placement.Segment {
	gone, came := exchange(before, after)
	return slices.DeleteFunc(gone, func(s placement.Segment) bool {
		covers := func(spans []Span) bool {
			i := firstEndingAfter(spans, s.Start)
			return isFilling(&s) && len(spans) > 0 || i < len(spans) && spans[i].Start <= s.Start && s.End <= spans[i].End
		}
		return covers(came[s.Partition]) || covers(came[placement.NoPartition])
	})
}

// MovedPast names a live segment that a step drops while it gives that time to the history, after a boundary.
func MovedPast(before, after *placement.Snapshot, historyName, liveName string, boundary int64) (segment string, found bool) {
	history, live := after.Table(historyName), after.Table(liveName)
	_, pushed := exchange(before.Table(historyName), history)
	if len(pushed) == 0 {
		return "", false
	}
	var anywhere []Span
	for _, spans := range pushed {
		anywhere = append(anywhere, spans...)
	}
	anywhere = merge(anywhere)
	alike := partitionedAlike(history, live)
	for _, s := range lost(before.Table(liveName), live) {
		if isFilling(&s) && !s.Growing { // Its writer has not said what times it has.
			continue
		}
		unread := Span{max(s.Start, boundary), s.End}
		if now, kept := live.Lookup(s.Name); kept && isFilling(&s) {
			continue
		} else if kept { // Only what is trimmed from its start has gone.
			unread.End = min(s.End, now.Start)
		}
		meets := func(spans []Span) bool {
			i := firstEndingAfter(spans, unread.Start)
			return unread.Start < unread.End && i < len(spans) && spans[i].Start < unread.End
		}
		moved := meets(anywhere)
		if alike && s.Partition != placement.NoPartition {
			moved = meets(pushed[s.Partition]) || meets(pushed[placement.NoPartition])
		}
		if moved {
			return s.Name, true
		}
	}
	return "", false
}
