package merge

import (
	"errors"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/query/columns"
)

// An encoder turns a vector with no plain cells into a column, in buffers that it reuses.
type encoder struct{ columns.Column }

var errNoType = errors.New("no Arrow type holds all of its values; ask for JSON")

// encode gives the column the type that the servers agreed on, or else the first that holds every value.
func (e *encoder) encode(v *vector, agreed columns.Type, scratch *digits, p *pacer) (columns.Type, error) {
	if e.tryType(v, agreed, scratch, p) {
		return agreed, nil
	}
	scale := 0
	for _, c := range v.cells {
		if p.did(2); c.form == formShort {
			scale = max(scale, int(c.scale))
		} else if c.form == formSortable && isNumber(v.sortable[c.start()]) {
			n := readNumber(c.in(v.sortable), scratch)
			scale = max(scale, len(n.digits)-n.point)
		}
	}
	choices := []columns.Type{{Kind: columns.Bool}, {Kind: columns.Text, Width: 4}}
	if scale == 0 {
		choices = append(choices, columns.Type{Kind: columns.Int, Width: 8}, columns.Type{Kind: columns.Uint, Width: 8})
	}
	if scale <= columns.MostDigits {
		choices = append(choices, columns.Type{Kind: columns.Decimal, Width: 16, Scale: scale})
	}
	// Only a column that was declared as floats has its strings taken for NaN and infinity.
	if !slices.ContainsFunc(v.cells, func(c cell) bool { return c.form == formSortable && v.sortable[c.start()] == tagString }) {
		choices = append(choices, columns.Type{Kind: columns.Float, Width: 8})
	}
	for _, t := range choices {
		if e.tryType(v, t, scratch, p) {
			return t, nil
		}
	}
	return columns.Type{}, errNoType
}

// tryType reports whether every value could be written as a t.
func (e *encoder) tryType(v *vector, t columns.Type, scratch *digits, p *pacer) bool {
	rows := len(v.cells)
	e.Valid, e.Values, e.Text = extend(e.Valid[:0], columns.BitmapSize(rows), p), extend(e.Values[:0], t.Size(rows), p), e.Text[:0]
	if t.Kind == columns.Text {
		e.Text = reserve(e.Text, v.prefetchText(p), p)
	}
	for row, c := range v.cells {
		p.did(4)
		var sortable []byte
		if c.form == formSortable {
			sortable = c.in(v.sortable)
		}
		if c.form == formShort || sortable != nil && sortable[0] != tagNull {
			e.Valid[row>>3] |= 1 << (row & 7)
			if !e.put(row, &t, c, sortable, scratch) {
				return false
			}
		}
		if t.Kind == columns.Text {
			le.PutUint32(e.Values[4*row+4:], uint32(len(e.Text)))
			p.did(len(sortable))
		}
	}
	return true
}

// prefetchText returns room enough for the vector's strings, and has their cache misses overlap.
func (v *vector) prefetchText(p *pacer) (size int) {
	var sum byte
	for _, c := range v.cells {
		if p.did(2); c.form == formSortable {
			size += c.end() - c.start()
			sum += v.sortable[c.start()]
		}
	}
	runtime.KeepAlive(sum)
	return size
}

// put writes a value that is short or else sortable, and reports whether the type holds it.
func (e *encoder) put(row int, t *columns.Type, c cell, sortable []byte, scratch *digits) bool {
	tag := tagPositive
	if sortable != nil {
		tag = sortable[0]
	}
	switch {
	case t.Kind == columns.Null:
		return false
	case t.Kind == columns.Bool:
		if tag == tagTrue {
			e.Values[row>>3] |= 1 << (row & 7)
		}
		return tag == tagTrue || tag == tagFalse
	case t.Kind == columns.Text:
		if tag == tagString {
			e.Text = append(e.Text, readString(sortable)...)
		}
		return tag == tagString
	case t.Kind == columns.Float:
		f, ok := nearestFloat(c, sortable, scratch)
		le.PutUint64(e.Values[8*row:], math.Float64bits(f))
		return ok
	case !isNumber(tag):
		return false
	}

	scale := 0
	if t.Kind == columns.Decimal {
		scale = t.Scale
	}
	upper, lower, exact := c.n>>63, c.n, true
	if sortable != nil {
		upper, lower, exact = readNumber(sortable, scratch).halves(scale)
	} else if int(c.scale) != scale {
		upper, lower, exact = c.number((*[shortDigits]byte)(scratch[:])).halves(scale)
	}
	at := e.Values[row*t.Width:]
	switch {
	case t.Width == 16:
		le.PutUint64(at[8:], uint64(upper))
	case t.Width == 4:
		le.PutUint32(at, uint32(lower))
		return exact && upper == lower>>63 && lower == int64(int32(lower))
	case t.Kind == columns.Uint:
		exact = exact && upper == 0
	default:
		exact = exact && upper == lower>>63
	}
	le.PutUint64(at, uint64(lower))
	return exact
}

// halves returns n x 10^scale as 128 bits, if that is an integer that a decimal can hold.
func (n number) halves(scale int) (upper, lower int64, exact bool) {
	places := n.point + scale
	if len(n.digits) > places || places > columns.MostDigits {
		return 0, 0, false
	}
	var high, low uint64
	for i := range places {
		carry, product := bits.Mul64(low, 10)
		high, low = high*10+carry, product
		if i < len(n.digits) {
			low, carry = bits.Add64(low, uint64(n.digits[i]-'0'), 0)
			high += carry
		}
	}
	if n.negative {
		var borrow uint64
		low, borrow = bits.Sub64(0, low, 0)
		high = -high - borrow
	}
	return int64(high), int64(low), true
}

// nearestFloat rounds a number once. It also reads the strings that stand for NaN and infinity in a whole row.
func nearestFloat(c cell, sortable []byte, scratch *digits) (f float64, ok bool) {
	var room [48]byte
	text := room[:0]
	switch {
	case c.isMinusZero:
		return math.Copysign(0, -1), true
	case sortable == nil && c.size() <= 1<<53: // Both are floats exactly, so only the quotient is rounded.
		return float64(c.n) / float64(powersOfTen[c.scale]), true
	case sortable == nil:
		text = new(vector).appendJSON(text, c)
	case sortable[0] == tagString:
		text = readString(sortable)
	case isNumber(sortable[0]):
		text = readNumber(sortable, scratch).appendJSON(text)
	}
	f, err := strconv.ParseFloat(string(text), 64)
	return f, err == nil
}
