package scan

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"time"
)

// Key is something that rows are grouped by: a column's value, or a [Form] of its bucket.
type Key struct {
	Column int `json:"column,omitempty"`
	// Width, if set, cuts the column's values into buckets, one of which starts at Origin.
	Width  int64 `json:"width,omitempty"`
	Origin int64 `json:"origin,omitempty"`
	Form   Form  `json:"form,omitempty"`
	// Local puts an Instant's buckets on the clocks of the plan's zone. Their width is then a second, a minute, an hour or some days.
	Local bool `json:"local,omitempty"`
}

// Form makes a key of the start of a bucket. Several buckets may have one key.
type Form string

// The forms for integers. Their division cuts toward zero, so the scan declines values below that.
const (
	Quotient Form = "quotient"
	Multiple Form = "multiple"
)

// The forms for times. Those that give a time give microseconds, but for Days.
const (
	Start        Form = "start"
	Days         Form = "days"
	MonthStart   Form = "month_start"
	QuarterStart Form = "quarter_start"
	YearStart    Form = "year_start"
	MinuteOfHour Form = "minute"
	HourOfDay    Form = "hour"
	DayOfWeek    Form = "dow"
	DayOfISOWeek Form = "isodow"
	DayOfMonth   Form = "day"
	MonthOfYear  Form = "month"
	Year         Form = "year"
)

func startOfMonths(count time.Month) func(time.Time) int64 {
	return func(t time.Time) int64 {
		return time.Date(t.Year(), (t.Month()-1)/count*count+1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	}
}

var timeForms = map[Form]func(time.Time) int64{
	Start:      time.Time.UnixMicro,
	MonthStart: startOfMonths(1), QuarterStart: startOfMonths(3), YearStart: startOfMonths(12),
	Days:         func(t time.Time) int64 { return FloorDiv(t.UnixMicro(), Day) },
	MinuteOfHour: func(t time.Time) int64 { return int64(t.Minute()) },
	HourOfDay:    func(t time.Time) int64 { return int64(t.Hour()) },
	DayOfWeek:    func(t time.Time) int64 { return int64(t.Weekday()) },
	DayOfISOWeek: func(t time.Time) int64 { return int64(t.Weekday()+6)%7 + 1 },
	DayOfMonth:   func(t time.Time) int64 { return int64(t.Day()) },
	MonthOfYear:  func(t time.Time) int64 { return int64(t.Month()) },
	Year:         func(t time.Time) int64 { return int64(t.Year()) },
}

// FloorDiv divides by a number above zero, and rounds down.
func FloorDiv(n, by int64) int64 {
	if n%by < 0 {
		return n/by - 1
	}
	return n / by
}

// MostWidth keeps the sums of a value, a width and an origin within 64 bits.
const MostWidth = 1 << 61

func (k Key) suits(types []Type) bool {
	switch class := classAt(types, k.Column); {
	case class == Unknown, k.Local && (class != Instant || k.Width == 0):
		return false
	case k.Width == 0:
		return k.Form == "" && k.Origin == 0
	case k.Width < 0, k.Width > MostWidth, k.Origin < 0, k.Origin > MostWidth:
		return false
	case types[k.Column].IsTime():
		return timeForms[k.Form] != nil
	default:
		return class == Integer && types[k.Column].Zero() != 0 && k.Origin == 0 && (k.Form == Quotient || k.Form == Multiple)
	}
}

// numbering gives each value of a key in one piece a small number, with 0 for NULL.
type numbering struct {
	Key
	column *Column
	last   uint64 // the highest number
	first  int64  // the start of bucket 1
	phase  uint64 // how far code 1 is into that

	// A local key is numbered by buckets in UTC, each of which lies within one of its own.
	local Key
	zone  *Zone
}

var (
	errTwins    = fmt.Errorf("%w: a column has -0 or NaN", ErrDeclined) // DuckDB makes one value of 0 and -0, and shows either.
	errInfinity = fmt.Errorf("%w: a column has an infinity", ErrDeclined)
	errClock    = fmt.Errorf("%w: a local time is skipped, repeated, or in an unusual year", ErrDeclined)
)

func (k Key) number(c *Column, zone *Zone) (numbering, error) {
	n := numbering{Key: k, column: c, last: c.most}
	if c.hasTwins {
		return n, errTwins
	}
	if k.Width == 0 || c.most == 0 {
		return n, nil
	}
	least := ToInt(c.ordinal(1))
	if least < 0 && !c.kind.IsTime() {
		return n, fmt.Errorf("%w: a number below zero is divided", ErrDeclined)
	}
	if k.Local && zone != nil {
		n.local, n.zone = k, zone
		most := ToInt(c.ordinal(c.most))
		if offset, steady := zone.offsetThroughout(least-k.Width, most); steady && k.Width >= Day {
			n.Origin -= offset
		} else {
			n.Width, n.Origin = min(k.Width, zone.step(least, most)), 0
		}
	}
	n.first = n.start(least)
	if OfInt(n.first) < c.kind.usual()[0] {
		return n, fmt.Errorf("%w: a bucket starts at an unusual time", ErrDeclined)
	}
	n.phase = uint64(least - n.first)
	n.last = n.of(c.most)
	return n, nil
}

// start returns that of a value's bucket.
func (k Key) start(value int64) int64 { return FloorDiv(value-k.Origin, k.Width)*k.Width + k.Origin }

// OfTime returns the key of a time in microseconds, on some zone's clocks.
func (k Key) OfTime(micros int64, zone *Zone) (value int64, sure bool) {
	local, known := zone.Local(micros)
	value = timeForms[k.Form](time.UnixMicro(k.start(local)).UTC())
	if known && (k.Form == Start || k.Form == MonthStart || k.Form == QuarterStart || k.Form == YearStart) {
		// Dialects differ on the start of an hour in which clocks change: PostgreSQL keeps the time's own offset.
		start, sure := zone.Instant(value)
		return start, sure && (k.Width >= Day || value-start == local-micros)
	}
	return value, known
}

func (n *numbering) of(code uint64) uint64 {
	if n.Width == 0 || code == null {
		return code
	}
	return ((code-1)*n.column.step+n.phase)/uint64(n.Width) + 1
}

// apply turns codes into numbers. It multiplies, which is several times as fast as to divide.
func (n *numbering) apply(codes []uint64) {
	if n.Width == 0 {
		return
	}
	width, step := uint64(n.Width), n.column.step
	inverse, shift := math.MaxUint64/width, n.phase-step+width
	for i, code := range codes {
		if code == null {
			continue
		}
		at := code*step + shift
		number, _ := bits.Mul64(at, inverse) // That is right, or one too few.
		_, exact := bits.Sub64(at-number*width, width, 0)
		codes[i] = number + 1 - exact
	}
}

// appendKey writes the value that has a number, as [Groups.Key] reads it.
func (n *numbering) appendKey(b []byte, number uint64) (_ []byte, sure bool) {
	c := n.column
	switch {
	case number == null:
		return append(b, 0), true
	case c.texts != nil:
		text := c.texts[number-1]
		return append(binary.AppendUvarint(b, uint64(len(text))+1), text...), true
	case n.Width == 0:
		return appendOrdinal(b, c.ordinal(number)), true
	}
	value := n.first + int64(number-1)*n.Width
	switch {
	case n.zone != nil:
		value, sure = n.local.OfTime(value, n.zone)
		return appendOrdinal(b, OfInt(value)), sure
	case n.Form == Quotient:
		value /= n.Width
	case c.kind.Class == Date:
		value = timeForms[n.Form](time.UnixMicro(value * Day).UTC())
	case c.kind.IsTime():
		value = timeForms[n.Form](time.UnixMicro(value).UTC())
	}
	return appendOrdinal(b, OfInt(value)), true
}

func appendOrdinal(b []byte, ordinal uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, 8+1), ordinal)
}
