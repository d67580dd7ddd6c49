package placement

import (
	"errors"
	"fmt"
	"slices"
)

// locate checks the names in td against t, and fills in td.gone.
//
// td.Prior, which is not encoded, spares it its look-ups by name. For each name in Remove
// and Put, that must return the segment that t has under the name, or nil if it has none.
func (td *TableDelta) locate(t *Table) error {
	if td.gone = nil; td.Drop {
		if t == nil {
			return errors.New("there is no such table to drop")
		}
		t = nil
	}
	if invariants && td.Prior != nil {
		if err := td.checkPrior(t); err != nil {
			return err
		}
	}
	const removed, put = 1, 2
	seen := make(map[string]uint8, len(td.Remove)+len(td.Put))
	for _, name := range td.Remove {
		k, found := td.keyOf(t, name)
		if !found || seen[name] == removed {
			return fmt.Errorf("there is no segment %q to remove", name)
		}
		seen[name], td.gone = removed, append(td.gone, k)
	}
	for j := range td.Put {
		s := &td.Put[j]
		switch seen[s.Name] {
		case put:
			return fmt.Errorf("segment %q is put twice", s.Name)
		case removed:
		default:
			if td.Prior == nil && t.holds(s) {
				break
			}
			if k, found := td.keyOf(t, s.Name); found && k != s.key() {
				td.gone = append(td.gone, k)
			}
		}
		seen[s.Name] = put
	}
	return nil
}

// holds reports whether t has a segment with the key and name of s. That is so
// for every move, and takes no name index to see.
func (t *Table) holds(s *Segment) bool {
	if t == nil {
		return false
	}
	l, i, found := t.find(s.key())
	if !found {
		return false
	}
	var buf [128]byte
	c := l.cursor()
	name, _ := c.appendName(buf[:0], i)
	return string(name) == s.Name
}

// apply returns the table that td makes of t, which may be nil.
func (t *Table) apply(td *TableDelta, servers *serverList, bare bool, yield func()) (*Table, error) {
	if t == nil || td.Drop {
		if err := checkName(TableOf(td.Name)); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		t = newTable(newHeading(td.Name, nil), tree{})
	}
	e := newEditor(yield)
	defer e.release()
	edits, err := e.editsOf(td, servers)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	for kind := range indexKinds {
		e.journals[kind].on = t.indexes[kind].Load().inUse() || t.indexed[kind].Load()
	}
	next := &Table{heading: t.heading, tree: e.edit(&t.tree, edits)}
	switch {
	case e.damaged:
		return nil, fmt.Errorf("%w: a leaf is not what was put in it", ErrDigest)
	case e.conflict != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalid, e.conflict)
	case e.absent:
		return nil, fmt.Errorf("%w: a segment to remove is not there", ErrInvalid)
	}
	if bare {
		next.origins.sum = td.originsSum
	} else {
		next.origins = t.origins.after(td, e.worked)
	}
	if td.Settings != nil {
		next.heading = newHeading(td.Name, td.Settings)
	}
	next.digest = hashTable(next.hash, next.tree)
	for kind := range indexKinds {
		if !e.journals[kind].on {
			continue
		}
		index := t.lazy(kind)
		now := index.after(e.journals[kind].edits, next.count)
		if next.indexes[kind].Store(now); now != index && !now.inUse() {
			t.indexed[kind].Store(false)
		}
	}
	checkChange(t.root, next.root)
	return next, nil
}

// editsOf checks td's segments and returns its edits in order.
func (e *editor) editsOf(td *TableDelta, servers *serverList) ([]edit, error) {
	e.edits = slices.Grow(e.edits, len(td.gone)+len(td.Put))
	for _, k := range td.gone {
		e.edits = append(e.edits, edit{key: k, remove: true})
	}
	for i := range td.Put {
		s := &td.Put[i]
		if err := s.check(servers); err != nil {
			return nil, fmt.Errorf("segment %.100q: %w", s.Name, err)
		}
		e.edits = append(e.edits, edit{key: s.key(), end: s.End, rows: s.packedRows(), bytes: s.Bytes, segment: s})
		e.worked(1)
	}
	if len(e.edits) < 2 {
		return e.edits, nil
	}
	slices.SortFunc(e.edits, func(a, b edit) int { return e.order(a.key, b.key) })
	edits := e.edits[:1]
	for _, ed := range e.edits[1:] {
		last := &edits[len(edits)-1]
		switch {
		case last.key != ed.key:
			edits = append(edits, ed)
		case last.remove == ed.remove || last.evicts:
			return nil, fmt.Errorf("two segments have id %d", ed.id)
		default:
			if last.remove {
				*last = ed
			}
			last.evicts = true
		}
	}
	return edits, nil
}
