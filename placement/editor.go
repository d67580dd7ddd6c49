package placement

import (
	"bytes"
	"fmt"
	"runtime"
	"sync/atomic"
)

// edit puts or removes the row with a key.
type edit struct {
	key
	end, rows, bytes int64
	segment          *Segment // for its name and replicas; nil in an index
	remove           bool
	// evicts lets a put take the key of a row with another name.
	evicts bool
	age    int32 // orders edits of one key in the backlog of an index
}

func (ed *edit) toRow(r *row, a *arena) {
	*r = row{key: ed.key, end: ed.end, rows: ed.rows, bytes: ed.bytes}
	if ed.segment != nil {
		a.fill(r, ed.segment)
	}
}

// editor applies sorted edits to a tree. All that it holds is scratch.
type editor struct {
	outcome

	edits    []edit
	built    []child // a stack of the nodes that await a parent
	rows     []row
	values   []rowValues
	records  []byte
	cuts     []cut
	copies   [2][]copied // of data, and of replicas
	arena    arena
	check    arena // for reading a leaf back
	checked  row
	refitted leaf
}

// outcome is what one run of an editor found and did.
type outcome struct {
	count    int
	loose    int
	growing  int
	sum      uint64
	builtSum uint64 // of every leaf that pack has built
	reshaped int    // leaves in which more than replicas changed
	damaged  bool   // a leaf is not what it should be
	absent   bool   // a row to remove was not there
	conflict error

	journals [indexKinds]journal
	yield    func()
	work     int
	compared int
}

// editors is a free list. A sync.Pool would drop its contents at each
// collection, and make the next change pay for new scratch.
var editors [8]atomic.Pointer[editor]

func newEditor(yield func()) *editor {
	var e *editor
	for i := 0; i < len(editors) && e == nil; i++ {
		e = editors[i].Swap(nil)
	}
	if e == nil {
		e = new(editor)
	}
	if e.yield = yield; yield == nil {
		e.yield = runtime.Gosched
	}
	return e
}

func (e *editor) release() {
	const keep = 1024 // edits; the scratch of a bulk change is not worth holding
	if cap(e.edits) > keep || cap(e.built) > keep {
		e.edits, e.built = nil, nil
	}
	clear(e.edits)
	e.refitted.schema.templates, e.refitted.replicas = nil, nil
	e.outcome, e.edits = outcome{}, e.edits[:0]
	for i := range editors {
		if editors[i].CompareAndSwap(nil, e) {
			return
		}
	}
}

// worked counts work, in rows packed, and yields every few hundred microseconds.
func (e *editor) worked(rows int) {
	if e.work += rows; e.work >= 2048 {
		e.work = 0
		e.yield()
	}
}

// order compares keys. Sorting a bulk change takes milliseconds, so it counts as work.
func (e *editor) order(a, b key) int {
	if e.compared++; e.compared%8 == 0 {
		e.worked(1)
	}
	return a.compare(b)
}

// account records an edit that turns the row was into now. Either is nil if
// there is none. It returns the change in the sum.
func (e *editor) account(ed *edit, was, now *row) (change uint64) {
	rows := 0
	if was != nil {
		change, rows = -e.arena.hashRow(was), -1
	} else if ed.remove || ed.evicts {
		e.absent = true
	}
	if now != nil {
		change, rows = change+e.arena.hashRow(now), rows+1
		if was != nil && !ed.evicts && !bytes.Equal(was.name, now.name) {
			e.conflict = fmt.Errorf("segments %q and %q have the same id", was.name, now.name)
		}
	}
	for kind := range indexKinds {
		if j := &e.journals[kind]; j.on {
			j.note(kind, was, now)
		}
	}
	e.growing += now.growing() - was.growing()
	if e.sum, e.count = e.sum+change, e.count+rows; ed.partition == NoPartition {
		e.loose += rows
	}
	return change
}
