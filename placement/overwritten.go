package placement

import (
	"fmt"
	"iter"
	"slices"
)

// Overwritten yields, once each, the segments of before that td removes or
// replaces. td must be part of a sealed delta, and before the table that it
// applies to. They are found by key, so no name index is built or read.
//
// Internal use only.
func (td *TableDelta) Overwritten(before *Table) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		if td.Drop {
			before.All()(yield)
			return
		}
		if before.Len() == 0 {
			return
		}
		visit := func(k key) bool {
			l, i, found := before.find(k)
			if !found {
				return true
			}
			var text [128]byte
			c := l.cursor()
			name, _ := c.appendName(text[:0], i)
			s := l.segment(i, string(name))
			before.origins.fill(&s)
			return yield(s)
		}
		gone := map[key]bool{} // A put may take the key of one of these.
		for _, k := range td.gone {
			if len(td.Put) > 0 {
				gone[k] = true
			}
			if !visit(k) {
				return
			}
		}
		for i := range td.Put {
			if k := td.Put[i].key(); !gone[k] && !visit(k) {
				return
			}
		}
	}
}

// segment returns row i, whose name the caller has.
func (l *leaf) segment(i int, name string) Segment {
	var slots [8]slot
	r := row{key: l.key(i), rows: int64(l.value(colRows, i)), slots: l.appendSlots(slots[:0], i)}
	r.end, r.bytes = endOf(r.start, l.value(colLength, i)), int64(l.column(colBytes).at(i))
	r.bounds = l.bounds().At(i)
	s := Segment{Name: name}
	r.view(&s)
	return s
}

// keyOf returns the key of the segment of t that has the name.
func (td *TableDelta) keyOf(t *Table, name string) (k key, found bool) {
	if td.Prior == nil || t == nil {
		if l, i, ok := t.lookup(name); ok {
			return l.key(i), true
		}
	} else if s := td.Prior(name); s != nil {
		return s.key(), true
	}
	return k, false
}

// checkPrior compares Prior with the name index. A mismatch is an error and not
// a panic: a deposed sequencer may seal a draft made on its successor's head,
// and learns of that only when it appends.
func (td *TableDelta) checkPrior(t *Table) error {
	names := slices.Clone(td.Remove)
	for i := range td.Put {
		names = append(names, td.Put[i].Name)
	}
	for _, name := range names {
		told, exists := td.keyOf(t, name)
		if k, found := new(TableDelta).keyOf(t, name); k != told || found != exists {
			return fmt.Errorf("the Prior given is wrong about segment %q", name)
		}
	}
	return nil
}
