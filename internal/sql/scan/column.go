package scan

import "math/bits"

// null is the code of NULL in every column.
const null = 0

// A block is the rows that are worked on at once. Its codes, and the numbers made of them, stay in a core's first cache.
const blockRows = 1024

// Column is one column of a piece, which is some rows that never change. Each value is a code in the fewest bytes that
// hold them all. Codes sort as values do: one counts the steps from a base to an ordinal, or is a text's place among the column's texts.
type Column struct {
	kind  Type
	codes codes
	most  uint64 // the highest code
	base  uint64 // the ordinal that code 0 would have
	// step is 1 but for times that are all of whole milliseconds or seconds. A day of those takes half the bytes.
	step  uint64
	texts []string // in order, from code 1
	// isLower says that no text would change in lower case.
	isLower bool
	// hasTwins says that it has -0 or NaN, each of which equals a DOUBLE with other bits.
	hasTwins bool
	// hasInfinity says that it has such a DOUBLE. Dialects differ on a percentile beside one.
	hasInfinity bool
	// levels[0] has the bounds of each block. Each later level has those of fanOut in the one before, and the last has just one.
	levels [][]bounds
	// sums has that of each block's codes, for numbers whose codes have up to 32 bits.
	sums  []uint64
	bytes int64
}

const fanOut = 16

// bounds describes some codes. Those of values are from least to most, and there are none if most is 0.
type bounds struct {
	least, most uint64
	hasNull     bool
	nulls       uint16 // of one block
}

// Bytes is about the memory that the column takes.
func (c *Column) Bytes() int64 { return c.bytes }

// HasNull reports whether any row's value is NULL.
func (c *Column) HasNull() bool { return c.levels[len(c.levels)-1][0].hasNull }

func (c *Column) ordinal(code uint64) uint64 { return c.base + code*c.step }

// square is that of an integer of up to 32 bits, and 0 for NULL.
func (c *Column) square(code uint64) uint64 {
	value := (c.ordinal(code) - signBit) * min(code, 1)
	return value * value
}

// codes is a column's, with zeros after them up to a multiple of 64.
type codes interface {
	at(row int) uint64
	// match returns those rows of a block whose codes are in some ranges.
	match(block int, ranges []Range) mask
	// lookUp returns those of a block's rows whose codes have a verdict of 2, and those whose codes have none.
	lookUp(block int, rows *mask, verdicts []uint8) (passed, unknown mask)
	// gather returns the codes of some rows of a block.
	gather(block int, rows *selection, into *[blockRows]uint64) []uint64
}

type code interface {
	uint8 | uint16 | uint32 | uint64
}

type packed[T code] []T

func (p packed[T]) block(i int) []T { return p[i*blockRows : min(len(p), (i+1)*blockRows)] }

func (p packed[T]) at(row int) uint64 { return uint64(p[row]) }

func (p packed[T]) match(block int, ranges []Range) (found mask) {
	for _, r := range ranges {
		match(p.block(block), T(r[0]), T(r[1]-r[0]), &found)
	}
	return found
}

func (p packed[T]) lookUp(block int, rows *mask, verdicts []uint8) (passed, unknown mask) {
	from := p.block(block)
	for word, set := range rows {
		var passes, fails uint64
		for left := set; left != 0; left &= left - 1 {
			bit := bits.TrailingZeros64(left) % 64
			verdict := uint64(verdicts[from[word*64+bit]])
			passes, fails = passes|verdict>>1<<bit, fails|verdict&1<<bit
		}
		passed[word], unknown[word] = passes, set&^(passes|fails)
	}
	return passed, unknown
}

func (p packed[T]) gather(block int, rows *selection, into *[blockRows]uint64) []uint64 {
	from, to := p.block(block), into[:rows.count]
	if rows.isRun {
		widen(from[rows.first:][:rows.count], to)
		return to
	}
	for i, row := range rows.list()[:len(to)] {
		to[i] = uint64(from[row])
	}
	return to
}

// plainMatch sets the bit of each code from first to first+span, and leaves the others as they are.
func plainMatch[T code](codes []T, first, span T, into *mask) {
	for word := range len(codes) / 64 {
		var found uint64
		for _, code := range codes[word*64:][:64] {
			var bit uint64
			if code-first <= span {
				bit = signBit
			}
			found = found>>1 | bit
		}
		into[word] |= found
	}
}

func plainWiden[T code](from []T, to []uint64) {
	for i, code := range from[:len(to)] {
		to[i] = uint64(code)
	}
}
