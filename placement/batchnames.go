package placement

import "runtime"

// AppendNames appends the names behind IDs[i] for each i of places, with the
// separator between them. They must ascend, except within a group. It is much quicker than a call of
// [Batch.AppendName] for each.
//
// Internal use only.
func (b *Batch) AppendNames(dst []byte, places []int32, separator string) []byte {
	if len(places) == 0 {
		return dst
	}
	for runs := b.runs; len(places) > 0; {
		for len(runs) > 1 && runs[1].from <= places[0] {
			runs = runs[1:]
		}
		r, end := &runs[0], int32(b.endOf(len(b.runs)-len(runs)))
		if r.leaf != nil && places[0] < end {
			dst, places = r.leaf.appendNames(dst, places, end, r.row-r.from, separator)
		} else if f := r.fragment; f != nil && f.order == nil && places[0] < end {
			kid, row := f.locate(int(places[0] - r.from))
			dst, places = f.leaves[kid].appendNames(dst, places, r.from+int32(f.ids[kid].to), int32(row)-places[0], separator)
		} else {
			dst, places = append(b.AppendName(dst, int(places[0])), separator...), places[1:]
		}
	}
	return dst[:len(dst)-len(separator)]
}

// appendNames appends the name of row i+shift and the separator, for each i of
// places below end, and returns the other places.
func (l *leaf) appendNames(dst []byte, places []int32, end, shift int32, separator string) ([]byte, []int32) {
	templates, sizes := l.column(colTemplate), l.column(colNameSize)
	var t template
	row, at, current := 0, l.namesAt(), ^uint64(0)
	for ; len(places) > 0 && places[0] < end; places = places[1:] {
		next := int(places[0] + shift)
		if next < row {
			row, at = 0, l.namesAt()
		}
		if next != row {
			row, at = next, at+sizes.sum(row, next)
		}
		if wanted := templates.at(row); wanted != current {
			t, _ = templateAt(l.schema.templates, wanted)
			current = wanted
		}
		size := int(sizes.at(row))
		dst, _ = t.expand(dst, l.data[at:at+size])
		dst, row, at = append(dst, separator...), row+1, at+size
	}
	return dst, places
}

// sum adds up the values of rows [lo, hi).
func (c column) sum(lo, hi int) int {
	sum := uint64(hi-lo) * c.base
	if c.width == 1 {
		const evens = 0xff * lanes
		for ; lo < hi; lo += 8 {
			word := load(c.leaf.data, c.from+lo) & maskOf(min(8, hi-lo))
			sum += (word&evens + word>>8&evens) * lanes >> 48
		}
	}
	for ; c.width > 1 && lo < hi; lo++ {
		sum += c.at(lo) - c.base
	}
	return int(sum)
}

// PrefetchNames brings the first few thousand names into the processor's cache.
// Their cache misses then overlap, where reading them would wait for each in turn.
//
// Internal use only.
func (b *Batch) PrefetchNames() {
	const most = 4096
	for first := 0; first < len(b.runs) && b.runs[first].from < most; first += touchAhead {
		runs := b.runs[first:min(first+touchAhead, len(b.runs))]
		var sum byte
		for i := range runs {
			if l := runs[i].leaf; l != nil {
				sum += l.touchNames(int(runs[i].row), b.endOf(first+i)-int(runs[i].from))
			}
		}
		runtime.KeepAlive(sum)
	}
}

// touchNames loads what the names of some rows need, guessing where their records are.
func (l *leaf) touchNames(row, rows int) (sum byte) {
	n, names, templates := int(l.n), l.namesAt(), l.schema.templates
	sizes := n * int(l.offset[colNameSize])
	sum = l.data[n*int(l.offset[colTemplate])+row*l.offset.width(colTemplate)] + l.data[sizes] + l.data[sizes+row*l.offset.width(colNameSize)]
	for at := 0; at < min(len(templates), 4*line); at += line {
		sum += templates[at]
	}
	records := len(l.data) - padding - names
	from, to := names+row*records/n, names+(row+rows)*records/n
	for at := from; at < to; at += line {
		sum += l.data[at]
	}
	return sum + l.data[to]
}
