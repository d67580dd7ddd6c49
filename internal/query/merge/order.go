package merge

import (
	"bytes"
	"errors"
	"slices"

	"github.com/go-faster/jx"
)

var errRowUnicode = errors.New("merge: a row is not valid UTF-8")

// rankRows offers the batch's rows to the ranking. text returns the JSON of one.
func (m *Merger) rankRows(rows int, text func(row int) []byte) {
	order := m.spec.order
	for row, first := range m.batch[order[0].column].cells[:rows] {
		if m.ranking.rulesOut(first, order[0].downward) {
			continue
		}
		m.sortable = m.sortable[:0]
		for _, by := range order {
			v := &m.batch[by.column]
			m.addToKey(v, v.cells[row], by.downward)
		}
		if m.ranking.mayKeep(m.sortable) {
			m.ranking.offer(first, m.sortable, text(row), 0)
		}
	}
}

// addToKey appends a value to m.sortable. No value's form is the start of another's, so flipping its bits reverses its order.
func (m *Merger) addToKey(v *vector, c cell, downward bool) {
	start := len(m.sortable)
	m.sortable = v.appendSortable(m.sortable, c)
	if downward {
		flip(m.sortable[start:])
	}
}

// rankGroups offers every group to the ranking. None can be left out sooner, since any row may add to any group.
func (m *Merger) rankGroups() error {
	g, order, kept := &m.groups, m.spec.order, len(m.groups.values)
	for group := uint32(0); int(group) < len(g.cells); group += uint32(g.width) {
		m.pacer.did(lookupCost)
		g.values = g.values[:kept]
		first, _ := m.groupCell(group, &m.spec.columns[order[0].column])
		if m.ranking.rulesOut(first, order[0].downward) {
			continue
		}
		m.sortable = m.sortable[:0]
		for _, by := range order {
			value, _ := m.groupCell(group, &m.spec.columns[by.column])
			m.addToKey(&vector{sortable: g.values}, value, by.downward)
		}
		m.sortable = append(m.sortable, g.key(group)...)
		m.pacer.did(len(m.sortable))
		if m.ranking.mayKeep(m.sortable) {
			m.ranking.offer(first, m.sortable, nil, group)
		}
		if m.size() > MaxMemory {
			return ErrTooLarge
		}
	}
	return nil
}

// A span is a part of some buffer.
type span struct{ start, end uint32 }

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
	for name, value := range members(row, &o.decoder) {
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

// add appends a value's sortable form. One that has none, such as an array, goes last, by its text.
func (o *otherColumns) add(text []byte, p *pacer) {
	o.values = reserve(o.values, len(text)+numberOverhead, p)
	values, err := appendSortable(o.values, text, &o.digits)
	if err != nil {
		values = append(append(append(o.values, tagString+1), text...), 0)
	}
	o.values = values
}
