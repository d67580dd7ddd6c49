package merge

import (
	"bytes"
	"strconv"
)

// A cell is one value, whichever format it came in. It has no pointer for the collector to follow.
type cell struct {
	// n is a short number's digits. In the forms that have bytes, it says where those are.
	n int64
	// long is for a group's cells. A sum that has outgrown n has the rest in groups.long[long-1].
	// A sortable extreme has room for so many bytes.
	long uint32
	form form
	// scale is a short number's decimal places. For any number, it is 0 only if that was written as an integer.
	scale uint8
	// isMinusZero is set only as a whole row is written. Everywhere else the two zeros are one value.
	isMinusZero bool
}

type form uint8

const (
	formNull     form = iota
	formShort         // the number n / 10^scale
	formPlain         // a string of UTF-8 with no byte that its sortable form escapes, where it stands in a result
	formSortable      // any other value, in its sortable form
)

func short(n int64, scale int) cell { return cell{n: n, form: formShort, scale: uint8(scale)} }

// placed returns a cell whose bytes are from start to end of some buffer.
func placed(f form, start, end int) cell { return cell{n: int64(start) | int64(end)<<32, form: f} }

func (c cell) start() int { return int(uint32(c.n)) }
func (c cell) end() int   { return int(c.n >> 32) }

func (c cell) isZero() bool { return c.form == formShort && c.n == 0 }

func (c cell) in(buffer []byte) []byte { return buffer[c.start():c.end()] }

// A vector is one column of some rows.
type vector struct {
	cells    []cell
	plain    []byte // what cells of formPlain point into
	sortable []byte // and those of formSortable
}

// appendSortable appends the sortable form of one of the vector's cells.
func (v *vector) appendSortable(dst []byte, c cell) []byte {
	switch c.form {
	case formPlain:
		return append(append(append(dst, tagString), c.in(v.plain)...), 0)
	case formShort:
		var digits [shortDigits]byte
		return c.number(&digits).appendSortable(dst)
	case formSortable:
		return append(dst, c.in(v.sortable)...)
	}
	return append(dst, tagNull)
}

// fromJSON returns the cell for any valid JSON value.
func (v *vector) fromJSON(text []byte) (c cell, err error) {
	if text[0] == 'n' {
		return cell{}, nil
	}
	if c, end := readShort(text, 0); end == len(text) {
		return c, nil
	}
	var digits [maxDigits]byte
	start := len(v.sortable)
	if v.sortable, err = appendSortable(v.sortable, text, &digits); err != nil {
		return cell{}, err
	}
	c = placed(formSortable, start, len(v.sortable))
	if isNumber(v.sortable[start]) && bytes.ContainsAny(text, ".eE") {
		c.scale = 1
	}
	return c, nil
}

// shortDigits is the most that an int64 has.
const shortDigits = 19

// size returns a short number's digits, without their sign.
func (c cell) size() uint64 {
	if c.n < 0 {
		return -uint64(c.n)
	}
	return uint64(c.n)
}

// number returns a short number with its digits in scratch.
func (c cell) number(scratch *[shortDigits]byte) number {
	if c.n == 0 {
		return number{}
	}
	digits := strconv.AppendUint(scratch[:0], c.size(), 10)
	return number{negative: c.n < 0, digits: trimZeros(digits), point: len(digits) - int(c.scale)}
}

// trimmed returns a short number with as few decimal places as it needs.
func (c cell) trimmed() cell {
	for c.scale > 0 && c.n%10 == 0 {
		c.n, c.scale = c.n/10, c.scale-1
	}
	return c
}

// appendJSON writes one of the vector's cells, in the one spelling that its value has.
func (v *vector) appendJSON(dst []byte, c cell) []byte {
	switch {
	case c.form == formNull:
		return append(dst, "null"...)
	case c.form == formPlain:
		return appendQuoted(dst, c.in(v.plain))
	case c.form == formSortable:
		return appendJSON(dst, c.in(v.sortable))
	case c.scale == 0:
		return strconv.AppendInt(dst, c.n, 10)
	}
	var digits [shortDigits]byte
	return c.number(&digits).appendJSON(dst)
}
