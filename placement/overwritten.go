package placement

import "iter"

// Overwritten yields, once each, the segments of before that td removes or
// replaces. td must be part of a sealed delta, and before the table that it
// applies to. They are found by key, so no name index is built or read.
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
			return yield(l.segment(i, string(name)))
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
	r.end = endOf(r.start, l.value(colLength, i))
	s := Segment{Name: name}
	r.view(&s, nil)
	return s
}

// keyOf returns the key of the segment of t that has the name.
func (td *TableDelta) keyOf(t *Table, name string) (k key, found bool) {
	if td.Prior == nil || invariants {
		if l, i, ok := t.lookup(name); ok {
			k, found = l.key(i), true
		}
	}
	if td.Prior == nil || t == nil {
		return k, found
	}
	var told key
	s := td.Prior(name)
	if s != nil {
		told = s.key()
	}
	if invariants && (told != k || (s != nil) != found) {
		panic("placement: Prior is wrong about segment " + name)
	}
	return told, s != nil
}
