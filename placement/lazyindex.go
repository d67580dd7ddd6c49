package placement

import (
	"slices"
	"sync"
	"sync/atomic"
)

// journal collects what one delta does to an index.
type journal struct {
	on    bool
	edits []edit
}

func (j *journal) note(kind indexKind, was, now *row) {
	var before, after edit
	if was != nil {
		before = kind.entry(was)
	}
	if now != nil {
		after = kind.entry(now)
	}
	if before == after {
		return
	}
	if was != nil {
		j.edits = append(j.edits, edit{key: before.key, remove: true})
	}
	if now != nil {
		j.edits = append(j.edits, after)
	}
}

// lazyIndex is an index of one version of a table, and of later ones until a
// delta affects it. Nothing is spent on it until it is read. From then on,
// deltas leave a backlog of edits, which the next reader applies to the last
// index built. An index that nobody reads again is forgotten.
type lazyIndex struct {
	built   atomic.Pointer[tree]
	pending atomic.Pointer[pendingEdits] // cleared after built is set
	wanted  atomic.Bool                  // set, under mu, before building
	mu      sync.Mutex
}

type pendingEdits struct {
	earlier *lazyIndex
	edits   []edit
	total   int // edits here and in earlier backlogs
}

// inUse reports whether a delta must keep a journal for x.
func (x *lazyIndex) inUse() bool { return x != nil && (x.pending.Load() != nil || x.wanted.Load()) }

// after returns the index that follows x, for a table that now has count rows.
func (x *lazyIndex) after(edits []edit, count int) *lazyIndex {
	if len(edits) == 0 {
		return x
	}
	next, total := new(lazyIndex), len(edits)
	if b := x.pending.Load(); b != nil {
		total += b.total
	}
	// Past this, holding the backlog costs more than building afresh would.
	limit := 1024 + count/8 + 4*len(edits)
	if total > limit {
		total = len(edits) + x.owed() // A reader that trails the newest version clears no backlog of x's.
	}
	if total <= limit {
		next.pending.Store(&pendingEdits{x, edits, total})
	}
	return next
}

// lazy returns the state of an index of t.
func (t *Table) lazy(kind indexKind) *lazyIndex {
	if t.indexes[kind].Load() == nil {
		t.indexes[kind].CompareAndSwap(nil, new(lazyIndex))
	}
	return t.indexes[kind].Load()
}

// owed counts the edits between x and the last index built.
func (x *lazyIndex) owed() (edits int) {
	for b := x.pending.Load(); b != nil; b = b.earlier.pending.Load() {
		edits += len(b.edits)
	}
	return edits
}

// index returns an index of t, building what is missing. It reports false in
// the one case where the index is incomplete: when segments share an id.
func (t *Table) index(kind indexKind, yield func()) (tree, bool) {
	x, rows := t.lazy(kind), &t.tree
	index := x.built.Load()
	if index == nil {
		x.mu.Lock()
		defer x.mu.Unlock()
		if index = x.built.Load(); index == nil {
			x.wanted.Store(true)
			t.indexed[kind].Store(true)
			index = x.build(kind, rows, yield)
			x.built.Store(index)
			x.pending.Store(nil)
		}
	}
	return *index, index.count == rows.count
}

func (x *lazyIndex) build(kind indexKind, rows *tree, yield func()) *tree {
	e := newEditor(yield)
	defer e.release()
	if index, ok := x.catchUp(e); ok && !e.damaged {
		counters.updates[kind].Add(1)
		return &index
	}
	counters.builds[kind].Add(1)
	e.damaged = false
	index := e.index(kind, rows)
	if e.damaged {
		return &tree{} // incomplete, so readers do without it
	}
	return &index
}

// catchUp applies the backlog, if there is one, to the last index built.
func (x *lazyIndex) catchUp(e *editor) (tree, bool) {
	var base *tree
	for at, age := x, 0; base == nil; age++ {
		b := at.pending.Load()
		if b == nil && at == x {
			return tree{}, false
		}
		if b == nil {
			at.mu.Lock() // its reader is building it, or has
			base = at.built.Load()
			at.mu.Unlock()
			break
		}
		e.edits = slices.Grow(e.edits, len(b.edits))
		for _, ed := range b.edits {
			// Within a delta, a put outranks a removal of the same key.
			if ed.age = int32(2 * age); ed.remove {
				ed.age++
			}
			e.edits = append(e.edits, ed)
		}
		at = b.earlier
		base = at.built.Load()
	}
	if base == nil {
		return tree{}, false
	}
	slices.SortFunc(e.edits, func(a, b edit) int {
		if order := e.order(a.key, b.key); order != 0 {
			return order
		}
		return int(a.age - b.age)
	})
	return e.edit(base, slices.CompactFunc(e.edits, func(a, b edit) bool { return a.key == b.key })), true
}

// isNearlyBuilt reports whether get would return within a fraction of a millisecond.
func (x *lazyIndex) isNearlyBuilt() bool {
	for edits := 0; x != nil && edits <= 64; {
		b := x.pending.Load()
		if x.built.Load() != nil {
			return true
		}
		if b == nil {
			return false
		}
		edits, x = edits+len(b.edits), b.earlier
	}
	return false
}
