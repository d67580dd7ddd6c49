package merge

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// Keys and extremes are kept in a sortable form: equal values have equal bytes however they were
// spelled, and bytes.Compare puts values in order. So one form serves to hash, to sort and to find a
// minimum. A value is a tag, then for
//
//	a string:           its bytes, with 0 written as 1 1 and 1 as 1 2, then 0
//	a positive number:  its point in two bytes, its digits, then 0
//	a negative number:  the same with every bit flipped, so that the larger size comes first
const (
	tagNull byte = iota
	tagFalse
	tagTrue
	tagNegative
	tagZero
	tagPositive
	tagString
)

// pointBias makes any point positive. That of a sum may be lower than that of any number in it.
const pointBias = wideLimbs / 2 * limbDigits

// numberOverhead is what a number's sortable form has besides its digits: a tag, a point and an end.
const numberOverhead = 4

func isNumber(tag byte) bool { return tagNegative <= tag && tag <= tagPositive }

var tagKinds = [...]string{"null", "a boolean", "a boolean", "a number", "a number", "a number", "a string"}

var (
	errNested  = errors.New("an array or an object cannot be merged")
	errUnicode = errors.New("a string is not valid Unicode")
)

// appendSortable appends the sortable form of a valid JSON value. Empty text counts as null.
func appendSortable(dst, text []byte, scratch *[maxDigits]byte) ([]byte, error) {
	if len(text) == 0 {
		return append(dst, tagNull), nil
	}
	switch text[0] {
	case 'n':
		return append(dst, tagNull), nil
	case 'f':
		return append(dst, tagFalse), nil
	case 't':
		return append(dst, tagTrue), nil
	case '[', '{':
		return dst, errNested
	case '"':
		return appendSortableString(dst, text[1:len(text)-1])
	}

	n, _, err := parseNumber(text, scratch)
	if err != nil {
		return dst, err
	}
	return n.appendSortable(dst), nil
}

func (n number) appendSortable(dst []byte) []byte {
	if len(n.digits) == 0 {
		return append(dst, tagZero)
	}
	start := len(dst)
	dst = append(dst, tagPositive)
	dst = binary.BigEndian.AppendUint16(dst, uint16(n.point+pointBias))
	dst = append(dst, n.digits...)
	dst = append(dst, 0)
	if n.negative {
		dst[start] = tagNegative
		flip(dst[start+1:])
	}
	return dst
}

// sortableLength returns the length of the first sortable value of src.
func sortableLength(src []byte) int {
	const beforeDigits = 3
	switch src[0] {
	case tagString:
		return bytes.IndexByte(src, 0) + 1
	case tagPositive:
		return beforeDigits + bytes.IndexByte(src[beforeDigits:], 0) + 1
	case tagNegative:
		return beforeDigits + bytes.IndexByte(src[beforeDigits:], 0xff) + 1
	}
	return 1
}

func appendSortableString(dst, escaped []byte) ([]byte, error) {
	dst = append(dst, tagString)
	start := len(dst)
	dst, ok := appendUnescaped(dst, escaped)
	// Replacing what is not Unicode, as decoders do, would make different keys agree.
	if !ok || !utf8.Valid(dst[start:]) {
		return dst, errUnicode
	}
	return endString(dst, start), nil
}

var (
	escaper   = strings.NewReplacer("\x00", "\x01\x01", "\x01", "\x01\x02")
	unescaper = strings.NewReplacer("\x01\x01", "\x00", "\x01\x02", "\x01")
)

// isPlain reports whether text is as its sortable form has it.
func isPlain(text []byte) bool { return bytes.IndexByte(text, 0) < 0 && bytes.IndexByte(text, 1) < 0 }

// endString completes a sortable string whose bytes, not yet escaped, are dst[start:].
func endString(dst []byte, start int) []byte {
	if !isPlain(dst[start:]) {
		dst = append(dst[:start], escaper.Replace(string(dst[start:]))...)
	}
	return append(dst, 0)
}

// readString returns the bytes of a sortable string.
func readString(sortable []byte) []byte {
	text := sortable[1 : len(sortable)-1]
	if bytes.IndexByte(text, 1) >= 0 {
		return []byte(unescaper.Replace(string(text)))
	}
	return text
}

// readNumber returns a sortable number, whose digits are part of that or of scratch.
func readNumber(sortable []byte, scratch *digits) number {
	tag, rest := sortable[0], sortable[1:]
	if tag == tagZero {
		return number{}
	}
	point, digits := binary.BigEndian.Uint16(rest), rest[2:len(rest)-1]
	if tag == tagNegative {
		point, digits = ^point, scratch[:copy(scratch[:], digits)]
		flip(digits)
	}
	return number{negative: tag == tagNegative, digits: digits, point: int(point) - pointBias}
}

// appendUnescaped decodes the inside of a valid JSON string. It fails on half a surrogate pair.
func appendUnescaped(dst, text []byte) ([]byte, bool) {
	for {
		i := bytes.IndexByte(text, '\\')
		if i < 0 {
			return append(dst, text...), true
		}
		dst = append(dst, text[:i]...)
		text = text[i:]
		if text[1] != 'u' {
			dst = append(dst, "\"\\/\b\f\n\r\t"[bytes.IndexByte([]byte(`"\/bfnrt`), text[1])])
			text = text[2:]
			continue
		}
		r := hexRune(text)
		text = text[6:]
		if utf16.IsSurrogate(r) {
			if !bytes.HasPrefix(text, []byte(`\u`)) {
				return dst, false
			}
			r = utf16.DecodeRune(r, hexRune(text))
			if r == utf8.RuneError {
				return dst, false
			}
			text = text[6:]
		}
		dst = utf8.AppendRune(dst, r)
	}
}

// hexRune reads the \uXXXX at the start of text, which the decoder has already checked.
func hexRune(text []byte) rune {
	var code [2]byte
	_, _ = hex.Decode(code[:], text[2:6])
	return rune(binary.BigEndian.Uint16(code[:]))
}

// appendJSON writes a sortable value as JSON.
func appendJSON(dst, sortable []byte) []byte {
	switch sortable[0] {
	case tagNull:
		return append(dst, "null"...)
	case tagFalse:
		return append(dst, "false"...)
	case tagTrue:
		return append(dst, "true"...)
	case tagString:
		return appendQuoted(dst, readString(sortable))
	case tagNegative:
		return readNumber(sortable, new(digits)).appendJSON(dst)
	}
	return readNumber(sortable, nil).appendJSON(dst)
}

// appendQuoted writes UTF-8 as a JSON string. jx's writer allocates on each call.
func appendQuoted(dst, text []byte) []byte {
	const hexDigits = "0123456789abcdef"
	dst = append(dst, '"')
	for {
		plain, _ := skipPlain(text, 0)
		dst = append(dst, text[:plain]...)
		if plain == len(text) {
			return append(dst, '"')
		}
		if c := text[plain]; c < ' ' {
			dst = append(dst, '\\', 'u', '0', '0', hexDigits[c>>4], hexDigits[c&15])
		} else {
			dst = append(dst, '\\', c)
		}
		text = text[plain+1:]
	}
}

func flip(b []byte) {
	for i := range b {
		b[i] = ^b[i]
	}
}
