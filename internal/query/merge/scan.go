package merge

import (
	"encoding/binary"
	"math/bits"
)

// The usual numbers and strings are read eight bytes at a time. Whatever these functions
// decline is left to jx, so they need only be right about what they accept.

const ones, highs = 0x0101010101010101, 0x8080808080808080

// word returns the eight bytes from text[at], with zeros for those past its end.
func word(text []byte, at int) (w uint64) {
	if at+8 <= len(text) {
		return binary.LittleEndian.Uint64(text[at : at+8])
	}
	for i := len(text) - 1; i >= at; i-- {
		w = w<<8 | uint64(text[i])
	}
	return w
}

// special sets the top bit of the first byte of w that a JSON string must escape, and of none before it.
func special(w uint64) uint64 {
	// Flipping one bit puts the quote just above the control characters, and keeps those together.
	return ((w ^ 2*ones - 0x21*ones) | (w ^ '\\'*ones - ones)) &^ w & highs
}

// skipPlain returns where the first such byte is from text[at] on, or else the end. If ascii is
// true, so are the bytes before it.
func skipPlain(text []byte, at int) (end int, ascii bool) {
	for all := uint64(0); ; at += 8 {
		w := word(text, at)
		all |= w
		if found := special(w); found != 0 {
			return at + bits.TrailingZeros64(found)>>3, all&highs == 0
		}
	}
}

// countDigits returns how many digits a word starts with.
func countDigits(w uint64) int {
	w ^= '0' * ones
	return bits.TrailingZeros64((w|(w+0x76*ones))&highs) >> 3
}

// digitsValue returns the number that a word's first count digits spell.
func digitsValue(w uint64, count int) int64 {
	w = w & (0x0f * ones) << uint(64-8*count)
	w = w * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	w = w * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return int64(w * (10000<<32 + 1) >> 32)
}

// readShort reads a JSON number of up to limbDigits digits and no exponent. For anything else, end is -1.
func readShort(text []byte, at int) (c cell, end int) {
	w, sign := word(text, at), int64(1)
	if byte(w) == '-' {
		at, sign = at+1, -1
		w = word(text, at)
	}
	count := countDigits(w)
	if count == 0 || byte(w) == '0' && count > 1 {
		return cell{}, -1
	}
	n, digits, scale := digitsValue(w, count), count, 0
	for at += count; count == 8; at += count {
		w = word(text, at)
		count = countDigits(w)
		n, digits = n*powersOfTen[count]+digitsValue(w, count), digits+count
	}
	if byte(w>>(8*count&63)) == '.' {
		for at, count = at+1, 8; count == 8; at += count {
			w = word(text, at)
			count = countDigits(w)
			n, scale = n*powersOfTen[count]+digitsValue(w, count), scale+count
		}
		if scale == 0 {
			return cell{}, -1
		}
	}
	if digits+scale > limbDigits || byte(w>>(8*count&63))|0x20 == 'e' {
		return cell{}, -1
	}
	return short(sign*n, scale), at
}
