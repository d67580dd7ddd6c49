package narrow

// This file works out constant times. It knows of no zone but UTC, since Go's rules for another could differ from DuckDB's.

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func (c constant) isTime() bool { return scan.Type{Class: c.class}.IsTime() }

func timeAt(class scan.Class, micros int64) (constant, bool) {
	return constant{class: class, n: micros}, scan.FirstDay*scan.Day <= micros && micros < scan.EndDay*scan.Day
}

// sameClock reports whether a time of one class is the same number in another.
func (v *values) sameClock(a, b scan.Class) bool {
	return v.isUTC || (a == scan.Instant) == (b == scan.Instant)
}

// time takes a reading of the clock, a time plus or minus an interval, or date_trunc.
func (v *values) time(n syntax.Node) (constant, bool) {
	name, arguments := n.Function(), n.Arguments()
	if syntax.IsKeyword(n) {
		name = n.Names("column_names")[0]
	}
	if kind := syntax.ClockType(name); kind != "" && len(arguments) == 0 && !v.now.IsZero() {
		return v.castTime(constant{class: scan.Instant, n: v.now.UnixMicro()}, castTypes[duck.Fold(kind)].Class)
	}
	switch {
	case len(arguments) != 2:
	case name == "+":
		return v.shifted(arguments[0], arguments[1], 1)
	case name == "-":
		return v.shifted(arguments[0], arguments[1], -1)
	case name == "date_trunc":
		return v.truncated(arguments[0], arguments[1])
	}
	return constant{}, false
}

// withClock takes a time, and makes a timestamp of a date, as DuckDB's functions do.
func (v *values) withClock(n syntax.Node) (constant, bool) {
	value, ok := v.constant(n)
	if value.class == scan.Date {
		value.class = scan.Timestamp
	}
	return value, ok && value.isTime() && v.sameClock(value.class, scan.Timestamp)
}

func (v *values) shifted(start, interval syntax.Node, sign int64) (constant, bool) {
	from, isTime := v.withClock(start)
	micros, isInterval := v.interval(interval)
	value, ok := timeAt(from.class, from.n+sign*micros)
	return value, ok && isTime && isInterval
}

func (v *values) truncated(unit, of syntax.Node) (constant, bool) {
	name, _ := v.constant(unit)
	key := truncations[duck.Fold(name.text)]
	value, ok := v.withClock(of)
	if !ok || key.Form != scan.Start {
		return constant{}, false
	}
	return timeAt(value.class, scan.FloorDiv(value.n-key.Origin, key.Width)*key.Width+key.Origin)
}

// lengths lacks months and years, which vary.
var lengths = map[string]int64{"second": scan.Second, "minute": scan.Minute, "hour": scan.Hour, "day": scan.Day, "week": 7 * scan.Day}

// interval returns one in microseconds. It takes INTERVAL '3 days', and INTERVAL 3 DAY, which is parsed as to_days(trunc(3::DOUBLE)::INTEGER).
func (v *values) interval(n syntax.Node) (micros int64, ok bool) {
	n = v.filled(n)
	var count constant
	unit, isCall := strings.CutPrefix(n.Function(), "to_")
	switch whole := only(n); {
	case castName(n) == "interval":
		if count, ok = v.constant(n.Child("child")); ok {
			count.text, unit, _ = strings.Cut(duck.Fold(count.text), " ")
		}
	case isCall && castType(whole).Bits >= 32 && whole.Child("child").Function() == "trunc" && castName(only(whole.Child("child"))) == "double":
		count, ok = v.constant(only(whole.Child("child")).Child("child"))
	}
	if ok && count.class == scan.Text && isDigits(count.text) {
		count, ok = integer(count.text)
	}
	length := lengths[strings.TrimSuffix(unit, "s")]
	return count.n * length, ok && count.class == scan.Integer && length > 0 && 0 <= count.n && count.n <= 1_000_000
}

// only returns a call's one argument, or nil.
func only(call syntax.Node) syntax.Node {
	if arguments := call.Arguments(); len(arguments) == 1 {
		return arguments[0]
	}
	return nil
}

func (v *values) castTime(value constant, to scan.Class) (constant, bool) {
	if value.class == scan.Text {
		return v.parseTime(value.text, to)
	}
	if !value.isTime() || !v.sameClock(value.class, to) {
		return constant{}, false
	}
	if to == scan.Date {
		value.n = scan.FloorDiv(value.n, scan.Day) * scan.Day
	}
	return timeAt(to, value.n)
}

var isoTime = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d:\d\d(?:\.\d+)?)(Z|[+-](?:0\d|1[0-4])(?::[0-5]\d)?)?)?$`)

func (v *values) parseTime(text string, to scan.Class) (constant, bool) {
	found := isoTime.FindStringSubmatch(text)
	if found == nil {
		return constant{}, false
	}
	day, clock, zone := found[1], found[2], found[3]
	if to == scan.Date && clock != "" || to == scan.Instant && zone == "" && !v.isUTC {
		return constant{}, false
	}
	if clock == "" {
		clock = "00:00:00"
	}
	t, err := time.Parse(time.DateTime, day+" "+clock)
	if err != nil || len(clock) > len("15:04:05.000000") || to == scan.Timestamp && offsetOf(zone) != 0 {
		return constant{}, false
	}
	return timeAt(to, t.UnixMicro()-offsetOf(zone))
}

func offsetOf(zone string) int64 {
	before, after, _ := strings.Cut(strings.TrimLeft(zone, "Z+-"), ":")
	hours, _ := strconv.ParseInt("0"+before, 10, 64) // Both are digits.
	minutes, _ := strconv.ParseInt("0"+after, 10, 64)
	if strings.HasPrefix(zone, "-") {
		return -hours*scan.Hour - minutes*scan.Minute
	}
	return hours*scan.Hour + minutes*scan.Minute
}
