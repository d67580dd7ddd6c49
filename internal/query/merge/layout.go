package merge

import (
	"bytes"
	"math"
	"unicode/utf8"
)

// A layout is everything of a row's JSON but its values. Most rows have that of the row before.
// Their names then need neither be read nor judged again.
type layout struct {
	fields  []field
	closing literal
	absent  []int // the Spec's columns that such rows lack
}

// mostFields bounds a layout. Wider rows are read the slow way.
const mostFields = 1024

// A field is a value's place in a layout.
type field struct {
	lead   literal // from the end of the last value, or the start of the row
	vector *vector // nil if the Spec does not name it
}

// A literal is some bytes to expect, of which the first 16 are also held as words.
type literal struct {
	text         []byte
	words, masks [2]uint64
}

// newLiteral returns the bytes of text that come before rest.
func newLiteral(text, rest []byte) literal {
	length := len(text) - len(rest)
	first, second := ^(uint64(math.MaxUint64) << (8 * length)), ^(uint64(math.MaxUint64) << (8 * max(length-8, 0)))
	return literal{text[:length], [2]uint64{word(text, 0) & first, word(text, 8) & second}, [2]uint64{first, second}}
}

// quicklyAt reports whether the literal is at text[at]. It says no to one that is long, or near the end.
func (l *literal) quicklyAt(text []byte, at int) bool {
	if at+16 > len(text) || len(l.text) > 16 {
		return false
	}
	there := text[at : at+16]
	return le.Uint64(there)&l.masks[0] == l.words[0] && le.Uint64(there[8:])&l.masks[1] == l.words[1]
}

func (l *layout) forget() {
	clear(l.fields)
	l.fields, l.closing.text, l.absent = l.fields[:0], nil, l.absent[:0]
}

// readLike reads the row at text[at] into the batch, and returns where it ends. If the
// row does not have the layout, or has any fault, it returns -1.
func (m *Merger) readLike(text []byte, at, row int) (end int) {
	l := &m.layout
	if l.closing.text == nil {
		return -1
	}
	for i := range l.fields {
		f := &l.fields[i]
		if !f.lead.quicklyAt(text, at) && !bytes.HasPrefix(text[at:], f.lead.text) {
			return -1
		}
		at += len(f.lead.text)

		var c cell
		if at < len(text) && text[at] == '"' {
			quote, ascii := skipPlain(text, at+1)
			c, end = placed(formPlain, at+1, quote), quote+1
			if quote == len(text) || text[quote] != '"' || !ascii && f.vector != nil && !utf8.Valid(c.in(text)) {
				end = -1
			}
		} else {
			c, end = readShort(text, at)
		}
		if end < 0 {
			if c, end = m.readUnusual(text, at, f.vector); end < 0 {
				return -1
			}
		}
		if f.vector != nil {
			f.vector.cells[row] = c
		}
		at = end
	}
	if !l.closing.quicklyAt(text, at) && !bytes.HasPrefix(text[at:], l.closing.text) {
		return -1
	}
	for _, i := range l.absent {
		m.batch[i].cells[row] = cell{}
	}
	return at + len(l.closing.text)
}

// readUnusual reads any value, for a vector or for none. At a fault, end is -1.
func (m *Merger) readUnusual(text []byte, at int, v *vector) (c cell, end int) {
	end = at + valueLength(text[at:], &m.decoder)
	if end == at || text[at] <= ' ' { // jx would take white space as part of the value.
		return c, -1
	}
	if v == nil {
		return c, end
	}
	c, err := v.fromJSON(text[at:end])
	if err != nil {
		return c, -1
	}
	return c, end
}
