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

// coarsestStep returns the longest step of the calendar or the clock on which all of a column's values can fall, in milliseconds, or 0.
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

// oddStep is like [coarsestStep] for steps of any fixed length, such as seven minutes or ten days.
// Such a step divides the distance between any two values.
func oddStep(values []int64) int64 {
	first := values[0]
	var step, days int64
	wholeDays := first%zoneStep == 0
	for _, v := range values {
		distance := max(v-first, first-v)
		step = gcd(step, distance)
		days = gcd(days, (distance+hour)/day)
		wholeDays = wholeDays && v%zoneStep == 0 && apart(v, first, day, hour)
	}
	switch {
	case step == 0:
		return stepOfOne(first)
	case wholeDays && (first%day != 0 || step%day != 0): // Outside UTC, clocks may change.
		return days*day + hour
	case first%second != 0 || step%second != 0:
		// Parts of a second count from 1970. Otherwise any two instants would pass for one step.
		return gcd(step, first)
	}
	return step
}

// stepOfOne is for a column that shows one value, and so no distance. It returns the longest step
// that reaches v from 1970, of up to a month in days, a day in minutes, or a minute in seconds.
func stepOfOne(v int64) (longest int64) {
	for _, unit := range [...]struct{ length, most int64 }{{day, 31}, {minute, 1440}, {second, 59}, {1, 999}} {
		for n := unit.most; n > 0; n-- {
			if v%(n*unit.length) == 0 {
				longest = max(longest, n*unit.length)
			}
		}
	}
	return longest
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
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
		s.steps[stream] = max(coarsestStep(s.values[stream]), oddStep(s.values[stream]))
	}
	return s.steps[stream]
}
