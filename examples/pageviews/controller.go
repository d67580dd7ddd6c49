package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
)

const (
	partitions = 4
	copies     = 2
	bucket     = 60_000 // A segment covers one minute of one partition.
)

// controller decides where segments go. It never talks to a server: the store
// has them load, and makes a change take effect only once they have.
type controller struct {
	options
	segments []client.Segment // Of the table.
	replicas map[string]int   // Of any table, for each server that is up.
}

// control makes a command that works out one change, and commits it.
func control(decide func(*controller) ([]client.Op, error)) func(context.Context, options) error {
	return func(ctx context.Context, o options) error {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		store, c := &client.Store{URLs: o.stores}, &controller{options: o, replicas: map[string]int{}}
		version, err := c.read(ctx, store)
		if err != nil {
			return err
		}
		ops, err := decide(c)
		if err != nil || len(ops) == 0 {
			return err
		}
		// IfVersion keeps two controllers from acting on the same segments.
		if version, err = store.Apply(ctx, client.Change{Ops: ops, IfVersion: &version}); err == nil {
			fmt.Printf("%d ops, in effect at version %d\n", len(ops), version)
		}
		return err
	}
}

func (c *controller) read(ctx context.Context, store *client.Store) (version uint64, err error) {
	servers, err := store.Servers(ctx, nil)
	if err != nil {
		return 0, err
	}
	defer servers.Close()
	for s, err := range servers.All() {
		if err != nil {
			return 0, err
		}
		if s.State == client.Up {
			c.replicas[s.Name] = 0
		}
	}
	if len(c.replicas) < copies {
		return 0, fmt.Errorf("%d servers are up, and a segment needs %d", len(c.replicas), copies)
	}
	segments, err := store.Placement(ctx, nil)
	if err != nil {
		return 0, err
	}
	defer segments.Close()
	for s, err := range segments.All() {
		if err != nil {
			return 0, err
		}
		if s.Table == c.table {
			c.segments = append(c.segments, s)
		}
		for _, server := range s.Replicas {
			if _, up := c.replicas[server]; up {
				c.replicas[server]++
			}
		}
	}
	return segments.Version, nil
}

// byLoad lists the servers that are up, emptiest first.
func (c *controller) byLoad() []string {
	return slices.SortedFunc(maps.Keys(c.replicas), func(a, b string) int {
		return cmp.Or(cmp.Compare(c.replicas[a], c.replicas[b]), cmp.Compare(a, b))
	})
}

// slot is the minute and partition of a segment.
type slot struct {
	start     int64
	partition int32
}

// publish puts views in the archive, under a name never used before.
func (c *controller) publish(at slot, views []view) (client.Segment, error) {
	s := client.Segment{
		Name:  fmt.Sprintf("%s_%d_%d_%.8s", c.table, at.partition, at.start, rand.Text()),
		Start: &at.start, End: new(at.start + bucket), Partition: &at.partition,
		Rows: int64(len(views)), Replicas: c.byLoad()[:copies],
	}
	for _, server := range s.Replicas {
		c.replicas[server]++
	}
	return s, (&segment{Views: views}).write(c.archive.path(c.table, s.Name))
}

func ingest(c *controller) (ops []client.Op, _ error) {
	slots := map[slot][]view{}
	in := json.NewDecoder(os.Stdin)
	in.DisallowUnknownFields()
	for n := 1; ; n++ {
		var v view
		if err := in.Decode(&v); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("view %d: %w", n, err)
		} else if v.Time <= 0 {
			return nil, fmt.Errorf("view %d has no time", n)
		}
		at := slot{v.Time - v.Time%bucket, int32(v.User % partitions)}
		slots[at] = append(slots[at], v)
	}
	for at, views := range slots {
		s, err := c.publish(at, views)
		if err != nil {
			return nil, err
		}
		s.Table = c.table
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: s})
	}
	return ops, nil
}

// compact uses replace, so no query sees a view twice or not at all.
func compact(c *controller) (ops []client.Op, _ error) {
	slots := map[slot][]string{}
	for _, s := range c.segments {
		if s.Start != nil && s.Partition != nil {
			at := slot{*s.Start, *s.Partition}
			slots[at] = append(slots[at], s.Name)
		}
	}
	for at, names := range slots {
		if len(names) == 1 {
			continue
		}
		var views []view
		for _, name := range names {
			old, err := readSegment(c.archive.path(c.table, name))
			if err != nil {
				return nil, err
			}
			views = append(views, old.Views...)
		}
		merged, err := c.publish(at, views)
		if err != nil {
			return nil, err
		}
		ops = append(ops, client.Op{Op: client.OpReplace, Segment: client.Segment{Table: c.table}, Drop: names, Add: []client.Segment{merged}})
	}
	return ops, nil
}

func rebalance(c *controller) (ops []client.Op, _ error) {
	for _, s := range c.segments {
		servers := c.byLoad()
		to, from := servers[0], servers[len(servers)-1]
		if c.replicas[from] > c.replicas[to]+1 && slices.Contains(s.Replicas, from) && !slices.Contains(slices.Concat(s.Replicas, s.Offline), to) {
			c.replicas[from]--
			c.replicas[to]++
			ops = append(ops, client.Op{Op: client.OpMove, Segment: client.Segment{Table: c.table, Name: s.Name}, From: from, To: to})
		}
	}
	return ops, nil
}
