package hybrid

import (
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// This file says what shows that a history has some time.

// Stated returns the boundary that some settings state, or NoStart.
func Stated(settings placement.Attrs) int64 {
	if boundary, err := plan.ParseTime(settings[plan.SettingBoundary]); err == nil {
		return boundary
	}
	return placement.NoStart
}

// ShowsItsTime reports whether a history's segment is a sign that the times in its range were pushed. One with no end meets every
// later time, as the segment of an empty file does. So it counts only in a history whose writer gives no ends at all, and if it has rows.
func ShowsItsTime(history *placement.Table, s *placement.Segment) bool {
	_, hasEnds := history.LatestEnd()
	return !s.Growing && !IsBlank(s) && (!isOpen(s) || !hasEnds)
}

// IsBlank reports whether a segment states neither an end nor any rows, like that of an empty file.
func IsBlank(s *placement.Segment) bool { return isOpen(s) && s.Rows == 0 }

// hasOnlyStart reports whether a sealed segment states a start and no end.
func hasOnlyStart(s *placement.Segment) bool {
	return !s.Growing && isOpen(s) && s.Start != placement.NoStart
}

// longestDay is one on which the clocks go back.
const longestDay = 25 * time.Hour

// pushes are the signs that a history has times which a step covers.
type pushes struct {
	ranges Times
	starts Times // Of the segments that state no more, and came before the step.
}

// pushesIn gathers the segments that count, and those with rows that start in the covered time.
func (h half) pushesIn(covered span, counts func(*placement.Segment) bool) pushes {
	var ranges, starts Spans
	for s := range h.after.Select(placement.Filter{Start: covered.start, End: covered.end}) {
		if hasOnlyStart(&s) && h.before.Has(&s) {
			if counts(&s) || s.Rows > 0 && s.Start >= covered.start {
				starts = append(starts, span{s.Start, s.Start + 1})
			}
		} else if counts(&s) {
			ranges = ranges.With(&s)
		}
	}
	return pushes{ranges.Times(), starts.Times()}
}

// show reports whether any of a period was pushed. A start shows its own day, and no later one.
func (p pushes) show(period span) bool {
	lastDay := span{period.end - longestDay.Milliseconds(), period.end}
	return p.ranges.meets(period) || p.starts.meets(period) || p.starts.meets(lastDay)
}

// hasAt reports whether, after the step, a half has a segment of some kind that meets a time.
func (h half) hasAt(period span, counts func(*placement.Segment) bool) bool {
	if period.empty() {
		return false
	}
	for segment := range h.after.Select(placement.Filter{Start: period.start, End: period.end}) {
		if counts(&segment) {
			return true
		}
	}
	return false
}

// mayHave counts every segment, growing or not.
func (h half) mayHave(period span) bool {
	return h.hasAt(period, func(*placement.Segment) bool { return true })
}

// reaches counts the segments that have an end.
func (h half) reaches(period span) bool {
	return h.hasAt(period, func(s *placement.Segment) bool { return !isOpen(s) })
}

// outlasts reports whether the history shows that a segment with only a start, which goes, was not its last before the boundary.
// Another must start no earlier, or end no earlier than the boundary, or come in its place.
func (h half) outlasts(gone *placement.Segment, boundary int64) bool {
	return h.hasAt(span{gone.Start, boundary}, func(s *placement.Segment) bool {
		if s.Growing || IsBlank(s) && !hasOnlyStart(s) {
			return false
		}
		return s.Start >= gone.Start || !isOpen(s) && s.End >= boundary || !h.before.Has(s)
	})
}

// shows is [ShowsItsTime], but takes a writer's word for a sealed segment that comes with its cover.
func (h half) shows(s *placement.Segment) bool {
	return ShowsItsTime(h.after, s) || !s.Growing && !h.before.Has(s)
}

// mayBePushed is [half.shows] for a cover of a stream. It allows for a history that grows.
func (h half) mayBePushed(s *placement.Segment) bool {
	return s.Growing || h.shows(s)
}
