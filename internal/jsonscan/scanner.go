// Package jsonscan checks one JSON value, and finds its end, as its bytes go by.
// The libraries need the value whole, or hide how far they have read.
package jsonscan

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"strings"
	"unicode/utf8"
)

// ErrSyntax reports bytes that are not one JSON value in UTF-8.
var ErrSyntax = errors.New("not one JSON value in UTF-8")

// mostDepth is encoding/json's.
const mostDepth = 10_000

// state is what may come next.
type state uint8

const (
	value state = iota
	valueOrClose
	key
	keyOrClose
	colon
	commaOrClose
	// White space may come before those above, and not within these.
	text
	escape
	hex
	word
	firstDigit
	afterZero
	digits
	firstFraction
	fraction
	exponentSign
	firstExponent
	exponent
	done
	broken
)

// Scanner reads one value. The zero Scanner is at its start.
type Scanner struct {
	state   state
	closers []byte // of the arrays and objects that are open
	inKey   bool
	left    string // of a word, or as many bytes as a \u escape still needs
	cut     []byte // the start of a character that the last bytes ended in
}

// Done reports whether the value has ended. A number ends only at the byte after it.
func (s *Scanner) Done() bool { return s.state == done }

// Scan reads on, and returns how many of the bytes belong to the value.
func (s *Scanner) Scan(p []byte) (int, error) {
	n := s.scan(p)
	if s.state == broken || !s.unicode(p[:n]) {
		s.state = broken
		return 0, ErrSyntax
	}
	return n, nil
}

// Check is Scan for a text that must have nothing but the value. last says that p ends the text.
func (s *Scanner) Check(p []byte, last bool) error {
	n, err := s.Scan(p)
	for _, c := range p[n:] {
		if !isSpace(c) {
			return ErrSyntax
		}
	}
	if last {
		if s.scan([]byte{' '}); !s.Done() {
			return ErrSyntax
		}
	}
	return err
}

func (s *Scanner) scan(p []byte) (i int) {
	st := s.state
	for i < len(p) && st < done {
		switch c := p[i]; {
		case st == text:
			i, st = s.text(p, i)
		case st > text:
			i, st = s.scalar(st, p, i)
		case c == '"' && st <= keyOrClose:
			s.inKey = st >= key
			i, st = s.text(p, i+1)
			// What nearly always follows is taken here, where the branches are easier to predict.
			if i < len(p) && st == colon && p[i] == ':' {
				i, st = i+1, value
			}
		case c == ',' && st == commaOrClose:
			i, st = i+1, value
			if s.closers[len(s.closers)-1] == '}' {
				st = key
			}
		case c-'1' < 9 && st <= valueOrClose:
			i, st = s.scalar(digits, p, i)
		default:
			i, st = i+1, s.token(st, c)
		}
	}
	s.state = st
	return i
}

// token reads any other byte that is outside a string, a number or a word.
func (s *Scanner) token(st state, c byte) state {
	last := len(s.closers) - 1
	switch {
	case isSpace(c):
		return st
	case (st == commaOrClose || st == valueOrClose || st == keyOrClose) && c == s.closers[last]:
		s.closers = s.closers[:last]
		return s.afterValue()
	case st == colon && c == ':':
		return value
	case st > valueOrClose:
	case c == '{' && len(s.closers) < mostDepth:
		s.closers = append(s.closers, '}')
		return keyOrClose
	case c == '[' && len(s.closers) < mostDepth:
		s.closers = append(s.closers, ']')
		return valueOrClose
	case c == '-':
		return firstDigit
	case c == '0':
		return afterZero
	case words[c] != "":
		s.left = words[c][1:]
		return word
	}
	return broken
}

var words = [256]string{'t': "true", 'f': "false", 'n': "null"}

func (s *Scanner) afterValue() state {
	if len(s.closers) == 0 {
		return done
	}
	return commaOrClose
}

// text reads within a string, up to its end or an escape.
func (s *Scanner) text(p []byte, i int) (int, state) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; i+8 <= len(p); i += 8 {
		// The lowest bit set is that of the first quote, backslash or control character.
		x := binary.LittleEndian.Uint64(p[i:])
		if found := (((x ^ '"'*ones) - ones) | ((x ^ '\\'*ones) - ones) | (x - ' '*ones)) &^ x & highs; found != 0 {
			i += bits.TrailingZeros64(found) / 8
			break
		}
	}
	for ; i < len(p); i++ {
		switch c := p[i]; {
		case c == '"' && s.inKey:
			return i + 1, colon
		case c == '"':
			return i + 1, s.afterValue()
		case c == '\\':
			return i + 1, escape
		case c < ' ':
			return i, broken
		}
	}
	return i, text
}

// scalar reads on within a number, a word or an escape.
func (s *Scanner) scalar(st state, p []byte, i int) (int, state) {
	switch st {
	case digits, fraction, exponent:
		for i < len(p) && isDigit(p[i]) {
			i++
		}
	case afterZero:
	default:
		return i + 1, s.required(st, p[i])
	}
	switch {
	case i == len(p):
		return i, st
	case p[i] == '.' && st < fraction:
		return i + 1, firstFraction
	case p[i]|0x20 == 'e' && st != exponent:
		return i + 1, exponentSign
	}
	return i, s.afterValue()
}

// required reads a byte without which a number, a word or an escape would be cut short.
func (s *Scanner) required(st state, c byte) state {
	switch {
	case st == firstFraction && isDigit(c):
		return fraction
	case st == word && c == s.left[0]:
		if s.left = s.left[1:]; s.left == "" {
			return s.afterValue()
		}
		return word
	case st == firstDigit && c == '0':
		return afterZero
	case st == firstDigit && isDigit(c):
		return digits
	case st == exponentSign && (c == '+' || c == '-'):
		return firstExponent
	case (st == exponentSign || st == firstExponent) && isDigit(c):
		return exponent
	case st == escape && c == 'u':
		s.left = "0000"
		return hex
	case st == escape && strings.IndexByte(`"\/bfnrt`, c) >= 0:
		return text
	case st == hex && (isDigit(c) || (c|0x20)-'a' < 6):
		if s.left = s.left[1:]; s.left == "" {
			return text
		}
		return hex
	}
	return broken
}

func isDigit(c byte) bool { return c-'0' < 10 }

func isSpace(c byte) bool { return c == ' ' || c == '\n' || c == '\r' || c == '\t' }

// unicode reports whether p goes on in UTF-8. A character that it cuts is judged with the next bytes.
func (s *Scanner) unicode(p []byte) bool {
	for ; len(s.cut) > 0 && len(p) > 0; p = p[1:] {
		if s.cut = append(s.cut, p[0]); utf8.FullRune(s.cut) {
			if !utf8.Valid(s.cut) {
				return false
			}
			s.cut = s.cut[:0]
		}
	}
	for start := len(p) - 1; start >= max(len(p)-utf8.UTFMax, 0); start-- {
		if utf8.RuneStart(p[start]) {
			if !utf8.FullRune(p[start:]) {
				s.cut, p = append(s.cut, p[start:]...), p[:start]
			}
			break
		}
	}
	return utf8.Valid(p)
}
