package merge

import (
	"bytes"
	"fmt"
)

// batchRows is how many rows are read before they are folded, a column at a time. Each loop is then
// short enough to predict, and the cache misses of many rows overlap.
const batchRows = 128

// fold adds the batch's rows to their groups.
func (m *Merger) fold(rows int) error {
	spec, found := m.spec, m.findGroups(rows)
	for i := spec.keys; i < len(spec.columns); i++ {
		c, fold := &spec.columns[i], (*Merger).foldExtremes
		if c.role == roleSum {
			fold = (*Merger).foldSums
		}
		if err := fold(m, c, &m.batch[i], found); err != nil {
			return c.blame(err)
		}
	}
	return nil
}

// findGroups returns the group of each row.
func (m *Merger) findGroups(rows int) []uint32 {
	var ends [batchRows + 1]uint32
	g, keys, by := &m.groups, m.sortable[:0], m.batch[:m.spec.keys]
	for row := range rows {
		for i := range by {
			keys = by[i].appendSortable(keys, by[i].cells[row])
		}
		ends[row+1] = uint32(len(keys))
	}
	m.sortable = keys

	found := m.found[:rows] // It has their hashes first.
	for row := range found {
		found[row] = g.hash(keys[ends[row]:ends[row+1]])
	}
	if g.count > cachedGroups {
		g.prefetchHashes(found)
	}
	for row, hash := range found {
		found[row] = g.find(keys[ends[row]:ends[row+1]], hash, &m.pacer)
	}
	return found
}

func (m *Merger) foldSums(c *column, v *vector, found []uint32) error {
	g := &m.groups
	sums := g.cells[c.slot:]
	for row, value := range v.cells[:len(found)] {
		sum := &sums[found[row]]
		switch {
		case value.form == formShort:
			if n, fits := add(sum.n, value.n); fits && value.scale == sum.scale {
				sum.n, sum.form = n, formShort
			} else {
				g.addShort(sum, value, &m.pacer)
			}
		case value.form == formSortable && isNumber(v.sortable[value.start()]):
			g.addLong(sum, readNumber(value.in(v.sortable), &m.digits), value.scale, &m.pacer)
		case value.form != formNull:
			return fmt.Errorf("%.60s is not a number", v.appendJSON(nil, value))
		}
	}
	return nil
}

func (m *Merger) foldExtremes(c *column, v *vector, found []uint32) error {
	extremes := m.groups.cells[c.slot:]
	var flip int64 // The least has the greatest complement.
	if c.role == roleMin {
		flip = -1
	}
	for row, value := range v.cells[:len(found)] {
		best := &extremes[found[row]]
		switch {
		case value.form == formShort && best.form == formShort && value.scale == best.scale:
			best.n = max(best.n^flip, value.n^flip) ^ flip
		case value.form == formShort && best.form == formNull:
			*best = value
		case value.form != formNull:
			if err := m.foldExtreme(best, c.role, v, value); err != nil {
				return err
			}
		}
	}
	return nil
}

// foldExtreme is the way for any two values.
func (m *Merger) foldExtreme(best *cell, r role, v *vector, c cell) error {
	beats := func(order int) bool { return order != 0 && (order < 0) == (r == roleMin) }
	if order, known := compareShort(c, *best); known {
		if beats(order) {
			*best = c
		}
		return nil
	}
	g := &m.groups
	m.sortable = v.appendSortable(m.sortable[:0], c)
	value, old := m.sortable, []byte(nil)
	switch best.form {
	case formShort:
		m.sortable = v.appendSortable(m.sortable, *best)
		old = m.sortable[len(value):]
	case formSortable:
		old = best.in(g.values)
	}
	switch {
	case old != nil && value[0] != old[0] && tagKinds[value[0]] != tagKinds[old[0]]:
		return fmt.Errorf("%s cannot be compared with %s", tagKinds[value[0]], tagKinds[old[0]])
	case old != nil && !beats(bytes.Compare(value, old)):
	case best.form == formSortable && len(value) <= int(best.long):
		// Overwriting keeps the memory level when every row of a long result is a new extreme.
		best.n = placed(formSortable, best.start(), best.start()+copy(g.values[best.start():], value)).n
	default:
		*best = g.keep(value, &m.pacer)
		best.long = uint32(len(value))
	}
	return nil
}
