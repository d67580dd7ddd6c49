package hybrid

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

const (
	// shortestOutage is the least hole between a stream's segments that is not taken for a quiet night.
	shortestOutage = 2 * longestQuiet
	// shortestDelay is the least time before a live table's start that is not taken for a range cut to its rows.
	shortestDelay = int64(time.Hour / time.Millisecond)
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
	if s.isFixed() && from < began && began != placement.NoEnd {
		if err := s.checkEarly(unread, Span{from, began}); err != nil {
			return err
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
	looseHoles := longHoles(watched, live.loose)

	for _, partition := range partitions {
		var outages []Span
		for _, hole := range looseHoles {
			outages = append(outages, longHoles(hole, live.around(partition, hole))...)
		}
		outages = slices.DeleteFunc(outages, func(hole Span) bool { return hole.End <= from || hole.End == placement.NoEnd })
		if err := s.checkSkipped(partition, unread[partition], live, outages, from); err != nil {
			return err
		}
	}
	return nil
}

// withoutRepeats leaves out each pushed segment that takes the place of one with its partition, range and number of rows.
// It brings the history nothing more, so to refuse it would uncover no row.
func withoutRepeats(pushed, replaced byPartition) byPartition {
	fresh := byPartition{}
	for partition, own := range pushed {
		had := map[run]int{}
		for _, h := range replaced[partition] {
			had[run{Span{h.Start, h.End}, h.Rows}]++
		}
		for _, h := range own {
			if r := (run{Span{h.Start, h.End}, h.Rows}); had[r] > 0 {
				had[r]--
			} else {
				fresh[partition] = append(fresh[partition], h)
			}
		}
	}
	return fresh
}

// checkEarly is checkPushes for the time from a fixed boundary to where the live table is whole.
func (s step) checkEarly(unread byPartition, early Span) error {
	// Retention leaves a quiet night there, so a short time is refused only if the counts show rows in it.
	// A join, or a boundary that goes back, is no daily change.
	shortest := shortestOutage
	if was, err := plan.Boundary(s.was, s.oldHistory, s.oldLive); !s.sameLive || err == nil && early.Start < was {
		shortest = shortestDelay
	}
	if early.length() < shortestDelay {
		return nil
	}
	for _, partition := range slices.Sorted(maps.Keys(unread)) {
		// The segments are counted together, as one that has all their times.
		name, all := "", Span{placement.NoEnd, placement.NoStart}
		for _, h := range unread[partition] {
			if h.Start < early.End {
				name, all = h.Name, Span{min(all.Start, h.Start), max(all.End, h.End)}
			}
		}
		if name == "" || s.haveAsManyRows(partition, all) {
			continue
		}
		// Rows from before the boundary may have left the live table, so a count that has some proves nothing.
		if early.length() >= shortest || all.Start >= early.Start && s.historyHasFarMore(partition, all) {
			return fmt.Errorf("would not read all of segment %q of %q, which lies after the boundary, since %q is whole only from %s: %s",
				name, s.history.Name(), s.live.Name(), Date(early.End), s.advice(early.End))
		}
	}
	return nil
}

// checkSkipped is checkPushes for one partition of the live table.
func (s step) checkSkipped(partition int32, unread []placement.Segment, live filled, outages []Span, from int64) error {
	// The segments that meet one outage are counted together, as one that has all their times.
	over := map[int]placement.Segment{}
	for _, h := range unread {
		if !live.has(partition, Span{h.Start, h.End}) && live.has(partition, Span{h.End, placement.NoEnd}) {
			return fmt.Errorf("would not read segment %q of %q, which lies after the boundary, and at whose time %q has nothing: %s",
				h.Name, s.history.Name(), s.live.Name(), s.advice(h.End))
		}
		if i := firstEndingAfter(outages, max(h.Start, from)); i < len(outages) && outages[i].Start < h.End {
			if other, met := over[i]; met {
				h.Start, h.End = min(h.Start, other.Start), max(h.End, other.End)
			}
			over[i] = h
		}
	}
	for _, i := range slices.Sorted(maps.Keys(over)) {
		if h, outage := over[i], outages[i]; !s.haveAsManyRows(partition, Span{h.Start, h.End}) {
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

// longHoles returns, in order, the parts of a span that runs leave, and that are too long for a quiet night.
func longHoles(span Span, runs []run) []Span {
	holes, _ := run{Span: span}.less(runs)
	return slices.DeleteFunc(holes, func(hole Span) bool { return hole.length() < shortestOutage })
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

// historyHasFarMore reports whether the history counts over a quarter more rows of a span than the live table can have.
// A smaller excess may be late rows.
func (s step) historyHasFarMore(partition int32, span Span) bool {
	var pushed, streamed int64
	for number, own := range selected(s.live, within(partition, span)) {
		consumers := 0
		for _, seg := range own {
			switch {
			case isFilling(&seg):
				consumers++
			case seg.Rows == 0: // Its writer may not have counted them.
				return false
			default:
				streamed += seg.Rows
			}
		}
		// Rows that are yet to be committed have no count. Of several consumers, any may be behind.
		if consumers > 1 || !hasFinished(s.live, number, Span{span.End - 1, placement.NoEnd}) {
			return false
		}
	}
	for h := range s.history.Select(within(partition, span)) {
		if span.Start <= h.Start && h.End <= span.End && (partition == placement.NoPartition || h.Partition == partition) {
			pushed += h.Rows
		}
	}
	return streamed > 0 && pushed-streamed > streamed/4
}
