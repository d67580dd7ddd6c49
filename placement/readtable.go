package placement

import (
	"bytes"
	"fmt"
	"sync"
)

// checkers run checks beside the reading, which takes a fifth as long.
type checkers struct {
	queue chan func()
	wait  func() // Returns once every check has ended. None may follow.
}

func startCheckers(n int) *checkers {
	c := &checkers{queue: make(chan func(), 8*max(n, 0))}
	var running sync.WaitGroup
	for range n {
		running.Go(func() {
			for check := range c.queue {
				check()
			}
		})
	}
	c.wait = sync.OnceFunc(func() { close(c.queue); running.Wait() })
	return c
}

// run makes the check itself if the others are behind.
func (c *checkers) run(check func()) {
	select {
	case c.queue <- check:
	default:
		check()
	}
}

// readTable is a table whose chunks may still be under check.
type readTable struct {
	name               string
	settings           Attrs
	digest, originsSum uint64
	leaves             []*leafChunk
	pages              []*pageChunk
}

type leafChunk struct {
	leaves  []*leaf
	growing int
	err     error
}

// check is given the leaf before the chunk's first, if there is one.
func (c *leafChunk) check(servers *serverList, before *leaf) {
	checks := leafChecker{servers: servers}
	if before != nil {
		checks.last, checks.started = before.key(int(before.n)-1), true
	}
	for _, l := range c.leaves {
		if l.sum, c.err = checks.check(l); c.err != nil {
			return
		}
	}
	c.growing = checks.growing
}

type pageChunk struct {
	pages  []*originNode
	checks pageChecker
	err    error
}

func (c *pageChunk) check() {
	for _, p := range c.pages {
		if p.first, c.err = c.checks.check(p.page); c.err != nil {
			return
		}
	}
}

// tables loads every table, and moves to the chunk after the last.
func (ld *loader) tables(s *Snapshot) ([]*Table, error) {
	if err := ld.next(); err != nil {
		return nil, err
	}
	var read []*readTable
	for ld.kind == chunkTable {
		t, err := ld.table(s)
		if err != nil {
			return nil, err
		}
		if len(read) > 0 && t.name <= read[len(read)-1].name {
			return nil, fmt.Errorf("%w: table %q is out of order", ErrEncoding, t.name)
		}
		read = append(read, t)
	}
	ld.checkers.wait()
	tables := make([]*Table, len(read))
	for i, t := range read {
		var err error
		if tables[i], err = ld.assemble(s, t); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

// table reads the table whose chunk is current, and moves to the chunk after it.
func (ld *loader) table(s *Snapshot) (*readTable, error) {
	d := &ld.body
	name, digest, skipped, settings := d.Text(), d.fixed64(), d.bool(), d.attrs()
	t := &readTable{name: name, settings: settings, digest: digest}
	if ld.format >= formatOrigins {
		t.originsSum = d.fixed64()
	}
	if checkName(TableOf(name)) != nil || skipped && s.Follows(name) {
		d.fail("a table has a bad name or is left out")
	}
	if err := d.finish(); err != nil {
		return nil, err
	}
	if err := ld.next(); err != nil {
		return nil, err
	}
	if err := ld.leaves(t, s.servers, s.Follows(name)); err != nil {
		return nil, err
	}
	return t, ld.pages(t, s.Follows(name) && !s.bare)
}

// leaves reads on past a table's leaves.
func (ld *loader) leaves(t *readTable, servers *serverList, keep bool) error {
	var last *leaf
	for d := &ld.body; ld.kind == chunkLeaves; {
		if keep {
			chunk, before := new(leafChunk), last
			for d.Len() > 0 {
				if last = d.leaf(ld.format); d.Err() != nil {
					return d.err()
				}
				chunk.leaves = append(chunk.leaves, last)
			}
			t.leaves = append(t.leaves, chunk)
			ld.checkers.run(func() { chunk.check(servers, before) })
		}
		if err := ld.next(); err != nil {
			return err
		}
	}
	return nil
}

// pages reads on past a table's origins.
func (ld *loader) pages(t *readTable, keep bool) error {
	for d := &ld.body; ld.kind == chunkPages; {
		if keep && d.Len() > 0 {
			chunk := new(pageChunk)
			for d.Len() > 0 {
				page := d.Bytes()
				if len(page) == 0 {
					return t.damaged(errPage)
				}
				chunk.pages = append(chunk.pages, &originNode{page: bytes.Clone(page)})
			}
			t.pages = append(t.pages, chunk)
			ld.checkers.run(chunk.check)
		}
		if err := ld.next(); err != nil {
			return err
		}
	}
	return nil
}

func (t *readTable) damaged(how error) error {
	return fmt.Errorf("%w: table %q: %w", ErrEncoding, t.name, how)
}

// assemble makes the table, once its chunks have been checked.
func (ld *loader) assemble(s *Snapshot, read *readTable) (*Table, error) {
	if !s.Follows(read.name) {
		return skippedTable(read.name, read.digest), nil
	}
	var rows tree
	for _, chunk := range read.leaves {
		if chunk.err != nil {
			return nil, read.damaged(chunk.err)
		}
		rows.growing += chunk.growing
		for _, l := range chunk.leaves {
			_, loose := l.partition(NoPartition)
			rows.sum, rows.count, rows.loose = rows.sum+l.sum, rows.count+int(l.n), rows.loose+loose
			ld.built = append(ld.built, child{l.key(0), node{leaf: l}})
		}
	}
	var pages []*originNode
	var found uint64
	for i, chunk := range read.pages {
		if chunk.err != nil || i > 0 && chunk.pages[0].first <= read.pages[i-1].checks.last {
			return nil, read.damaged(errPage)
		}
		pages, found = append(pages, chunk.pages...), found+chunk.checks.sum
	}
	if found != read.originsSum && !s.bare {
		return nil, fmt.Errorf("%w: the content and URIs of table %q", ErrDigest, read.name)
	}
	rows.root = ld.takeRoot()
	t := newTable(newHeading(read.name, read.settings), rows)
	t.origins = origins{rootOver(pages), read.originsSum}
	if t.digest != read.digest {
		return nil, fmt.Errorf("%w: table %q loaded as %016x, want %016x", ErrDigest, read.name, t.digest, read.digest)
	}
	return t, nil
}
