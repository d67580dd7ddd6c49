package pinot

import (
	"slices"
	"time"
)

// The metadata of a segment that was committed from a stream does not show its time column's step.
// But the column is the same in all of a stream's segments, so each value in their metadata rules out
// the steps that it is not on. The longest that is left is taken: to prune by too long a step loses no rows.

// zoneStep divides every time zone's distance from UTC.
const zoneStep = 15 * minute

// coarsestStep returns the longest step on which all of a column's values can fall, in milliseconds, or 0.
func coarsestStep(values []int64) int64 {
	all := func(fits func(int64) bool) bool {
		return len(values) > 0 && !slices.ContainsFunc(values, func(v int64) bool { return !fits(v) })
	}
	for _, months := range [...]struct{ n, days int64 }{{12, 366}, {6, 184}, {3, 92}, {1, 31}} {
		if all(func(v int64) bool { return startsMonths(v, months.n) && apart(v, values[0], day, hour) }) {
			return months.days*day + hour
		}
	}
	// A change of clocks shifts the later values by an hour, and makes one step as much longer.
	if all(func(v int64) bool { return v%zoneStep == 0 && apart(v, values[0], 7*day, hour) }) {
		return 7*day + hour
	}
	for _, n := range [...]int64{12, 8, 6, 4, 3, 2} {
		if all(func(v int64) bool { return v%zoneStep == 0 && apart(v, values[0], n*hour, 0) }) {
			return n * hour
		}
	}
	for _, unit := range [...]int64{minute, second} {
		for _, n := range [...]int64{30, 20, 15, 12, 10, 6, 5, 4, 3, 2} {
			step := n * unit
			if all(func(v int64) bool { return (v%step == 0 || v%zoneStep == 0) && apart(v, values[0], step, 0) }) {
				return step
			}
		}
	}
	return 0
}

// apart reports whether a and b are a whole number of steps apart, give or take slack. Two values of one step are equal.
func apart(a, b, step, slack int64) bool {
	distance := max(a-b, b-a)
	off := distance % step
	return min(off, step-off) <= slack && (distance == 0 || distance > slack)
}

// startsMonths reports whether, in some time zone, v is the start of one of a year's periods of n months.
func startsMonths(v, n int64) bool {
	// Zones are from 12 hours behind UTC to 14 ahead.
	there := time.UnixMilli(v + 14*hour).UTC()
	start := time.Date(there.Year(), there.Month(), 1, 0, 0, 0, 0, time.UTC)
	return v%zoneStep == 0 && there.Sub(start) <= 26*time.Hour && int64(there.Month()-1)%n == 0
}

// streamSteps has the values that each stream's segments show, and then its step.
type streamSteps struct {
	values map[string][]int64
	steps  map[string]int64
}

func (s *streamSteps) add(stream string, span timeSpan) {
	if s.values == nil {
		s.values, s.steps = map[string][]int64{}, map[string]int64{}
	}
	if span.start >= earliest { // Or it is a default or an unset clock, and shows nothing.
		s.values[stream] = append(s.values[stream], span.start)
	}
	s.values[stream] = append(s.values[stream], span.guessedAt)
	delete(s.steps, stream)
}

func (s *streamSteps) step(stream string) int64 {
	if _, known := s.steps[stream]; !known {
		s.steps[stream] = coarsestStep(s.values[stream])
	}
	return s.steps[stream]
}
