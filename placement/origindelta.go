package placement

import (
	"bytes"
	"cmp"
	"slices"
)

// WithoutOrigins returns a view that leaves out every segment's Content, URI
// and DataDigest, present or future, as routers do. It applies the same deltas
// and has the same digest, but cannot seal one.
//
// Internal use only.
func (s *Snapshot) WithoutOrigins() *Snapshot {
	if s.bare {
		return s
	}
	next := *s
	next.bare, next.facts = true, facts{}
	tables := slices.Collect(s.tables.all())
	for i, t := range tables {
		if t.origins.root != nil {
			tables[i] = t.withOrigins(origins{sum: t.origins.sum})
		}
	}
	next.tables = newTableList(tables)
	return &next
}

// AwaitingOrigins is like [Snapshot.WithoutOrigins], for a placement that a restore left inexact. The
// tables that it names get the [Table.OriginsDigest] that they should have had.
//
// Internal use only.
func (s *Snapshot) AwaitingOrigins(digests map[string]uint64) *Snapshot {
	next := *s.WithoutOrigins()
	tables := slices.Collect(next.tables.all())
	for i, t := range tables {
		if sum, named := digests[t.name]; named {
			tables[i] = t.withOrigins(origins{sum: sum})
		}
	}
	next.tables = newTableList(tables)
	return &next
}

// WithOrigins is the way back from [Snapshot.WithoutOrigins], for a restore. It
// has find set the Content, URI and DataDigest of each segment of each table
// that had any. It names the tables for which that did not give exactly what
// was left out.
//
// Internal use only.
func (s *Snapshot) WithOrigins(find func(table string, s *Segment)) (_ *Snapshot, inexact []string) {
	next := *s
	next.bare = false
	tables := slices.Collect(s.tables.all())
	for i, t := range tables {
		if t.origins.sum == 0 {
			continue
		}
		var edits []originEdit
		for seg := range t.All() {
			find(t.name, &seg)
			edits = append(edits, originEdit{seg.ID, appendOrigin(nil, &seg)})
		}
		tables[i] = t.withOrigins(origins{}.with(lastOfEach(edits), func(int) {}))
		if tables[i].origins.sum != t.origins.sum {
			inexact = append(inexact, t.name)
		}
	}
	next.tables = newTableList(tables)
	return &next, inexact
}

// OriginsShare is what s adds to its table's [Table.OriginsDigest], which is the sum of the shares.
//
// Internal use only.
func (s *Segment) OriginsShare() uint64 {
	if !s.hasOrigin() {
		return 0
	}
	return hashOrigin(s.ID, appendOrigin(nil, s))
}

// OriginsDigest summarises the Content, URI and DataDigest of the table's
// segments, which [Table.Digest] does not cover. It is 0 if there are none. A
// view that leaves them out has the digest all the same.
//
// Internal use only.
func (t *Table) OriginsDigest() uint64 {
	if t == nil {
		return 0
	}
	return t.origins.sum
}

func (t *Table) withOrigins(o origins) *Table {
	next := newTable(t.heading, t.tree)
	next.origins = o
	return next
}

// after returns the origins that td makes of o.
func (o origins) after(td *TableDelta, worked func(rows int)) origins {
	var edits []originEdit
	if o.root != nil {
		for _, k := range td.gone {
			edits = append(edits, originEdit{id: k.id})
		}
	}
	var packed, had []byte
	for i := range td.Put {
		s := &td.Put[i]
		if o.root == nil && !s.hasOrigin() {
			continue
		}
		worked(1)
		packed = appendOrigin(packed[:0], s)
		// A move leaves the page alone. With anything gone, the id may be among
		// those, and has to be put again.
		if len(td.gone) == 0 {
			had = o.find(s.ID, had)
			if bytes.Equal(had, packed) {
				continue
			}
		}
		edits = append(edits, originEdit{s.ID, bytes.Clone(packed)})
	}
	return o.with(lastOfEach(edits), worked)
}

// lastOfEach sorts edits by id, and keeps the last for each.
func lastOfEach(edits []originEdit) []originEdit {
	slices.SortStableFunc(edits, func(a, b originEdit) int { return cmp.Compare(a.id, b.id) })
	kept := edits[:0]
	for i, ed := range edits {
		if i+1 == len(edits) || edits[i+1].id != ed.id {
			kept = append(kept, ed)
		}
	}
	return kept
}

// hasOrigins reports whether td needs [formatOrigins].
func (td *TableDelta) hasOrigins() bool {
	for s := range td.eachPut {
		if s.hasOrigin() {
			return true
		}
	}
	return td.originsSum != 0
}

// appendOrigins appends what [formatOrigins] adds to a table's delta. It stays
// within that table's part, so that the part can be sent alone.
func (td *TableDelta) appendOrigins(b []byte) []byte {
	b = le.AppendUint64(b, td.originsSum)
	var before, packed []byte
	for s := range td.eachPut {
		packed = appendOrigin(packed[:0], s)
		b = appendShared(b, before, packed)
		before, packed = packed, before
	}
	return b
}

func (d *decoder) origins(td *TableDelta) {
	td.originsSum = d.fixed64()
	var packed []byte
	for i := range td.Put {
		packed = d.origin(&td.Put[i], packed)
	}
}

// origin reads the one that follows before, and returns it as packed.
func (d *decoder) origin(s *Segment, before []byte) []byte {
	packed := d.shared(before)
	if !s.setOrigin(packed) {
		d.fail("a segment's content or URI is damaged")
	}
	return packed
}
