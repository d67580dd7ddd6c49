package placement

import (
	"bytes"
	"maps"
	"sync/atomic"
)

// Table is one table at one version. It never changes, and is safe for
// concurrent use. A nil *Table reads as an empty table.
type Table struct {
	*heading
	tree
	origins    origins
	digest     uint64
	indexes    [indexKinds]atomic.Pointer[lazyIndex] // nil until someone may want one
	growingIDs atomic.Pointer[[]SegmentID]           // in order; nil until someone asks
}

// heading is the part of a table that changes of segments leave alone.
type heading struct {
	name     string
	settings Attrs
	hash     uint64
	skipped  bool // the snapshot holds only the table's digest
	detours  detours
	// indexed is set when any version builds an index, and cleared when a
	// backlog is given up. Without it, a reader that is always a version behind
	// would never be seen by a delta, and would build every index from nothing.
	indexed [indexKinds]atomic.Bool
}

func newHeading(name string, settings Attrs) *heading {
	return &heading{name: name, settings: maps.Clone(settings), hash: hashHeading(name, settings)}
}

func newTable(h *heading, rows tree) *Table {
	return &Table{heading: h, tree: rows, digest: hashTable(h.hash, rows)}
}

func skippedTable(name string, digest uint64) *Table {
	return &Table{heading: &heading{name: name, skipped: true}, digest: digest}
}

// Name returns the table's name.
func (t *Table) Name() string {
	if t == nil {
		return ""
	}
	return t.name
}

// Len returns the number of segments.
func (t *Table) Len() int {
	if t == nil {
		return 0
	}
	return t.count
}

// Digest summarises the table's name, settings and segments.
func (t *Table) Digest() uint64 {
	if t == nil {
		return 0
	}
	return t.digest
}

// Settings returns the table's settings, which the caller must not modify.
func (t *Table) Settings() Attrs {
	if t == nil {
		return nil
	}
	return t.settings
}

// Lookup returns the segment with the given name. The first call builds the
// table's name index, in time proportional to the table. Later versions
// update that index for just what has changed.
func (t *Table) Lookup(name string) (s Segment, found bool) {
	l, i, found := t.lookup(name)
	if !found {
		return s, false
	}
	s = l.segment(i, name)
	t.origins.fill(&s)
	return s, true
}

func (t *Table) lookup(name string) (l *leaf, i int, found bool) {
	if t.Len() == 0 {
		return nil, 0, false
	}
	var wanted, candidate [128]byte
	want := append(wanted[:0], name...)
	isIt := func(c *cursor, at int) bool {
		got, _ := c.appendName(candidate[:0], at)
		l, i, found = c.leaf, at, bytes.Equal(got, want)
		return found
	}
	if index, ok := t.index(byName, nil); ok {
		node{branch: index.root}.named(hashName(want), func(k key) bool {
			l, at, ok := t.find(k)
			c := l.cursor()
			return !ok || !isIt(&c, at)
		})
		return l, i, found
	}
	t.root.eachLeaf(func(l *leaf) bool {
		c := l.cursor()
		for at := 0; at < int(l.n) && !isIt(&c, at); {
			at++
		}
		return !found
	})
	return l, i, found
}
