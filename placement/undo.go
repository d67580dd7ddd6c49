package placement

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
)

// Undo is for the store and package feed, which keep recent versions with it.
type Undo struct {
	version Version     // that it leads back to
	servers *serverList // of that version
	tables  []tableUndo
	size    int
}

type tableUndo struct {
	name string
	// reverse encodes a TableDelta of the keys that were put, the segments that were
	// overwritten and the digest before. If it is nil, whole is the table before.
	reverse    []byte
	heading    *heading
	originsSum uint64
	whole      *Table // nil if there was none
	rows       int    // in reverse
}

// Generous figures for Undo.Size.
const (
	undoBytes      = 64
	tableUndoBytes = 96
	headingBytes   = 512
	segmentBytes   = 64
	serverBytes    = 64
)

// UndoOf returns what takes d back, given that applying d to s made after. It holds the segments
// that d overwrote, where the older snapshot would hold every leaf and branch that d copied.
//
// Internal use only.
func (s *Snapshot) UndoOf(d *Delta, after *Snapshot) *Undo {
	u := &Undo{version: s.version, servers: s.servers, tables: make([]tableUndo, 0, len(d.Tables)), size: undoBytes}
	if after.servers != s.servers {
		u.size += serverBytes * len(s.servers.byID)
	}
	for i := range d.Tables {
		td := &d.Tables[i]
		if !s.Follows(td.Name) {
			continue
		}
		before := s.Stored(td.Name)
		tu := tableUndo{name: td.Name}
		// For a change to much of a large table, the table itself is the cheaper record.
		if rows := len(td.gone) + len(td.Put); before == nil || td.Drop || td.Take || rows > 64+before.Len()/4 {
			tu.whole = before
			u.size += headingBytes + segmentBytes*before.Len()
		} else {
			tu.name = before.name // The delta's copy of it can then be freed.
			tu.heading, tu.originsSum = before.heading, before.origins.sum
			tu.reverse, tu.rows = td.reverse(before, s.yield)
			u.size += cap(tu.reverse)
			if td.Settings != nil {
				u.size += headingBytes
			}
		}
		u.size += tableUndoBytes
		u.tables = append(u.tables, tu)
	}
	return u
}

func (td *TableDelta) reverse(before *Table, yield func()) (encoded []byte, rows int) {
	back := TableDelta{digest: before.digest, gone: make([]key, len(td.Put))}
	for i := range td.Put {
		back.gone[i] = td.Put[i].key()
	}
	for s := range td.Overwritten(before) {
		back.Put = append(back.Put, s)
		if len(back.Put)%512 == 0 {
			giveWay(yield)
		}
	}
	var scratch [256]byte
	b := back.appendBinary(scratch[:0])
	if back.hasBounds() {
		b = back.appendBounds(back.appendSizes(b))
	} else if back.hasSizes() {
		b = back.appendSizes(b)
	}
	return bytes.Clone(b), len(back.gone) + len(back.Put)
}

func giveWay(yield func()) {
	if yield == nil {
		yield = runtime.Gosched
	}
	yield()
}

// Version returns the version that u leads back to.
func (u *Undo) Version() Version { return u.version }

// Size estimates the bytes that u keeps in memory.
func (u *Undo) Size() int { return u.size }

// Rows counts the edits that [Snapshot.Rewind] makes for u in the named tables, or in all.
func (u *Undo) Rows(tables []string) (rows int) {
	for i := range u.tables {
		if among(u.tables[i].name, tables) {
			rows += u.tables[i].rows
		}
	}
	return rows
}

func among(name string, tables []string) bool {
	return len(tables) == 0 || slices.Contains(tables, name)
}

// Rewind returns the snapshot from before the given deltas, which are the last that
// made s, oldest first. Each table that it changes is checked against its digest
// of then. The result has no origins.
//
// With tables it holds only those, and costs only what has changed in them. Its
// own Digest is then of no use, and no delta applies to it.
//
// Internal use only.
func (s *Snapshot) Rewind(undos []*Undo, tables []string) (*Snapshot, error) {
	if len(undos) == 0 {
		return s, nil
	}
	byTable := map[string][]*tableUndo{}
	for i, u := range undos {
		if u.version+Version(len(undos)-i) != s.version {
			return nil, fmt.Errorf("%w: the undo of version %d is out of place", ErrVersion, u.version+1)
		}
		for j := range u.tables {
			if tu := &u.tables[j]; among(tu.name, tables) {
				byTable[tu.name] = append(byTable[tu.name], tu)
			}
		}
	}
	past := s.narrowed(tables)
	past.version, past.servers = undos[0].version, undos[0].servers
	var put []*Table
	var drop []string
	for name, list := range byTable {
		t, err := s.rewindTable(s.Stored(name), list)
		switch {
		case err != nil:
			return nil, fmt.Errorf("table %q at version %d: %w", name, past.version, err)
		case t == nil:
			drop = append(drop, name)
		default:
			put = append(put, t)
		}
	}
	past.tables = past.tables.with(put, drop)
	return past.WithoutOrigins(), nil
}

// narrowed copies s with just the named tables, or all. Unlike Only, it does no
// work for those that it leaves out.
func (s *Snapshot) narrowed(tables []string) *Snapshot {
	next := *s
	if len(tables) == 0 {
		return &next
	}
	next.only = make(map[string]bool, len(tables))
	var held []*Table
	for _, name := range tables {
		if t := s.Table(name); t != nil && !next.only[name] {
			held = append(held, t)
		}
		next.only[name] = s.Follows(name)
	}
	next.tables = newTableList(held)
	return &next
}

// rewindTable makes one edit of all the undos, so that each leaf is copied once.
func (s *Snapshot) rewindTable(t *Table, undos []*tableUndo) (*Table, error) {
	// Nothing after a whole table matters.
	if i := slices.IndexFunc(undos, func(tu *tableUndo) bool { return tu.reverse == nil }); i >= 0 {
		t, undos = undos[i].whole, undos[:i]
	}
	if len(undos) == 0 {
		return t, nil
	}
	if t == nil {
		return nil, fmt.Errorf("%w: the undos are of another history", ErrDigest)
	}
	merged, err := mergeUndos(t, undos, s.yield)
	if err != nil {
		return nil, err
	}
	// An index that readers use is brought up to date here, where the next rewind
	// finds it. Otherwise each would build its own from nothing.
	for kind := range indexKinds {
		if t.indexed[kind].Load() {
			t.index(kind, s.yield)
		}
	}
	if was := undos[0].heading; was != t.heading {
		merged.Settings = was.settings
		if merged.Settings == nil {
			merged.Settings = Attrs{} // Nil would leave them as they are.
		}
	}
	// Server ids are never taken back, so the newest list has every one.
	past, err := t.apply(merged, s.servers, true, s.yield)
	if err == nil && past.digest != merged.digest {
		err = fmt.Errorf("%w: built %016x, want %016x", ErrDigest, past.digest, merged.digest)
	}
	return past, err
}

// mergeUndos returns the delta that takes t back. For each key, the oldest undo
// that mentions it says what was there.
func mergeUndos(t *Table, undos []*tableUndo, yield func()) (*TableDelta, error) {
	merged := &TableDelta{Name: t.name, originsSum: undos[0].originsSum}
	seen := make(map[key]bool, len(undos))
	first := func(k key) bool {
		if seen[k] {
			return false
		}
		seen[k] = true
		if len(seen)%256 == 0 {
			giveWay(yield)
		}
		if _, _, there := t.find(k); there {
			merged.gone = append(merged.gone, k)
		}
		return true
	}
	for i, tu := range undos {
		var back TableDelta
		d := newDecoder(tu.reverse)
		if d.tableDelta(&back); d.Len() > 0 {
			d.sizes(&back)
		}
		if d.Len() > 0 {
			d.allBounds(&back)
		}
		if err := d.finish(); err != nil {
			return nil, err
		}
		if i == 0 {
			merged.digest = back.digest
		}
		for _, segment := range back.Put {
			if first(segment.key()) {
				merged.Put = append(merged.Put, segment)
			}
		}
		for _, k := range back.gone {
			first(k)
		}
	}
	return merged, nil
}
