package placement

import (
	"bytes"
	"math"
	"slices"
)

// spliceRefitted is splice for edits that overflow a column or need a template.
// It encodes again only those columns, and never a name, so it is far cheaper
// than a repack.
func (e *editor) spliceRefitted(old *leaf, edits []edit) *leaf {
	s, offset, ok := e.schemaFor(old, edits)
	if !ok {
		return nil
	}
	e.refitted.recode(old, &s, offset)
	l := e.splice(&e.refitted, edits)
	// The splice has checked the new leaf against the scratch one, whose templates it shares.
	e.damaged = e.damaged || l != nil && !e.refitted.sameRows(old)
	return l
}

// schemaFor returns a schema for both old and the edits, or false if there is none
// or if a schema is not what the edits lack.
func (e *editor) schemaFor(old *leaf, edits []edit) (s schema, offset offsets, _ bool) {
	if len(edits) > mostSpliced() || old.hasBounds() {
		return s, offset, false
	}
	s = old.schema
	usual := old.usualRecord()
	e.values = e.values[:0]
	for i := range edits {
		if edits[i].remove {
			continue
		}
		var v rowValues
		var r row
		e.arena.reset()
		edits[i].toRow(&r, &e.arena)
		t, at, ok := goodTemplate(s.templates, r.name, usual)
		if !ok {
			if s.templates, ok = withTemplateFor(s.templates, r.name, usual); ok {
				t, at, ok = goodTemplate(s.templates, r.name, usual)
			}
		}
		if !ok {
			return s, offset, false
		}
		v.setNumbers(&r)
		v[colTemplate], v[colNameSize] = at, uint64(t.recordSize(r.name))
		e.values = append(e.values, v)
	}
	for c := range columns {
		was := old.column(c)
		width := was.width
		if slices.ContainsFunc(e.values, func(v rowValues) bool { return v[c]-was.base > maskOf(was.width) }) {
			lo, hi := rangeOfColumn(e.values, c)
			for i := range int(old.n) {
				lo, hi = min(lo, int64(was.at(i))), max(hi, int64(was.at(i)))
			}
			width = s.frame(c, lo, hi)
		}
		offset[c+1] = offset[c] + uint8(width)
	}
	if s.base == old.schema.base && offset == old.offset && len(s.templates) == len(old.schema.templates) {
		return s, offset, false
	}
	s.templates = bytes.Clone(s.templates) // so that the read-back compares two copies
	return s, offset, true
}

// recode makes l, whose data it reuses, a copy of old under the schema s.
func (l *leaf) recode(old *leaf, s *schema, offset offsets) {
	names := old.data[old.namesAt():]
	l.shape, l.replicas, l.sum = old.shape, old.replicas, old.sum
	l.schema, l.offset = *s, offset
	l.data = resize(l.data, l.namesAt()+len(names))
	for c := range columns {
		if was, now := old.column(c), l.column(c); was.isPackedLike(now) {
			copy(l.data[now.from:], was.bytes())
		} else {
			for i := range int(l.n) {
				le.PutUint64(l.data[now.from+i*now.width:], was.at(i)-now.base) // what follows overwrites the zeros
			}
		}
	}
	copy(l.data[l.namesAt():], names)
}

func (c column) isPackedLike(o column) bool { return c.base == o.base && c.width == o.width }
func (c column) bytes() []byte              { return c.leaf.data[c.from:][:int(c.leaf.n)*c.width] }

// sameRows reads back a leaf that was recoded from old.
func (l *leaf) sameRows(old *leaf) bool {
	same := bytes.Equal(l.data[l.namesAt():], old.data[old.namesAt():]) && bytes.HasPrefix(l.schema.templates, old.schema.templates)
	for c := range columns {
		if was, now := old.column(c), l.column(c); was.isPackedLike(now) {
			same = same && bytes.Equal(was.bytes(), now.bytes())
		} else {
			for i := range int(l.n) {
				same = same && was.at(i) == now.at(i)
			}
		}
	}
	return same
}

// withTemplateFor adds a template for the family of name. It reports false where
// templates save little, or have piled up so that a repack should weed them.
func withTemplateFor(templates, name []byte, usual int) ([]byte, bool) {
	if len(name) > maxTemplateBytes || 2*usual >= len(name) || len(templates) > math.MaxUint8 {
		return nil, false
	}
	// The name's first number that differs from its neighbours' starts the holes.
	first, _ := templateAt(templates, 0)
	literal := 0
	for literal < min(len(name), len(first.text)) && name[literal] == first.text[literal] {
		literal++
	}
	for literal > 0 && isDigit(name[literal-1]) {
		literal--
	}
	var buf [templateHeader + 2*maxTemplateBytes + 1]byte
	return slices.Concat(templates, appendTemplate(buf[:0], name, literal)), true
}
