package merge

import (
	"bytes"
	"errors"
	"slices"
	"unicode/utf8"

	"github.com/go-faster/jx"
)

var errRowUnicode = errors.New("merge: a row is not valid UTF-8")

// rankRow offers the current row, whose JSON is text, to the ranking.
func (m *Merger) rankRow(text []byte) error {
	if !utf8.Valid(text) { // It is passed on as it is, and jx lets any bytes through inside a string.
		return errRowUnicode
	}
	for _, by := range m.spec.order {
		var err error
		m.sortable, err = appendSortable(m.sortable[:0], m.row[by.column], &m.digits)
		if err != nil {
			return m.spec.columns[by.column].blame(err)
		}
		m.ranking.addValue(m.sortable, by.downward)
	}
	m.ranking.next.text = text
	return m.offer()
}

// rankGroups offers every group to the ranking. None can be left out sooner, since any row may add to any group.
func (m *Merger) rankGroups() error {
	for group, key := range m.groups.keys {
		for _, by := range m.spec.order {
			m.ranking.addValue(m.groupValue(group, &m.spec.columns[by.column]), by.downward)
		}
		m.ranking.addValue(m.groups.value(key), false)
		m.ranking.next.group = uint32(group)
		m.pacer.did(len(m.ranking.next.key))
		if err := m.offer(); err != nil {
			return err
		}
	}
	return nil
}

func (m *Merger) offer() error {
	m.ranking.offer()
	if m.size() > MaxMemory {
		return ErrTooLarge
	}
	return nil
}

var sortableNull = []byte{tagNull}

// groupValue returns the sortable form of one column of a group. It is valid until the next call.
func (m *Merger) groupValue(group int, c *column) []byte {
	g := &m.groups
	switch c.role {
	case roleBy:
		key := g.value(g.keys[group])
		for range c.slot {
			key = key[sortableLength(key):]
		}
		return key[:sortableLength(key)]
	case roleSum:
		if s := &g.sums[group*m.spec.sums+c.slot]; s.started {
			m.sortable = total(g.limbs(s), &m.total).appendSortable(m.sortable[:0])
			return m.sortable
		}
	default:
		if best := g.value(g.extremes[group*m.spec.extremes+c.slot]); len(best) > 0 {
			return best
		}
	}
	return sortableNull
}

// otherColumns breaks ties between whole rows. It takes their columns in the order of their names,
// since two engines need not write them in the same order. The order's own columns do no harm, as they are equal.
type otherColumns struct {
	decoder jx.Decoder
	digits  [maxDigits]byte
	columns []span // each a name and a value, in values
	values  []byte
}

func (o *otherColumns) size() int { return 8*cap(o.columns) + cap(o.values) }

// sortable returns a form of a valid row that is never empty, and is valid until the next call.
//
// Nulls are left out, to equal a column that is absent. So where two rows' next names differ, the
// row with the earlier name has a value against the other's null, and is the greater. Names are
// therefore flipped.
func (o *otherColumns) sortable(row []byte, p *pacer) []byte {
	o.columns, o.values = o.columns[:0], o.values[:0]
	row, _ = take(row, '{')
	row, empty := take(row, '}')
	for more := !empty; more; row, more = take(row, ',') {
		var name, value []byte
		name, row = o.cutValue(row)
		row, _ = take(row, ':')
		value, row = o.cutValue(row)
		p.did(len(name) + len(value))
		if value[0] == 'n' {
			continue
		}
		start := len(o.values)
		o.add(name, p)
		flip(o.values[start:])
		o.add(value, p)
		o.columns = append(reserve(o.columns, 1, p), span{uint32(start), uint32(len(o.values))})
	}
	o.decoder.ResetBytes(nil)

	slices.SortFunc(o.columns, func(a, b span) int {
		p.did(lookupCost)
		return bytes.Compare(o.values[b.start:b.end], o.values[a.start:a.end])
	})
	unsorted := len(o.values)
	o.values = reserve(o.values, unsorted+1, p)
	for _, c := range o.columns {
		o.values = append(o.values, o.values[c.start:c.end]...)
	}
	o.values = append(o.values, 0)
	return o.values[unsorted:]
}

func (o *otherColumns) cutValue(text []byte) (value, rest []byte) {
	text = skipSpace(text)
	length := valueLength(text, &o.decoder)
	return text[:length], text[length:]
}

// add appends a value's sortable form. One that has none, such as an array, goes last, by its text.
func (o *otherColumns) add(text []byte, p *pacer) {
	const mostAdded = 4 // a number's tag, point and end
	o.values = reserve(o.values, len(text)+mostAdded, p)
	values, err := appendSortable(o.values, text, &o.digits)
	if err != nil {
		values = append(append(append(o.values, tagString+1), text...), 0)
	}
	o.values = values
}
