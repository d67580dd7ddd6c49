package scan

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
	"unsafe"
)

// Builder makes a [Column] of values that it is given in order.
type Builder struct {
	kind Type
	// values has ordinals, or for text the order in which each was first seen.
	values    []uint64
	isNull    []bool
	seen      map[string]uint64
	short     *[1 << shortBits]shortText
	textBytes int64
}

// A builder takes up to buildingRow bytes for a row, with its code, and buildingText beside two copies of each text. A column keeps keptText.
const buildingRow, buildingText, keptText = 19, 96, 24

// BytesToBuild is the memory that a builder needs for so many rows, apart from [Builder.TextBytes].
func BytesToBuild(rows int) int64 { return int64(rows+blockRows) * buildingRow }

// NewBuilder has room for so many rows.
func NewBuilder(kind Type, rows int) *Builder {
	spare, _ := spareBuilders.Get().(*Builder)
	if spare == nil || cap(spare.values) < rows || cap(spare.values) > rows+rows/8+blockRows {
		// Files of one table differ a little in their rows.
		spare = &Builder{values: make([]uint64, 0, rows+rows/16), isNull: make([]bool, 0, rows+rows/16)}
	}
	return &Builder{kind: kind, values: spare.values[:0], isNull: spare.isNull[:0], seen: map[string]uint64{}}
}

// spareBuilders have ended, and only their memory is used. To touch fresh memory takes longer than to fill it.
var spareBuilders sync.Pool

// Len counts the values so far.
func (b *Builder) Len() int { return len(b.values) }

// TextBytes is about the memory that the different texts so far take.
func (b *Builder) TextBytes() int64 { return 2*b.textBytes + buildingText*int64(len(b.seen)) }

func (b *Builder) numberOf(value []byte) (n uint64) {
	switch {
	case value == nil:
	case b.kind.Class == Text:
		n = b.place(value)
	case b.kind.Class == Double:
		n = OfFloat(math.Float64frombits(binary.LittleEndian.Uint64(value)))
	default:
		n = littleEndian(value)
		if spare := 64 - 8*len(value); !b.kind.Unsigned {
			n = uint64(int64(n<<spare) >> spare)
		}
		n += b.kind.Zero()
	}
	return n
}

// Add takes values as DuckDB holds them: a text's bytes, a little-endian number of up to 8, or nil for NULL.
func (b *Builder) Add(values ...[]byte) {
	first := len(b.values)
	b.values, b.isNull = slices.Grow(b.values, len(values))[:first+len(values)], slices.Grow(b.isNull, len(values))[:first+len(values)]
	to, isNull := b.values[first:], b.isNull[first:]
	isSigned := !b.kind.Unsigned && b.kind.Class != Text && b.kind.Class != Double
	for i, value := range values {
		switch isNull[i] = value == nil; {
		case isSigned && len(value) == 4:
			to[i] = OfInt(int64(int32(binary.LittleEndian.Uint32(value))))
		case isSigned && len(value) == 8:
			to[i] = binary.LittleEndian.Uint64(value) ^ signBit
		default:
			to[i] = b.numberOf(value)
		}
	}
}

func littleEndian(value []byte) uint64 {
	switch len(value) {
	case 8:
		return binary.LittleEndian.Uint64(value)
	case 4:
		return uint64(binary.LittleEndian.Uint32(value))
	case 2:
		return uint64(binary.LittleEndian.Uint16(value))
	}
	return uint64(value[0])
}

// shortText is one of 1 to 16 bytes, by its two ends, with its place.
type shortText struct {
	start, end uint64
	length     int
	place      uint64
}

// place finds most short texts in a small table, which is several times as fast as the map.
func (b *Builder) place(text []byte) uint64 {
	var start, end uint64
	switch n := len(text); {
	case n == 0 || n > 16:
		return b.lookUp(text)
	case n >= 8:
		start, end = binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[n-8:])
	case n >= 4:
		start, end = uint64(binary.LittleEndian.Uint32(text)), uint64(binary.LittleEndian.Uint32(text[n-4:]))
	default:
		start, end = uint64(text[0])<<8|uint64(text[n/2]), uint64(text[n-1])
	}
	if b.short == nil {
		b.short = new([1 << shortBits]shortText)
	}
	const mixer = 0x9e3779b97f4a7c15
	known := &b.short[(start*mixer+end)*mixer>>(64-shortBits)]
	if known.start != start || known.end != end || known.length != len(text) {
		*known = shortText{start, end, len(text), b.lookUp(text)}
	}
	return known.place
}

const shortBits = 11

func (b *Builder) lookUp(text []byte) uint64 {
	n, found := b.seen[string(text)]
	if !found {
		n = uint64(len(b.seen))
		b.seen[string(text)] = n
		b.textBytes += int64(len(text))
	}
	return n
}

// Column ends the builder, which must have had a value.
func (b *Builder) Column() (*Column, error) { return b.end(false) }

// Labels is [Builder.Column] for one that serves only as a plain key. If it has few values, they are coded as texts are,
// so that each has a slot however far apart they lie.
func (b *Builder) Labels() (*Column, error) { return b.end(true) }

// mostLabels bounds the memory that labels take beyond [BytesToBuild].
const mostLabels = 1 << 14

// label replaces codes with places among the codes that occur.
func (b *Builder) label(c *Column) {
	places := map[uint64]uint64{}
	for i, code := range b.values {
		if !b.isNull[i] {
			if places[code] = 0; len(places) > mostLabels {
				return
			}
		}
	}
	for i, code := range slices.Sorted(maps.Keys(places)) {
		places[code] = uint64(i) + 1
		c.texts = append(c.texts, string(binary.BigEndian.AppendUint64(nil, c.ordinal(code))))
	}
	for i, code := range b.values {
		b.values[i] = places[code]
	}
	c.most = uint64(len(c.texts))
	c.bytes += (8 + keptText) * int64(len(c.texts))
}

func (b *Builder) end(labels bool) (*Column, error) {
	defer func() { spareBuilders.Put(&Builder{values: b.values, isNull: b.isNull}) }()
	c := &Column{kind: b.kind, step: 1}
	if b.kind.Class == Text {
		b.codeTexts(c)
	} else if err := b.codeOrdinals(c); err != nil {
		return nil, err
	} else if labels && c.most > math.MaxUint8 {
		b.label(c)
	}
	for i, isNull := range b.isNull {
		if isNull {
			b.values[i] = null
		}
	}
	switch {
	case c.most <= math.MaxUint8:
		pack[uint8](c, b.values)
	case c.most <= math.MaxUint16:
		pack[uint16](c, b.values)
	case c.most <= math.MaxUint32:
		pack[uint32](c, b.values)
	default:
		pack[uint64](c, b.values)
	}
	c.bound(b.values)
	c.bytes += int64(unsafe.Sizeof(*c))
	return c, nil
}

func (b *Builder) codeTexts(c *Column) {
	c.texts = slices.Sorted(maps.Keys(b.seen))
	c.most = uint64(len(c.texts))
	c.bytes += b.textBytes + keptText*int64(len(c.texts))
	codes := make([]uint64, len(c.texts)+1)
	all := strings.Join(c.texts, "") // A pattern then reads them in the order of memory.
	c.isLower = !strings.ContainsFunc(all, func(r rune) bool { return r >= utf8.RuneSelf || unicode.IsUpper(r) })
	for i, text := range c.texts {
		codes[b.seen[text]] = uint64(i) + 1
		c.texts[i], all = all[:len(text)], all[len(text):]
	}
	for i, place := range b.values {
		b.values[i] = codes[place]
	}
}

func (b *Builder) codeOrdinals(c *Column) error {
	least, most := uint64(math.MaxUint64), uint64(0)
	for i, ordinal := range b.values {
		if !b.isNull[i] {
			least, most = min(least, ordinal), max(most, ordinal)
		}
	}
	if least > most {
		return nil
	}
	if usual := b.kind.usual(); least < usual[0] || most > usual[1] || most-least >= math.MaxUint64-1 {
		return fmt.Errorf("%w: a column has an unusual value", ErrDeclined)
	}
	c.hasTwins = b.kind.Class == Double && (most > OfFloat(math.Inf(1)) || slices.Contains(b.values, OfFloat(0)-1))
	c.hasInfinity = b.kind.Class == Double && (least == OfFloat(math.Inf(-1)) || most == OfFloat(math.Inf(1)))
	if b.kind.Class == Timestamp || b.kind.Class == Instant {
		c.step = b.stepFrom(least)
	}
	c.base, c.most = least-c.step, (most-least)/c.step+1
	for i := range b.values {
		b.values[i] -= c.base
	}
	switch c.step { // To divide by a constant is only to multiply.
	case 1000:
		for i := range b.values {
			b.values[i] /= 1000
		}
	case Second:
		for i := range b.values {
			b.values[i] /= Second
		}
	}
	return nil
}

// stepFrom returns the longest of a second, a millisecond and a microsecond by whole numbers of which all times differ.
func (b *Builder) stepFrom(least uint64) uint64 {
	step := uint64(Second)
	for i, ordinal := range b.values {
		switch after := ordinal - least; {
		case b.isNull[i]:
		case after%1000 != 0:
			return 1
		case after%Second != 0:
			step = 1000
		}
	}
	return step
}

// usual returns the ordinals that the scan treats as DuckDB does.
func (t Type) usual() Range {
	switch t.Class {
	case Double: // A NaN with a sign would sort first, and DuckDB sorts it last.
		return Range{OfFloat(math.Inf(-1)), math.MaxUint64}
	case Date:
		return Range{OfInt(FirstDay), OfInt(EndDay - 1)}
	case Timestamp, Instant:
		return Range{OfInt(FirstDay * Day), OfInt(EndDay*Day - 1)}
	}
	return Range{0, math.MaxUint64}
}

func pack[T code](c *Column, codes []uint64) {
	p := make(packed[T], (len(codes)+63)&^63)
	for i, code := range codes {
		p[i] = T(code)
	}
	c.codes = p
	c.bytes += int64(len(p)) * int64(unsafe.Sizeof(T(0)))
}

func (c *Column) bound(codes []uint64) {
	var level []bounds
	isSummed := (c.kind.Class == Integer || c.kind.Class == Decimal) && c.most <= math.MaxUint32
	for block := range slices.Chunk(codes, blockRows) {
		// NULL less 1 is the highest number, so no branch depends on which rows have it.
		below, most, sum, known := uint64(math.MaxUint64-1), uint64(0), uint64(0), uint64(0)
		for _, code := range block {
			below, most, sum, known = min(below, code-1), max(most, code), sum+code, known+min(code, 1)
		}
		nulls := uint16(len(block) - int(known))
		level = append(level, bounds{below + 1, most, nulls > 0, nulls})
		if isSummed {
			c.sums = append(c.sums, sum)
		}
	}
	c.bytes += 8 * int64(cap(c.sums))
	c.bytes += 2 * int64(len(level)) * int64(unsafe.Sizeof(bounds{}))
	for c.levels = [][]bounds{level}; len(level) > 1; c.levels = append(c.levels, level) {
		below := level
		level = nil
		for some := range slices.Chunk(below, fanOut) {
			all := some[0]
			for _, b := range some {
				all = bounds{least: min(all.least, b.least), most: max(all.most, b.most), hasNull: all.hasNull || b.hasNull}
			}
			level = append(level, all)
		}
	}
}
