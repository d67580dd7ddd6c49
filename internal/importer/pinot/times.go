package pinot

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Lengths of time in milliseconds.
const (
	second = 1000
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour

	// Pinot accepts uploads whose times are from 1971 to 2070.
	earliest = 365 * day
	latest   = 36890 * day
	// maxMillis keeps converted times exact in any JSON reader.
	maxMillis = 1 << 53
)

// units are the names of Java's TimeUnit.
var units = map[string]time.Duration{
	"NANOSECONDS": time.Nanosecond, "MICROSECONDS": time.Microsecond, "MILLISECONDS": time.Millisecond,
	"SECONDS": time.Second, "MINUTES": time.Minute, "HOURS": time.Hour, "DAYS": 24 * time.Hour,
}

// timeSpan is a half-open range of milliseconds, which is empty if it is not known.
type timeSpan struct {
	start, end int64
	// guessedAt is the last value if nothing shows the step that end adds to it, and otherwise 0.
	guessedAt int64
}

// timeRange converts Pinot's first and last values, both included, to milliseconds.
//
// The last value stands for a whole step of the time column, such as a day.
// Pinot has usually converted it to milliseconds, which hides the step.
func timeRange(first, last int64, fields map[string]string) (timeSpan, error) {
	// Like Pinot's own pruner, take a range that is unset or reversed as unknown.
	if first < 0 || first > last {
		return timeSpan{}, nil
	}
	name := fields["segment.time.unit"]
	switch {
	case fields["startTimeMillis"] != "":
		name = "MILLISECONDS"
	case name == "" && last >= latest/day:
		return timeSpan{}, nil // These cannot be days, and nothing says what they are.
	case name == "":
		name = "DAYS" // Pinot's default.
	}
	unit, ok := units[name]
	if !ok {
		return timeSpan{}, fmt.Errorf("segment.time.unit: %q is not a time unit", name)
	}
	divide, multiply := max(1, int64(time.Millisecond/unit)), max(1, unit.Milliseconds())
	if last/divide >= maxMillis/multiply {
		return timeSpan{}, fmt.Errorf("an end time of %d %s is out of range", last, name)
	}
	start, end := first/divide*multiply, last/divide*multiply

	step := max(multiply, units[fields["timeUnit"]].Milliseconds())
	var guessedAt int64
	if raw := fields["segment.end.time.raw"]; raw != "" {
		longest := stepOfRaw(raw, end)
		if longest == 0 {
			return timeSpan{}, nil
		}
		step = max(step, longest)
	} else if unit == time.Millisecond && step == 1 && end >= earliest {
		step, guessedAt = roundestStep(start, end), end
	}
	return timeSpan{start, end + step, guessedAt}, nil
}

// stepOfRaw finds the longest that the time column's step can be, from one of its values and
// that value in milliseconds. It is 0 if the two do not agree.
func stepOfRaw(raw string, millis int64) int64 {
	if n, err := strconv.ParseInt(raw, 10, 64); err == nil && n > 0 {
		// A count of steps since 1970.
		if n/1e3 == millis || n/1e6 == millis {
			return 1
		}
		if step := millis / n; millis%n == 0 && step <= 7*day && (step < second || step%second == 0) {
			return max(1, step)
		}
	}

	// A date, in a format and a time zone that only the table's schema gives.
	digits := strings.Map(func(r rune) rune {
		if '0' <= r && r <= '9' {
			return r
		}
		return -1
	}, raw)
	near := func(layout string, has func(s, part string) bool) bool {
		return slices.ContainsFunc([]int64{millis - day, millis, millis + day}, func(at int64) bool {
			return has(digits, time.UnixMilli(at).UTC().Format(layout))
		})
	}
	if !near("06", strings.Contains) {
		return 0
	}
	return longestStep(len(digits), millis)
}

// longestStep goes by a date's digits. The more, the finer: yyyy, MM, dd, HH, mm and ss.
func longestStep(digits int, millis int64) int64 {
	// Outside UTC, a change of clocks can make a day an hour longer.
	var slack int64
	if millis%day != 0 {
		slack = hour
	}
	switch {
	case digits < 6:
		return 366*day + slack
	case digits < 8:
		return 31*day + slack
	case digits < 10:
		return day + slack
	case digits < 12:
		return hour
	case digits < 14:
		return minute
	}
	return second
}

// roundestStep is for metadata that does not show the column's step, as for a
// segment committed from a stream. To prune by too long a step loses no rows.
func roundestStep(start, end int64) int64 {
	if start < earliest { // It is a default or an unset clock, and shows nothing.
		start = end
	}
	// Every time zone is a whole number of quarter hours from UTC.
	if span := end - start; end%(15*minute) == 0 && span%(30*minute) == 0 {
		offDays := min(span%day, day-span%day)
		switch {
		case end%day == 0 && offDays == 0:
			return day
		case offDays == 0 || offDays <= hour && span > hour: // Clocks may have changed in between, or in the last day.
			return day + hour
		case span%hour == 0:
			return hour
		}
	}
	for _, step := range [...]int64{minute, second} {
		if start%step == 0 && end%step == 0 {
			return step
		}
	}
	return 1
}
