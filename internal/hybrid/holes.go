package hybrid

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// shortestOutage is the least hole between a stream's segments that is not taken for a quiet night.
const shortestOutage = 2 * longestQuiet

// checkPushes refuses rows for the history, from a time on, that the live table has skipped.
// noted has the hybrid table's settings after the step.
func (s step) checkPushes(noted placement.Attrs, from int64, pushed byPartition) error {
	alike := partitionedAlike(s.history, s.live)
	began, known := plan.WholeFrom(noted)
	if !known {
		began = plan.LiveStart(s.live)
	}
	for _, number := range slices.Sorted(maps.Keys(pushed)) {
		partition := across(alike, number)
		unread := slices.DeleteFunc(slices.Clone(pushed[number]), func(h placement.Segment) bool { return h.Rows == 0 || isFilling(&h) || h.End <= from })
		if len(unread) == 0 {
			continue
		}
		outages, judged := outagesOf(s.live, partition, began, from), map[Span]bool{}
		for _, h := range unread {
			span := Span{h.Start, h.End}
			if judged[span] {
				continue
			}
			judged[span] = true
			if !hasFinished(s.live, partition, span) && hasFinished(s.live, partition, Span{h.End, placement.NoEnd}) {
				return fmt.Errorf("would not read segment %q of %q, which lies after the boundary, and at whose time %q has nothing: %s",
					h.Name, s.history.Name(), s.live.Name(), s.advice(h.End))
			}
			next := outages[firstEndingAfter(outages, max(h.Start, from)):]
			if len(next) > 0 && next[0].Start < h.End && !s.haveAsManyRows(partition, span) {
				return fmt.Errorf("would not read all of segment %q of %q, which lies after the boundary, since %q has nothing from %s to %s: %s",
					h.Name, s.history.Name(), s.live.Name(), Date(next[0].Start), Date(next[0].End), s.advice(next[0].End))
			}
		}
	}
	return nil
}

// outagesOf returns, in order, the long holes before a partition's finished segments that end after a time. The stream is taken to have rows from began.
func outagesOf(live *placement.Table, partition int32, began, after int64) (outages []Span) {
	// A hole that reaches this window's start is long enough, whatever lies before.
	at := max(began, max(after, placement.NoStart+shortestOutage)-shortestOutage)
	if at == placement.NoEnd {
		return nil
	}
	for _, r := range runsOf(slices.Collect(live.Select(within(partition, Span{at, placement.NoEnd})))) {
		if hole := (Span{at, r.Start}); hole.Start < hole.End && hole.End > after && hole.length() >= shortestOutage {
			outages = append(outages, hole)
		}
		at = r.End
	}
	return outages
}

// haveAsManyRows reports whether the halves' segments within a span count the same rows, so that a hole in it was only quiet.
func (s step) haveAsManyRows(partition int32, span Span) bool {
	var rows int64
	for h := range s.history.Select(within(partition, span)) {
		rows += h.Rows
	}
	_, same := run{span, rows}.less(runsOf(slices.Collect(s.live.Select(within(partition, span)))))
	return same
}
