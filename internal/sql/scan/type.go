package scan

import (
	"math"
	"regexp"
	"strconv"
)

// Class is a family of DuckDB's types.
type Class uint8

// The classes. A Date counts days from 1970, and a Timestamp or an Instant microseconds. Only an Instant has a zone.
const (
	Unknown Class = iota
	Boolean
	Integer
	Decimal
	Double
	Date
	Timestamp
	Instant
	Text
)

// Type is one that the scan can read.
type Type struct {
	Class Class
	// Bits and Unsigned are for an Integer, and Digits and Scale for a Decimal.
	Bits          int
	Unsigned      bool
	Digits, Scale int
}

var types = map[string]Type{
	"TINYINT": {Class: Integer, Bits: 8}, "UTINYINT": {Class: Integer, Bits: 8, Unsigned: true},
	"SMALLINT": {Class: Integer, Bits: 16}, "USMALLINT": {Class: Integer, Bits: 16, Unsigned: true},
	"INTEGER": {Class: Integer, Bits: 32}, "UINTEGER": {Class: Integer, Bits: 32, Unsigned: true},
	"BIGINT": {Class: Integer, Bits: 64}, "UBIGINT": {Class: Integer, Bits: 64, Unsigned: true},
	"BOOLEAN": {Class: Boolean}, "DOUBLE": {Class: Double}, "VARCHAR": {Class: Text},
	"DATE": {Class: Date}, "TIMESTAMP": {Class: Timestamp}, "TIMESTAMP WITH TIME ZONE": {Class: Instant},
}

// MostDigits is the most that a Decimal may have, which is what fits in 64 bits.
const MostDigits = 18

var decimal = regexp.MustCompile(`^DECIMAL\((\d\d?),(\d\d?)\)$`)

// TypeOf takes a type as DuckDB writes it. The class of any other is Unknown.
func TypeOf(name string) Type {
	if t, ok := types[name]; ok {
		return t
	}
	if found := decimal.FindStringSubmatch(name); found != nil {
		digits, _ := strconv.Atoi(found[1]) // Both are digits.
		scale, _ := strconv.Atoi(found[2])
		if scale <= digits && digits <= MostDigits {
			return Type{Class: Decimal, Digits: digits, Scale: scale}
		}
	}
	return Type{}
}

// IsTime reports whether a type is a date or a timestamp.
func (t Type) IsTime() bool { return t.Class == Date || t.Class == Timestamp || t.Class == Instant }

const signBit = 1 << 63

// Zero is the ordinal of 0.
func (t Type) Zero() uint64 {
	if t.Unsigned && t.Bits == 64 {
		return 0
	}
	return signBit
}

// OfInt returns the ordinal of a value of any type but DOUBLE and UBIGINT.
func OfInt(n int64) uint64 { return uint64(n) ^ signBit }

// ToInt is the reverse of [OfInt].
func ToInt(ordinal uint64) int64 { return int64(ordinal ^ signBit) }

// OfFloat returns the ordinal of a DOUBLE. That of -0 is just below that of 0, and a NaN with no sign is above infinity.
func OfFloat(f float64) uint64 {
	b := math.Float64bits(f)
	return b ^ (uint64(int64(b)>>63) | signBit)
}

// ToFloat is the reverse of [OfFloat].
func ToFloat(ordinal uint64) float64 {
	return math.Float64frombits(ordinal ^ (uint64(int64(^ordinal)>>63) | signBit))
}

// Lengths of time, in microseconds.
const (
	Second = 1_000_000
	Minute = 60 * Second
	Hour   = 60 * Minute
	Day    = 24 * Hour
)

// FirstDay and EndDay bound the times that the scan takes, to the years from 1600 to 9999. Those are written
// plainly, and no calendar disagrees on them.
const (
	FirstDay = -135140
	EndDay   = 2932897
)
