// Package bounds holds the least and greatest value of a segment's columns, and says whether a
// query's conditions rule the segment out.
//
// Values are kept roughly: a number as the nearest float64, and a text as its first [TextBytes] bytes.
// Neither step can reverse the order of two values, though it can make them equal. So every comparison
// here includes its ends, and a tie never rules a segment out. Nulls are in no range, and meet no condition.
package bounds

import (
	"encoding/binary"
	"math"
	"strings"
)

// TextBytes is how much of a text is kept.
const TextBytes = 32

// Kind says what values a [Range] has.
type Kind uint8

// The kinds. Their numbers are stored.
const (
	// Unknown may be any values at all.
	Unknown Kind = iota
	// Empty is no value but null.
	Empty
	// Number is numbers alone.
	Number
	// Text is texts alone, in the order of their bytes.
	Text
)

// Range holds every value of one column of a segment, or those that a condition accepts. The zero value is [Unknown].
type Range struct {
	kind Kind
	// least and most compare as their values do.
	least, most string
}

// Nulls is the range of a column that has no other value, as when the segment lacks it.
func Nulls() Range { return Range{kind: Empty} }

// Numbers returns the range from least to most. Convert any other type to the nearest float64. An
// infinity leaves a side open. With a NaN, or with the ends reversed, the range is [Unknown].
func Numbers(least, most float64) Range {
	if !(least <= most) {
		return Range{}
	}
	return Range{Number, keyOf(least), keyOf(most)}
}

// Texts returns the range from least to most, by their bytes. With the ends reversed it is [Unknown].
func Texts(least, most string) Range {
	if least > most {
		return Range{}
	}
	return Range{Text, cut(least), cut(most)}
}

var lastText = strings.Repeat("\xff", TextBytes)

// TextsFrom returns the range of every text from least on.
func TextsFrom(least string) Range { return Range{Text, cut(least), lastText} }

func cut(text string) string { return text[:min(len(text), TextBytes)] }

const sign = 1 << 63

// keyOf leaves out trailing zeros, so that a small whole number takes two or three bytes.
func keyOf(f float64) string {
	bits := math.Float64bits(f) | sign // This also makes -0 equal 0.
	if f < 0 {
		bits = -bits
	}
	return strings.TrimRight(string(binary.BigEndian.AppendUint64(nil, bits)), "\x00")
}

func numberOf(key string) float64 {
	var padded [8]byte
	copy(padded[:], key)
	bits := binary.BigEndian.Uint64(padded[:])
	if bits < sign {
		return math.Float64frombits(-bits)
	}
	return math.Float64frombits(bits &^ sign)
}

// Kind says what values r has.
func (r Range) Kind() Kind { return r.kind }

// Numbers returns the ends of a range of kind [Number].
func (r Range) Numbers() (least, most float64) { return numberOf(r.least), numberOf(r.most) }

// Texts returns the ends of a range of kind [Text], as they were cut.
func (r Range) Texts() (least, most string) { return r.least, r.most }

// With returns the least range that holds both.
func (r Range) With(other Range) Range {
	switch {
	case r.kind == Empty:
		return other
	case other.kind == Empty:
		return r
	case r.kind != other.kind:
		return Range{}
	}
	return Range{r.kind, min(r.least, other.least), max(r.most, other.most)}
}

// append writes the kind, the lengths of the ends, and the ends.
func (r Range) append(dst []byte) []byte {
	dst = append(dst, byte(r.kind), byte(len(r.least)), byte(len(r.most)))
	return append(append(dst, r.least...), r.most...)
}

// cutRange reads what append wrote. Bytes that are cut short read as [Unknown].
func cutRange(b string) (_ Range, rest string) {
	if len(b) < 3 {
		return Range{}, ""
	}
	middle := 3 + int(b[1])
	end := middle + int(b[2])
	if end > len(b) {
		return Range{}, ""
	}
	return Range{Kind(b[0]), b[3:middle], b[middle:end]}, b[end:]
}

// valid reports whether this package could have made r.
func (r Range) valid() bool {
	switch r.kind {
	case Unknown, Empty:
		return r == Range{kind: r.kind}
	case Number:
		return r == Numbers(r.Numbers())
	case Text:
		return r == Texts(r.Texts())
	}
	return false
}
