package placement

import (
	"bytes"
	"strings"

	"github.com/zeebo/xxh3"
)

// A segment's origin is what servers need to know of its data and routers do
// not: Content, URI and DataDigest. Spelt out it takes five times the rest of
// the segment, but most of it repeats. So it is packed as a pattern, which
// neighbours tend to share, and then the digits that fill the pattern in:
//
//	uri      s3://lake/orders/2027/orders_7_1042.tar.gz
//	content  9f86d081…0a08                               64 hex digits
//	packed   s3://lake/orders/‹4 digits›/‹name›.tar.gz‹end›‹64 digits›‹end›  20 27 9f 86 …
//
// The 8 bytes of a DataDigest follow, if there is one. Packing is part of the
// format, because the packed bytes are what is hashed.

// A pattern's marks are bytes that UTF-8 never uses.
const (
	markEnd     = 0xff - iota
	markName    // the segment's name
	markContent // its content, in a URI
	markLower   // then a count: so many digits of 0-9a-f
	markUpper   // likewise, of 0-9A-F
	markLiteral // then one byte, which may be a mark
)

const (
	lowerDigits = "0123456789abcdef"
	upperDigits = "0123456789ABCDEF"
	// A shorter name or content turns up in a URI by chance, which would only
	// make patterns differ.
	shortestCited = 4
	// maxPackedOrigin is reached by two strings of nothing but marks.
	maxPackedOrigin = 4*MaxNameBytes + 10
)

func (s *Segment) hasOrigin() bool { return s.Content != "" || s.URI != "" || s.DataDigest != 0 }

func hashOrigin(id SegmentID, packed []byte) uint64 { return xxh3.HashSeed(packed, id) }

// appendOrigin appends the packed origin of s, which is empty if it has none.
func appendOrigin(dst []byte, s *Segment) []byte {
	if !s.hasOrigin() {
		return dst
	}
	var room [160]byte
	dst, digits := appendPattern(dst, room[:0], s.URI, s.Name, s.Content)
	dst, digits = appendPattern(dst, digits, s.Content, s.Name, "")
	if len(digits)%2 == 1 {
		digits = append(digits, 0)
	}
	for i := 0; i < len(digits); i += 2 {
		dst = append(dst, digits[i]<<4|digits[i+1])
	}
	if s.DataDigest != 0 {
		dst = le.AppendUint64(dst, s.DataDigest)
	}
	return dst
}

// appendPattern appends the pattern of text to dst, and its digits to digits.
func appendPattern(dst, digits []byte, text, name, content string) (_, _ []byte) {
	for text != "" {
		at, size, mark := len(text), 0, byte(markEnd)
		if i := cited(text, name); i < at {
			at, size, mark = i, len(name), markName
		}
		if i := cited(text, content); i < at {
			at, size, mark = i, len(content), markContent
		}
		dst, digits = appendPlain(dst, digits, text[:at])
		if size > 0 {
			dst = append(dst, mark)
		}
		text = text[at+size:]
	}
	return append(dst, markEnd), digits
}

// cited returns where text first has part, or the length of text.
func cited(text, part string) int {
	if at := strings.Index(text, part); at >= 0 && len(part) >= shortestCited {
		return at
	}
	return len(text)
}

// appendPlain is appendPattern for text that cites nothing.
func appendPlain(dst, digits []byte, text string) (_, _ []byte) {
	for text != "" {
		mark, n := byte(0), 0
		if mayStartRun(text) {
			mark, n = digitRun(text)
		}
		if n == 0 {
			if text[0] >= markLiteral {
				dst = append(dst, markLiteral)
			}
			dst, text = append(dst, text[0]), text[1:]
			continue
		}
		dst = append(dst, mark, byte(n))
		for _, c := range []byte(text[:n]) {
			digits = append(digits, c&15+9*(c>>6)) // A letter of either case has bit 6.
		}
		text = text[n:]
	}
	return dst, digits
}

// The kinds of digit that a byte can be, as bits.
const (
	lowerDigit = 1 << iota
	upperDigit
	decimalDigit
)

var digitKinds = func() (kinds [256]uint8) {
	for i := range len(lowerDigits) {
		kinds[lowerDigits[i]] |= lowerDigit
		kinds[upperDigits[i]] |= upperDigit
		if i < 10 {
			kinds[lowerDigits[i]] |= decimalDigit
		}
	}
	return kinds
}()

// mayStartRun is false for nearly all text in which [digitRun] would find nothing. It has no
// branch on the bytes, since in a signed URL or a key those cannot be predicted.
func mayStartRun(text string) bool {
	if len(text) < 4 {
		return true
	}
	two := digitKinds[text[0]] & digitKinds[text[1]]
	return two&decimalDigit|two&digitKinds[text[2]]&digitKinds[text[3]] != 0
}

// digitRun measures the digits that text starts with. A few hex letters are
// more likely part of a word, and count as none.
func digitRun(text string) (mark byte, n int) {
	run := func(firstLetter, letters byte) (n int) {
		for n < min(len(text), 128) && (isDigit(text[n]) || text[n]-firstLetter < letters) {
			n++
		}
		return n
	}
	switch lower, upper, decimal := run('a', 6), run('A', 6), run(0, 0); {
	case lower >= 4 && lower >= upper:
		return markLower, lower
	case upper >= 4:
		return markUpper, upper
	case decimal >= 2:
		return markLower, decimal
	}
	return 0, 0
}

// setOrigin unpacks an origin into s, whose Name must be set. It reports false
// if the bytes are damaged.
func (s *Segment) setOrigin(packed []byte) bool {
	if len(packed) == 0 {
		return true
	}
	uri, rest, uriDigits := cutPattern(packed)
	content, rest, contentDigits := cutPattern(rest)
	size := (uriDigits + contentDigits + 1) / 2
	if content == nil || len(rest) != size && len(rest) != size+8 {
		return false
	}
	if len(rest) > size {
		s.DataDigest = le.Uint64(rest[size:])
	}
	s.Content = expandPattern(content, rest, uriDigits, s.Name, "")
	s.URI = expandPattern(uri, rest, 0, s.Name, s.Content)
	return len(s.Content) <= MaxNameBytes && len(s.URI) <= MaxNameBytes
}

// plainLen returns how many bytes come before the first mark. Most stretches are short,
// and a loop ends those soonest. A long one is searched for each mark, many bytes at a time.
func plainLen(pattern []byte) int {
	const short = 32
	for i, c := range pattern[:min(len(pattern), short)] {
		if c >= markLiteral {
			return i
		}
	}
	for mark := markEnd; mark >= markLiteral && len(pattern) > short; mark-- {
		if i := bytes.IndexByte(pattern, byte(mark)); i >= 0 {
			pattern = pattern[:i]
		}
	}
	return len(pattern)
}

// cutPattern splits off a pattern, and counts its digits. The pattern is nil if
// it has no end.
func cutPattern(b []byte) (pattern, rest []byte, digits int) {
	for i := 0; i < len(b); i++ {
		switch b[i] {
		case markEnd:
			return b[:i], b[i+1:], digits
		case markLower, markUpper:
			if i+1 < len(b) {
				digits += int(b[i+1])
			}
			i++
		case markLiteral:
			i++
		default:
			i += plainLen(b[i+1:])
		}
	}
	return nil, nil, 0
}

// expandPattern fills a whole pattern in, from the next'th digit on. It stops
// soon after the longest string allowed.
func expandPattern(pattern, digits []byte, next int, name, content string) string {
	var room [192]byte
	text := room[:0]
	for i := 0; i < len(pattern) && len(text) <= MaxNameBytes; i++ {
		switch mark := pattern[i]; mark {
		case markName:
			text = append(text, name...)
		case markContent:
			text = append(text, content...)
		case markLower, markUpper:
			alphabet := lowerDigits
			if mark == markUpper {
				alphabet = upperDigits
			}
			i++
			for range pattern[i] {
				text = append(text, alphabet[digits[next/2]>>(4-next%2*4)&15])
				next++
			}
		case markLiteral:
			i++
			text = append(text, pattern[i])
		default:
			more := plainLen(pattern[i+1:])
			text = append(text, pattern[i:i+1+more]...)
			i += more
		}
	}
	return string(text)
}

// appendShared appends packed as the length of the prefix that it shares with
// the origin before it, and then the rest.
func appendShared(dst, before, packed []byte) []byte {
	shared := 0
	for shared < min(len(before), len(packed)) && before[shared] == packed[shared] {
		shared++
	}
	return appendBytes(appendCount(dst, shared), packed[shared:])
}

// shared reads what appendShared wrote, over the origin before it.
func (d *decoder) shared(before []byte) []byte {
	packed := before[:d.uint(uint64(len(before)))]
	rest := d.Bytes()
	if len(packed)+len(rest) > maxPackedOrigin {
		d.fail("an origin is too long")
		return nil
	}
	return append(packed, rest...)
}
