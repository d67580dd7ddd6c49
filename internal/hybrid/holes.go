package hybrid

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// checkPushes refuses rows for the history, from a time on, that the live table has skipped.
// noted has the hybrid table's settings after the step.
func (s step) checkPushes(noted placement.Attrs, from int64, pushed byPartition) error {
	alike := partitionedAlike(s.history, s.live)
	began, known := plan.WholeFrom(noted)
	if !known {
		began = plan.LiveStart(s.live)
	}
	unread, window := byPartition{}, placement.Filter{Start: from, End: placement.NoEnd}
	for _, number := range slices.Sorted(maps.Keys(pushed)) {
		for _, h := range pushed[number] {
			if partition := across(alike, number); h.Rows != 0 && !isFilling(&h) && h.End > from {
				unread[partition], window.Start = append(unread[partition], h), min(window.Start, h.Start)
			}
		}
	}
	if len(unread) == 0 {
		return nil
	}
	// Only a fixed boundary can lie before the live table is whole.
	if early := (Span{from, began}); s.isFixed() && began != placement.NoEnd && from < began && early.length() >= shortestHole {
		if h, found := firstMeeting(unread, early); found && !s.haveAsManyRows(across(alike, h.Partition), Span{h.Start, h.End}) {
			return fmt.Errorf("would not read all of segment %q of %q, which lies after the boundary, since %q is whole only from %s: %s",
				h.Name, s.history.Name(), s.live.Name(), Date(began), s.advice(began))
		}
	}
	// The stream is taken to have rows from began. A hole that reaches a day before from is long enough, whatever lies before.
	watched := Span{max(began, max(from, placement.NoStart+shortestOutage)-shortestOutage), placement.NoEnd}
	window.Start = min(window.Start, watched.Start)
	partitions := slices.Sorted(maps.Keys(unread))
	if partitions[0] != placement.NoPartition {
		window.Partitions = partitions
	}
	live := filledBy(selected(s.live, window))
	looseHoles := holesIn(watched, live.loose)

	for _, partition := range partitions {
		var holes []Span
		for _, hole := range looseHoles {
			holes = append(holes, holesIn(hole, live.around(partition, hole))...)
		}
		holes = slices.DeleteFunc(holes, func(hole Span) bool { return hole.End <= from || hole.End == placement.NoEnd })
		if err := s.checkSkipped(partition, unread[partition], live, holes, from); err != nil {
			return err
		}
	}
	return nil
}

// firstMeeting returns a segment of the lowest partition that has one in a span.
func firstMeeting(segments byPartition, span Span) (placement.Segment, bool) {
	for _, partition := range slices.Sorted(maps.Keys(segments)) {
		for _, seg := range segments[partition] {
			if max(seg.Start, span.Start) < min(seg.End, span.End) {
				return seg, true
			}
		}
	}
	return placement.Segment{}, false
}

// checkSkipped is checkPushes for one partition of the live table.
func (s step) checkSkipped(partition int32, unread []placement.Segment, live filled, holes []Span, from int64) error {
	// The segments that meet one hole are counted together, as one that has all their times.
	over := map[int]placement.Segment{}
	for _, h := range unread {
		if !live.has(partition, Span{h.Start, h.End}) && live.has(partition, Span{h.End, placement.NoEnd}) {
			return fmt.Errorf("would not read segment %q of %q, which lies after the boundary, and at whose time %q has nothing: %s",
				h.Name, s.history.Name(), s.live.Name(), s.advice(h.End))
		}
		for i := firstEndingAfter(holes, max(h.Start, from)); i < len(holes) && holes[i].Start < h.End; i++ {
			all := h
			if other, met := over[i]; met {
				all.Start, all.End = min(h.Start, other.Start), max(h.End, other.End)
			}
			over[i] = all
		}
	}
	hasMore := map[Span]bool{} // One day may have many holes.
	isOutage := func(hole, pushed Span) bool {
		if hole.length() >= shortestOutage {
			return !s.haveAsManyRows(partition, pushed)
		}
		if _, known := hasMore[pushed]; !known {
			hasMore[pushed] = s.historyHasMore(partition, pushed)
		}
		return hasMore[pushed]
	}
	// The counts do not say which hole has the rows, so the advice is to pass the last.
	for _, i := range slices.Backward(slices.Sorted(maps.Keys(over))) {
		if h, outage := over[i], holes[i]; isOutage(outage, Span{h.Start, h.End}) {
			// An end far past the history's may be a wrong date. What is left of such a hole is long enough for the next push to meet.
			until := outage.End
			if end, _ := s.history.LatestEnd(); end < until && (Span{end, until}).length() >= shortestOutage {
				until = end
			}
			return fmt.Errorf("would not read all of segment %q of %q, which lies after the boundary, since %q has nothing from %s to %s: %s",
				h.Name, s.history.Name(), s.live.Name(), Date(outage.Start), Date(outage.End), s.advice(until))
		}
	}
	return nil
}
