package narrow

// This file works out constant times.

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
	case name == "to_timestamp" && len(arguments) == 1:
		seconds, ok := v.constant(arguments[0]) // It goes by way of a DOUBLE, which holds so many microseconds.
		return constant{class: scan.Instant, n: seconds.n * scan.Second}, ok && seconds.class == scan.Integer && 0 <= seconds.n && seconds.n < 1<<32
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

// withClock takes a time, and makes one of some class of a date.
func (v *values) withClock(n syntax.Node, ofDate scan.Class) (constant, bool) {
	value, ok := v.constant(n)
	if ok && value.class == scan.Date {
		return v.castTime(value, ofDate)
	}
	return value, ok && value.isTime()
}

func (v *values) shifted(start, interval syntax.Node, sign int64) (constant, bool) {
	from, isTime := v.withClock(start, scan.Timestamp)
	by, isInterval := v.interval(interval)
	if !isTime || !isInterval {
		return constant{}, false
	}
	if by.unit < scan.Day && by.months == 0 || by.count == 0 {
		return timeAt(from.class, from.n+sign*by.micros())
	}
	local, known := v.castTime(from, scan.Timestamp) // Days and months are those of the zone's calendar.
	if t := time.UnixMicro(local.n).UTC(); by.months != 0 {
		first := t.AddDate(0, 0, 1-t.Day()).AddDate(0, int(sign*by.count*by.months), 0)
		local.n = first.AddDate(0, 0, min(t.Day(), first.AddDate(0, 1, -1).Day())-1).UnixMicro()
	}
	local.n += sign * by.micros()
	value, ok := v.castTime(local, from.class)
	return value, ok && known
}

func (v *values) truncated(unit, of syntax.Node) (constant, bool) {
	name, _ := v.constant(unit)
	key, ofDate, zone := truncations[duck.Fold(name.text)], scan.Timestamp, v.zone
	if v.inDialect {
		ofDate = scan.Instant
	}
	value, ok := v.withClock(of, ofDate)
	if !ok || key.Width == 0 {
		return constant{}, false
	}
	if value.class != scan.Instant {
		zone = nil
	}
	start, sure := key.OfTime(value.n, zone)
	value, ok = timeAt(value.class, start)
	return value, ok && sure
}

// span is so many of a unit, which is some microseconds or some months.
type span struct{ count, unit, months int64 }

func (s span) micros() int64 { return s.count * s.unit }

var units = map[string]span{
	"second": {unit: scan.Second}, "minute": {unit: scan.Minute}, "hour": {unit: scan.Hour}, "day": {unit: scan.Day}, "week": {unit: 7 * scan.Day},
	"month": {months: 1}, "year": {months: 12},
}

// interval takes INTERVAL '3 days', and INTERVAL 3 DAY, which is parsed as to_days(trunc(3::DOUBLE)::INTEGER).
func (v *values) interval(n syntax.Node) (_ span, ok bool) {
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
	s, known := units[strings.TrimSuffix(unit, "s")]
	s.count = count.n
	return s, ok && known && count.class == scan.Integer && 0 <= count.n && count.n <= 1_000_000 && count.n*s.months <= 100_000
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
	sure := value.isTime()
	if sure && value.class == scan.Instant && to != scan.Instant {
		value.n, sure = v.zone.Local(value.n)
	} else if sure && value.class != scan.Instant && to == scan.Instant {
		value.n, sure = v.zone.Instant(value.n)
	}
	if !sure {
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
	if to == scan.Date && clock != "" {
		return constant{}, false
	}
	if clock == "" {
		clock = "00:00:00"
	}
	t, err := time.Parse(time.DateTime, day+" "+clock)
	if err != nil || len(clock) > len("15:04:05.000000") || to == scan.Timestamp && offsetOf(zone) != 0 {
		return constant{}, false
	}
	if to == scan.Instant && zone == "" {
		return v.castTime(constant{class: scan.Timestamp, n: t.UnixMicro()}, to)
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
