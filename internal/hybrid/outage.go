package hybrid

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A hole between a stream's finished segments is a quiet time, or an outage whose rows only the history has.
// Ranges do not say which. A long hole is taken for an outage unless the halves count the same rows,
// and a short one for a quiet time unless the history counts more.
const (
	shortestHole   = int64(time.Hour / time.Millisecond)
	shortestOutage = 2 * longestQuiet
	// The history may count one row in lateShare more, since late rows wait in segments that are being filled.
	lateShare = 32
)

// holesIn returns, in order, the parts of a span that runs leave, and that are longer than a pause between two rows.
func holesIn(span Span, runs []run) []Span {
	holes, _ := run{Span: span}.less(runs)
	return slices.DeleteFunc(holes, func(hole Span) bool { return hole.length() < shortestHole })
}

// outages says how far a step takes the boundary, by the holes that the whole stream has after it.
type outages struct {
	// emptyUntil ends an outage in which the boundary lies. The history cannot have less of that time, however little it has.
	emptyUntil int64
	// lackingUntil ends the last outage that the counts prove, or is emptyUntil. Live rows may lie before it, which a half-pushed history lacks.
	// But to stay is sure to hide rows, and the commit that shows the outage cannot be refused without stopping the stream.
	lackingUntil int64
}

// outagesAfter looks for outages between a boundary and the history's end. Where there is none, it gives the boundary.
func (s step) outagesAfter(boundary int64) outages {
	found := outages{boundary, boundary}
	end, ended := s.history.LatestEnd()
	sameHalves := s.sameLive && s.was[plan.SettingHistoryTable] == s.settings[plan.SettingHistoryTable]
	if !ended || !sameHalves || s.isFixed() || s.oldLive.Len() == 0 || boundary == placement.NoStart || boundary >= end {
		return found
	}
	_, pushed := exchange(s.oldHistory, s.history)
	gone, came := exchange(s.oldLive, s.live)
	if len(pushed) == 0 && !s.mayShowAnOutage(gone, came, Span{boundary, end}) {
		return found
	}

	watched := Span{max(boundary, placement.NoStart+shortestOutage) - shortestOutage, placement.NoEnd}
	live := selected(s.live, within(placement.NoPartition, watched))
	arrived := filledBy(came)
	cover := NewCover(s.history, s.live, Span{boundary, end})
	for _, hole := range holesIn(watched, filledBy(live).all) {
		unread := Span{max(hole.Start, boundary), min(hole.End, end)}
		if hole.End == placement.NoEnd || unread.Start >= unread.End {
			continue
		}
		// A segment that was listed earlier, far past the history's end, may have a wrong date.
		if hole.End > end && (Span{end, hole.End}).length() >= shortestOutage && !arrived.has(placement.NoPartition, Span{hole.End, placement.NoEnd}) {
			break
		}
		if mayStillFill(live, came, hole.End) {
			break
		}
		history, rows := extentOf(s.history, unread)
		switch empty := hole.Start <= boundary; {
		case history.Start >= history.End, rows == 0 && countsRows(live):
		case empty && hole.length() >= shortestOutage && !s.haveAsManyRows(placement.NoPartition, history),
			empty && s.historyHasMore(placement.NoPartition, history):
			found = outages{unread.End, unread.End}
		case !empty && s.historyHasMore(placement.NoPartition, history) && coversAll(cover, live, Span{boundary, unread.Start}):
			found.lackingUntil = unread.End
		}
	}
	return found
}

// mayShowAnOutage reports whether a live table's exchange tells something new of the time that both halves have.
// Most commits do not, and are spared the search.
func (s step) mayShowAnOutage(gone, came byPartition, shared Span) bool {
	if start := plan.LiveStart(s.live); start > shared.Start {
		if len(gone) == 0 && IsStated(s.settings) { // Its writer may fill it back to that time in any order.
			return false
		}
		expired := len(gone.with(func(seg *placement.Segment) bool { return seg.End > shared.Start })) == 0
		if expired && start > plan.LiveStart(s.oldLive) {
			return true
		}
	}
	for partition := range came.with(func(seg *placement.Segment) bool { return !isFilling(seg) }) {
		if !hasFinished(s.oldLive, partition, Span{shared.End, placement.NoEnd}) {
			return true
		}
	}
	return false
}

// mayStillFill reports whether a segment that is being filled may have more than late rows of the time before a hole's end.
// It has not if it follows a finished segment of its partition from after the hole: ids show that order, or one change brings both.
func mayStillFill(live, came byPartition, holeEnd int64) bool {
	isAfter := func(seg *placement.Segment) bool { return !isFilling(seg) && seg.End > holeEnd }
	resumed := came.with(isAfter)
	for partition, own := range live {
		for _, filling := range own {
			if !isFilling(&filling) || filling.Start >= holeEnd {
				continue
			}
			succeeds := resumed[partition] && slices.ContainsFunc(came[partition], func(seg placement.Segment) bool { return seg.ID == filling.ID })
			if !succeeds && !slices.ContainsFunc(own, func(seg placement.Segment) bool { return isAfter(&seg) && seg.ID < filling.ID }) {
				return true
			}
		}
	}
	return false
}

// extentOf returns the time and the rows of a table's finished segments that meet a span. With none, the time is empty.
func extentOf(t *placement.Table, span Span) (extent Span, rows int64) {
	extent = Span{placement.NoEnd, placement.NoStart}
	for seg := range t.Select(within(placement.NoPartition, span)) {
		if !isFilling(&seg) {
			extent, rows = Span{min(extent.Start, seg.Start), max(extent.End, seg.End)}, rows+seg.Rows
		}
	}
	return extent, rows
}

// countsRows reports whether the writer of some segments gives their rows, so that none means empty.
func countsRows(segments byPartition) bool {
	return len(segments.with(func(seg *placement.Segment) bool { return seg.Rows > 0 })) > 0
}

// coversAll reports whether the history has no gap in a span where a finished live segment has rows.
func coversAll(cover *Cover, live byPartition, span Span) bool {
	for partition, own := range live {
		for _, r := range runsOf(own) {
			if _, lacking := cover.Gap(partition, Span{max(r.Start, span.Start), min(r.End, span.End)}); lacking {
				return false
			}
		}
	}
	return true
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

// historyHasMore reports whether the history counts more rows of a span than the live table can have.
func (s step) historyHasMore(partition int32, span Span) bool {
	live := selected(s.live, within(partition, span))
	var atMost int64
	from := span.Start
	for number, own := range live {
		// Rows that the stream has yet to commit are not missing.
		if !hasFinished(s.live, number, Span{span.End - 1, placement.NoEnd}) {
			return false
		}
		for _, seg := range own {
			switch {
			case isFilling(&seg):
			case seg.Rows == 0: // Its writer may not have counted them.
				return false
			default:
				atMost, from = atMost+seg.Rows, min(from, seg.Start)
			}
		}
	}
	exceeds := func(span Span) bool {
		rows := rowsWithin(s.history, partition, span)
		return rows-rows/lateShare > atMost
	}
	if exceeds(span) {
		return true
	}
	// A live segment that starts earlier has rows of that time too. They are counted on both sides, unless some are known to be gone.
	if whole, known := plan.WholeFrom(s.settings); from == span.Start || known && from < whole {
		return false
	}
	for seg := range s.live.Select(within(partition, Span{from, span.Start})) {
		if !isFilling(&seg) && seg.End <= span.Start {
			if seg.Rows == 0 {
				return false
			}
			atMost += seg.Rows
		}
	}
	return exceeds(Span{from, span.End})
}

// rowsWithin counts the rows that a table is sure to have of a partition and a span.
func rowsWithin(t *placement.Table, partition int32, span Span) (rows int64) {
	for seg := range t.Select(within(partition, span)) {
		if span.Start <= seg.Start && seg.End <= span.End && (partition == placement.NoPartition || seg.Partition == partition) {
			rows += seg.Rows
		}
	}
	return rows
}
