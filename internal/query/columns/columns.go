// Package columns reads and writes flat tables in Arrow's IPC stream format.
//
// A stream is a schema, any number of batches, and an end marker. Each is a message: a marker,
// a length, that many bytes of FlatBuffers, and then a body that holds the columns' buffers.
//
// Reading copies nothing, and checks everything that an accessor relies on. Arrow's own Go library
// leaves that to its caller: see journal/merging-columns.md.
package columns

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

// MediaType is that of a stream.
const MediaType = "application/vnd.apache.arrow.stream"

// MostFields bounds the columns of a stream.
const MostFields = 4096

// marker begins each message. No UTF-8 has such a byte.
const marker = "\xff\xff\xff\xff"

// Is reports whether a result is meant as a stream, and not as JSON.
func Is(result []byte) bool { return len(result) > 0 && result[0] == marker[0] }

// Kind is a family of types.
type Kind uint8

// The kinds. A Date or a Timestamp is an Int with a unit.
const (
	Null Kind = iota
	Bool
	Int
	Uint
	Float
	Decimal
	Text
	Date
	Timestamp
)

// Type is what a column holds.
type Type struct {
	Kind Kind
	// Width is the bytes of a value, or of a Text's offset.
	Width int
	// Scale is the decimal places of a Decimal, or of a Timestamp's seconds.
	Scale int
	// Zone is a Timestamp's, if it has one.
	Zone string
}

func (t Type) String() string {
	name := [...]string{"null", "bool", "int", "uint", "float", "decimal", "utf8", "date", "timestamp"}[t.Kind]
	switch t.Kind {
	case Null, Bool, Text:
		return name
	case Timestamp:
		return fmt.Sprintf("%s[%s, %.60q]", name, [...]string{"s", "ms", "us", "ns"}[t.Scale/3], t.Zone)
	}
	return fmt.Sprint(name, 8*t.Width)
}

// Size returns the length of [Column.Values] for so many rows.
func (t Type) Size(rows int) int {
	switch t.Kind {
	case Bool:
		return BitmapSize(rows)
	case Text:
		return (rows + 1) * t.Width
	}
	return rows * t.Width
}

// BitmapSize returns the bytes that hold a bit for each row.
func BitmapSize(rows int) int { return (rows + 7) / 8 }

// Field describes a column.
type Field struct {
	Name string
	Type Type
}

// Batch is some rows, with a Column for each field.
type Batch struct {
	Rows    int
	Columns []Column
}

// Column is one field's buffers. Its methods take the Width of that field.
type Column struct {
	// Valid has a set bit for each row that is not null. It may be empty if none is.
	Valid []byte
	// Values has each row's value. For Text it has where each starts in Text, and where the last ends.
	Values []byte
	Text   []byte
}

var le = binary.LittleEndian

// Bit returns a row's bit in a bitmap.
func Bit(bitmap []byte, row int) bool { return bitmap[row>>3]>>(row&7)&1 != 0 }

// Int returns a signed value. Of one with 16 bytes, it returns the lower half.
func (c *Column) Int(row, width int) int64 {
	at := c.Values[row*width:]
	switch width {
	case 1:
		return int64(int8(at[0]))
	case 2:
		return int64(int16(le.Uint16(at)))
	case 4:
		return int64(int32(le.Uint32(at)))
	}
	return int64(le.Uint64(at))
}

// Offset returns where a row's text starts, which is where that of the row before ends.
func (c *Column) Offset(row, width int) int64 {
	if width == 4 {
		return int64(int32(le.Uint32(c.Values[4*row : 4*row+4])))
	}
	return int64(le.Uint64(c.Values[8*row : 8*row+8]))
}

// Upper returns the upper half of a value with 16 bytes.
func (c *Column) Upper(row int) int64 { return int64(le.Uint64(c.Values[row*16+8:])) }

// Uint returns an unsigned value.
func (c *Column) Uint(row, width int) uint64 {
	return uint64(c.Int(row, width)) & (math.MaxUint64 >> (64 - 8*width))
}

// Float returns a floating-point value.
func (c *Column) Float(row, width int) float64 {
	if width == 4 {
		return float64(math.Float32frombits(le.Uint32(c.Values[4*row:])))
	}
	return math.Float64frombits(le.Uint64(c.Values[8*row:]))
}

// nulls counts the null rows.
func (c *Column) nulls(rows int) int {
	if len(c.Valid) == 0 {
		return 0
	}
	n := rows
	for i, b := range c.Valid[:BitmapSize(rows)] {
		n -= bits.OnesCount8(b << max(8*(i+1)-rows, 0))
	}
	return n
}
