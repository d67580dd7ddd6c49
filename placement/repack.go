package placement

// repack merges edits into the rows of old, and builds leaves afresh. It holds
// only a couple of leaves' rows at a time, however many edits there are.
func (e *editor) repack(edits []edit, old ...*leaf) {
	want := e.builtSum
	e.rows = e.rows[:0]
	e.arena.reset()
	flush := func() {
		// Half as much again as a leaf, so a bulk load leaves room to grow.
		if len(e.rows) >= maxLeafRows*3/2 {
			e.pack(e.rows)
			e.rows = e.rows[:0]
			e.arena.reset()
		}
	}
	apply := func(was *row) {
		var now *row
		if !edits[0].remove {
			e.rows = append(e.rows, row{})
			now = &e.rows[len(e.rows)-1]
			edits[0].toRow(now, &e.arena)
		}
		want += e.account(&edits[0], was, now)
		edits = edits[1:]
	}
	for _, n := range old {
		want += n.sum
		c, next := n.cursor(), 0 // no edit comes before row next
		for i := range int(n.n) {
			for i == next && len(edits) > 0 && edits[0].less(n.key(i)) {
				apply(nil)
				flush()
			}
			var was row
			e.damaged = !c.read(i, &was, &e.arena) || e.damaged
			if len(edits) > 0 && edits[0].key == was.key {
				apply(&was)
			} else {
				e.rows = append(e.rows, was)
			}
			if i == next && len(edits) > 0 {
				next, _ = n.find(edits[0].key)
			}
			flush()
		}
	}
	for len(edits) > 0 {
		apply(nil)
		flush()
	}
	e.pack(e.rows)
	e.damaged = e.damaged || e.builtSum != want
	e.reshaped++
}
