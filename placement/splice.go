package placement

import "bytes"

// A cut is one edit, placed in a leaf and encoded in the leaf's schema.
type cut struct {
	at       int  // the row replaced or removed, or inserted before
	found    bool // whether the row at is the edit's own
	remove   bool
	was, now row
	values   rowValues
	record   []byte
	// nameFrom and nameTo bound the old row's record, and are equal without one.
	nameFrom, nameTo int
}

// rows returns how many rows the cut takes out and puts in.
func (c *cut) rows() (out, in int) {
	if c.found {
		out = 1
	}
	if !c.remove {
		in = 1
	}
	return out, in
}

// splice applies edits by copying the bytes around them. It is several times
// cheaper than repack, but returns nil, having done nothing, if a row or the
// number of rows does not fit the schema.
func (e *editor) splice(old *leaf, edits []edit) *leaf {
	if len(edits) > mostSpliced() || old.hasBounds() {
		return nil
	}
	rows := old.n
	e.arena.reset()
	e.records, e.cuts = e.records[:0], resize(e.cuts, len(edits))
	nameBytes, onlyReplicas := len(old.data)-padding-old.namesAt(), old != &e.refitted // whose data is scratch
	usual := old.usualRecord()
	reader := old.cursor()
	for i := range edits {
		c := &e.cuts[i]
		if !e.place(c, &edits[i], &reader, usual) {
			return nil
		}
		if c.found {
			rows--
		}
		if !c.remove {
			rows++
		}
		nameBytes += len(c.record) - (c.nameTo - c.nameFrom)
		onlyReplicas = onlyReplicas && c.found && !c.remove && sameButReplicas(&c.was, &c.now)
	}
	if rows == 0 || rows > old.capacity || nameBytes > maxLeafNameBytes {
		return nil
	}

	l := &leaf{shape: old.shape}
	l.n = rows
	data := splicer{src: old.data, copies: e.copies[0][:0]}
	if onlyReplicas {
		l.data = old.data
		l.inheritSpan(old)
	} else {
		l.data = make([]byte, l.namesAt()+nameBytes+padding)
		data.dst = l.data
		data.spliceData(old, e.cuts)
		e.reshaped++
	}
	l.allocateReplicas()
	replicas := splicer{dst: l.replicas, src: old.replicas, copies: e.copies[1][:0]}
	if l.stride > 0 {
		replicas.spliceReplicas(l, e.cuts)
	}
	if afterBuild != nil {
		afterBuild(l)
	}
	e.copies, e.damaged = [2][]copied{data.copies, replicas.copies}, e.damaged || !data.faithful() || !replicas.faithful() || !l.schema.equal(&old.schema)
	e.checkSplice(l, old.sum, edits)
	e.worked(8 + len(edits))
	return l
}

// mostSpliced is the number of edits to a leaf past which a repack is cheaper.
func mostSpliced() int { return maxLeafRows / 4 }

func (l *leaf) usualRecord() int { return (len(l.data) - padding - l.namesAt()) / int(l.n) }

// goodTemplate is bestTemplate, unless the record would be far over the usual
// size, which means that the name deserves a template of its own.
func goodTemplate(templates, name []byte, usual int) (template, uint64, bool) {
	t, at, ok := bestTemplate(templates, name)
	return t, at, ok && t.recordSize(name) <= 2*usual+4
}

func sameButReplicas(a, b *row) bool {
	return a.end == b.end && a.rows == b.rows && a.bytes == b.bytes && a.bounds == b.bounds && bytes.Equal(a.name, b.name)
}

// place fills in c, and reports whether the edit fits the reader's leaf, whose
// name records are of about the usual size.
func (e *editor) place(c *cut, ed *edit, reader *cursor, usual int) bool {
	l := reader.leaf
	c.at, c.found = l.find(ed.key)
	c.remove, c.record = ed.remove, nil
	c.nameFrom = reader.seek(c.at)
	if c.found && !reader.read(c.at, &c.was, &e.arena) {
		return false
	}
	c.nameTo = reader.at
	if ed.remove {
		return true
	}
	ed.toRow(&c.now, &e.arena)
	if len(c.now.slots) > int(l.stride) || slotWidthFor(c.now.slots) > l.slotWidth || c.now.bounds != "" {
		return false
	}
	c.values.setNumbers(&c.now)
	if c.found && bytes.Equal(c.was.name, c.now.name) {
		c.values[colTemplate], c.record = l.value(colTemplate, c.at), l.data[c.nameFrom:c.nameTo]
	} else {
		t, at, ok := goodTemplate(l.schema.templates, c.now.name, usual)
		if !ok {
			return false
		}
		from := len(e.records)
		e.records = t.appendRecord(e.records, c.now.name)
		c.values[colTemplate], c.record = at, e.records[from:]
	}
	c.values[colNameSize] = uint64(len(c.record))
	for col := range columns {
		if c.values[col] -= l.schema.baseOf(col); c.values[col] > maskOf(l.offset.width(col)) {
			return false
		}
	}
	return true
}

// checkSplice works out the new leaf's sum as built. Rows whose bytes equal the
// old leaf's keep their hashes, so only the new rows are read back.
func (e *editor) checkSplice(l *leaf, sum uint64, edits []edit) {
	reader, shift := l.cursor(), 0
	for i := range e.cuts {
		c := &e.cuts[i]
		var was, now *row
		if c.found {
			was = &c.was
		}
		if !c.remove {
			e.check.reset()
			now = &e.checked
			e.damaged = !reader.read(c.at+shift, now, &e.check) || e.damaged || !now.equal(&c.now)
		}
		out, in := c.rows()
		sum, shift = sum+e.account(&edits[i], was, now), shift+in-out
	}
	l.sum = sum
}
