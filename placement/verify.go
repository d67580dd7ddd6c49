package placement

import (
	"errors"
	"fmt"
)

// Verify works out every digest afresh from the leaves, and checks the trees
// above them. Apply checks each leaf as it is built; Verify also finds damage
// done since. It takes time in proportion to the snapshot.
func (s *Snapshot) Verify() error {
	var sum uint64
	for server := range s.Servers() {
		if sum += hashServer(&server); s.ServerState(server.ID) != server.State() {
			return fmt.Errorf("%w: the state of server %q", ErrDigest, server.Name)
		}
	}
	for t := range s.tables.all() {
		if sum += t.digest; t.skipped {
			continue
		}
		if err := t.verify(s.servers, s.yield); err != nil {
			return fmt.Errorf("%w: table %q: %w", ErrDigest, t.name, err)
		}
	}
	if sum != s.Digest() {
		return fmt.Errorf("%w: found %016x, want %016x", ErrDigest, sum, s.Digest())
	}
	return s.verifyFacts()
}

func (t *Table) verify(servers *serverList, yield func()) (err error) {
	e := newEditor(yield)
	defer e.release()
	checks := leafChecker{servers: servers}
	var found tree
	t.root.eachLeaf(func(l *leaf) bool {
		var sum uint64
		if sum, err = checks.check(l); err == nil && sum != l.sum {
			err = errors.New("a leaf has changed since it was built")
		}
		_, loose := l.partition(NoPartition)
		found.sum, found.count, found.loose = found.sum+sum, found.count+int(l.n), found.loose+loose
		e.worked(int(l.n))
		return err == nil
	})
	if err != nil {
		return err
	}
	if hashTable(hashHeading(t.name, t.settings), found) != t.digest {
		return errors.New("its leaves do not add up to its digest")
	}
	var pages pageChecker
	sound := t.origins.root.eachPage(func(page []byte) bool {
		e.worked(16)
		_, err := pages.check(page)
		return err == nil
	})
	if !sound || t.origins.root != nil && pages.sum != t.origins.sum {
		return errPage
	}
	if found.loose != t.loose || checks.growing != t.growing {
		return errors.New("it miscounts its segments that grow or have no partition")
	}
	return t.root.verify(func(*branch) bool { return false })
}

// verify checks b and the branches under it, but for those that skip accepts.
func (b *branch) verify(skip func(*branch) bool) error {
	if b == nil || skip(b) {
		return nil
	}
	if b.size() == 0 || b.branches != nil && b.leaves != nil {
		return fmt.Errorf("a branch has %d branches and %d leaves", len(b.branches), len(b.leaves))
	}
	known := b.knownOutline.Load()
	for i := range b.size() {
		if err := b.kid(i).branch.verify(skip); err != nil {
			return err
		}
		first, last, height := b.kid(i).bounds()
		if i > 0 && first.less(b.keys.at(i)) || i+1 < b.size() && !last.less(b.keys.at(i+1)) {
			return errors.New("a branch's keys do not separate its kids")
		}
		if _, _, want := b.kid(0).bounds(); height != want {
			return errors.New("leaves are at different depths")
		}
	}
	if known != nil && !known.sameSpans(b.drawOutline()) {
		return errors.New("a branch has the wrong span for a kid")
	}
	return nil
}

// sameSpans leaves out what an outline remembers later, which a fresh one lacks.
func (o *outline) sameSpans(other *outline) bool {
	return o.kids == other.kids && o.start == other.start && o.spans == other.spans
}

func (n node) bounds() (first, last key, height int) {
	left, right := n, n
	for ; left.leaf == nil; height++ {
		left = left.branch.kid(0)
	}
	for right.leaf == nil {
		right = right.branch.kid(right.branch.size() - 1)
	}
	return left.leaf.key(0), right.leaf.key(int(right.leaf.n) - 1), height
}

// leafChecker checks the rows of a table's leaves, given in order.
type leafChecker struct {
	servers *serverList
	last    key
	started bool
	growing int // rows so far
	arena   arena
	row     row
}

// check returns the leaf's sum, worked out from its bytes.
func (c *leafChecker) check(l *leaf) (uint64, error) {
	sum, ok := l.rehash(&c.arena, &c.row, func(r *row) bool {
		ordered := !c.started || c.last.less(r.key)
		c.last, c.started = r.key, true
		c.growing += r.growing()
		return ordered && r.start < r.end && (r.rows >= 0 || r.start == NoStart && r.end == NoEnd) && r.bytes >= 0 && r.partition >= NoPartition &&
			len(r.name) > 0 && len(r.name) <= MaxNameBytes && c.validSlots(r.slots) && (r.bounds == "" || r.rows >= 0 && r.bounds.Valid())
	})
	if !ok || !l.soundBounds() {
		return 0, errors.New("a leaf has a row that is damaged or out of order")
	}
	return sum, nil
}

// validSlots reports whether slots are known servers, the online ones first,
// ascending within each kind.
func (c *leafChecker) validSlots(slots []slot) bool {
	last := int64(-1)
	for _, v := range slots {
		rank := int64(v&slotOffline)<<32 | int64(v.server())
		if int(v.server()) >= len(c.servers.byID) || v&slotState == 2 || rank <= last {
			return false
		}
		last = rank
	}
	return true
}
