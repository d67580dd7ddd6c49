package placement

// cursor reads the rows of a leaf. Name records vary in size, so it remembers
// its place, which makes reading in ascending order cheap.
type cursor struct {
	leaf    *leaf
	row, at int // the name record of row starts at data[at]
}

func (l *leaf) cursor() cursor { return cursor{l, 0, l.namesAt()} }

// seek returns where row i's name record starts.
func (c *cursor) seek(i int) int {
	if i < c.row {
		*c = c.leaf.cursor()
	}
	if sizes := c.leaf.column(colNameSize); sizes.width == 0 {
		c.at += (i - c.row) * int(sizes.base)
	} else {
		for j := c.row; j < i; j++ {
			c.at += int(sizes.at(j))
		}
	}
	c.row = i
	return c.at
}

// appendName reports false if the leaf is damaged.
func (c *cursor) appendName(dst []byte, i int) ([]byte, bool) {
	return c.expand(dst, i, c.leaf.value(colTemplate, i), c.leaf.value(colNameSize, i))
}

func (c *cursor) expand(dst []byte, i int, template, size uint64) ([]byte, bool) {
	l, at := c.leaf, c.at
	if i != c.row {
		at = c.seek(i)
	}
	t, ok := templateAt(l.schema.templates, template)
	if !ok || at < 0 || size > MaxNameBytes || at > len(l.data)-padding-int(size) {
		return dst, false
	}
	c.row, c.at = i+1, at+int(size)
	return t.expand(dst, l.data[at:c.at])
}

// read reports false if the leaf is damaged.
func (c *cursor) read(i int, r *row, a *arena) (ok bool) {
	l := c.leaf
	var v rowValues
	s, data, n, offset := &l.schema, l.data, int(l.n), 0
	for col := range columns {
		width := int(l.offset[col+1]) - offset
		v[col] = load(data, n*offset+i*width)&maskOf(width) + s.baseOf(col)
		offset += width
	}
	text, slots := len(a.text), len(a.slots)
	a.text, ok = c.expand(a.text, i, v[colTemplate], v[colNameSize])
	a.slots = l.appendSlots(a.slots, i)
	r.partition, r.start, r.id, r.rows = int32(v[colPartition]), int64(v[colStart]), v[colID], int64(v[colRows])
	r.bytes, r.bounds = int64(v[colBytes]), ""
	if l.hasBounds() {
		r.bounds = l.bounds().At(i)
	}
	r.end, r.name, r.slots = endOf(r.start, v[colLength]), a.text[text:], a.slots[slots:]
	return ok && v[colPartition] == uint64(r.partition) // searches read all 64 bits
}

// rehash works out the leaf's sum from its bytes, showing each row to visit,
// which may be nil. It reports false if the leaf is damaged or visit objects.
func (l *leaf) rehash(a *arena, r *row, visit func(*row) bool) (sum uint64, ok bool) {
	c := l.cursor()
	for i := range int(l.n) {
		a.reset()
		if !c.read(i, r, a) || visit != nil && !visit(r) {
			return 0, false
		}
		sum += a.hashRow(r)
	}
	return sum, c.at == len(l.data)-padding
}
