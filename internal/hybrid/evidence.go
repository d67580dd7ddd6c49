package hybrid

import (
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

// orStartsIn also counts a sealed segment with rows that starts in a time, though it may state no end.
func orStartsIn(time span, counts func(*placement.Segment) bool) func(*placement.Segment) bool {
	return func(s *placement.Segment) bool {
		return counts(s) || !s.Growing && s.Rows > 0 && s.Start != placement.NoStart && time.start <= s.Start && s.Start < time.end
	}
}

// hasAt reports whether, after the step, a half has a segment of some kind that meets a time.
func (h half) hasAt(time span, counts func(*placement.Segment) bool) bool {
	if time.empty() {
		return false
	}
	for segment := range h.after.Select(placement.Filter{Start: time.start, End: time.end}) {
		if counts(&segment) {
			return true
		}
	}
	return false
}

// mayHave counts every segment, growing or not.
func (h half) mayHave(time span) bool {
	return h.hasAt(time, func(*placement.Segment) bool { return true })
}

// reaches counts the segments that have an end.
func (h half) reaches(time span) bool {
	return h.hasAt(time, func(s *placement.Segment) bool { return !isOpen(s) })
}

// shows is [ShowsItsTime], but takes a writer's word for a sealed segment that comes with its cover.
func (h half) shows(s *placement.Segment) bool {
	return ShowsItsTime(h.after, s) || !s.Growing && !h.before.Has(s)
}

// mayBePushed is [half.shows] for a cover of a stream. It allows for a history that grows.
func (h half) mayBePushed(s *placement.Segment) bool {
	return s.Growing || h.shows(s)
}
