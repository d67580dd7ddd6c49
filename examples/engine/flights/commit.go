package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
)

const (
	commitEvery  = 3 * time.Second
	compactEvery = 3 // commits
)

// A committer is the one writer of a partition's segments: sealed ones, and then one that is growing.
type committer struct {
	part    int
	servers []string
	store   *client.Store
	data    *data
	stream  *stream

	mu                   sync.Mutex // Held through each change.
	sealed               []span
	from                 mark // Where the growing segment begins.
	commits, compactions int
}

// A span is a sealed segment. It has the partition's flights with ids in a half-open range.
type span struct {
	name     string
	from, to int64
}

func (c *committer) growing(from mark) client.Segment {
	return client.Segment{
		Name: fmt.Sprintf("%d-from-%d", c.part, from.rows), Partition: new(int32(c.part)), Replicas: c.servers,
		Growing: true, URI: fmt.Sprintf("%s#%d", streamFile(c.part), from.offsets[c.part]),
	}
}

func (c *committer) span(from, to int64) span {
	return span{fmt.Sprintf("%d-from-%d-to-%d", c.part, from, to), from, to}
}

// rows is SQL for a span's flights.
func (c *committer) rows(s span) string {
	return fmt.Sprintf("FROM stream WHERE part = %d AND id >= %d AND id < %d", c.part, s.from, s.to)
}

// seal writes rows as a segment. Its range is that of the rows' own times, so that late ones are found.
func (c *committer) seal(name, rows string) (client.Segment, error) {
	segment, err := c.data.write(name, rows)
	if err != nil {
		return segment, err
	}
	segment.Table, segment.Partition, segment.Replicas = "", new(int32(c.part)), c.servers
	return segment, c.data.db.QueryRow(`SELECT min(time), max(time) + 1 FROM (`+rows+`)`).Scan(&segment.Start, &segment.End)
}

func (c *committer) replace(ctx context.Context, drop []string, add ...client.Segment) (version uint64, err error) {
	op := client.Op{Op: client.OpReplace, Drop: drop, Add: add}
	op.Table = table
	return c.store.Apply(ctx, client.Change{Ops: []client.Op{op}})
}

// commit swaps the growing segment for a sealed one and its successor, which meet at the stream's end.
func (c *committer) commit(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	end := c.stream.end()
	if end.offsets[c.part] == c.from.offsets[c.part] {
		return nil
	}
	s := c.span(c.from.rows, end.rows)
	sealed, err := c.seal(s.name, c.rows(s))
	if err != nil {
		return err
	}
	if _, err = c.replace(ctx, []string{c.growing(c.from).Name}, sealed, c.growing(end)); err != nil {
		return err
	}
	c.sealed, c.from = append(c.sealed, s), end
	if c.commits++; c.commits%compactEvery == 0 {
		return c.compact(ctx)
	}
	return nil
}

// compact makes one segment of the latest sealed ones.
func (c *committer) compact(ctx context.Context) error {
	first := len(c.sealed) - compactEvery
	s := c.span(c.sealed[first].from, c.from.rows)
	merged, err := c.seal(s.name, c.rows(s))
	if err != nil {
		return err
	}
	var drop []string
	for _, old := range c.sealed[first:] {
		drop = append(drop, old.name)
	}
	c.sealed = append(c.sealed[:first], s)
	c.compactions++
	_, err = c.replace(ctx, drop, merged)
	return err
}

// plant rewrites the sealed segment that has a flight, so that it has that many copies of it.
func (c *committer) plant(ctx context.Context, id int64, copies int) (version uint64, err error) {
	s := c.sealed[slices.IndexFunc(c.sealed, func(s span) bool { return id < s.to })]
	segment, err := c.seal(s.name, fmt.Sprintf("%s AND id != %d UNION ALL SELECT stream.* FROM stream, range(%d) WHERE id = %[2]d", c.rows(s), id, copies))
	if err != nil {
		return 0, err
	}
	return c.replace(ctx, []string{s.name}, segment)
}
