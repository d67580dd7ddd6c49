package gen

import (
	"slices"

	"github.com/tidemark/tidemark/client"
)

// Each op here reports false, and changes nothing, if the pool has nothing to suit it.

// fresh makes a new segment in the table's recent hours.
func (c *churner) fresh(p *pool, partition int) client.Segment {
	start := Now - 1 - c.r.Int64N(recentSlots/2*p.span)
	s := p.build(mix(c.salt, c.r.Uint64()), partition, p.sequence, start, start+1+c.r.Int64N(p.span))
	p.sequence++
	if i := slices.Index(s.Replicas, c.resting); i >= 0 {
		if other, ok := c.otherServer(p, s); ok {
			s.Replicas[i] = other
		}
	}
	return s
}

func (c *churner) otherServer(p *pool, s client.Segment) (string, bool) {
	for range 16 {
		if server := p.servers[c.r.IntN(len(p.servers))]; server != c.resting && !slices.Contains(s.Replicas, server) {
			return server, true
		}
	}
	return "", false
}

func (c *churner) add(p *pool) (client.Op, bool) {
	if p.crowded() && c.allows(client.OpDrop) {
		return client.Op{}, false
	}
	s := c.fresh(p, c.r.IntN(p.partitions))
	p.young.add(s)
	if c.Picks {
		s.Replicas = nil
	}
	return client.Op{Op: client.OpAdd, Segment: s}, true
}

// put opens a growing segment, adds rows to one, or seals it.
func (c *churner) put(p *pool) (client.Op, bool) {
	s, ok := p.growing.take(c.r)
	switch {
	case !ok && p.crowded():
		return client.Op{}, false
	case !ok:
		s = c.fresh(p, c.r.IntN(p.partitions))
		s.End, s.Rows = nil, 0
	case c.r.IntN(3) == 0:
		s.End = new(*s.Start + 1 + c.r.Int64N(p.span))
	}
	s.Rows += 1 + c.r.Int64N(100_000)
	if s.End == nil {
		p.growing.add(s)
	} else {
		p.young.add(s)
	}
	return client.Op{Op: client.OpPut, Segment: s}, true
}

// move shifts one replica. With replica groups it later moves back, or the
// groups would dissolve.
func (c *churner) move(p *pool) (client.Op, bool) {
	from := p.any(c.r)
	s, ok := from.take(c.r)
	if !ok {
		return client.Op{}, false
	}
	to, ok := c.otherServer(p, s)
	if !ok {
		from.add(s)
		return client.Op{}, false
	}
	i := c.r.IntN(len(s.Replicas))
	op := client.Op{Op: client.OpMove, Segment: ref(s), From: s.Replicas[i], To: to}
	if p.shape.grouped() {
		c.postpone(client.Op{Op: client.OpMove, Segment: ref(s), From: to, To: op.From}, func() { from.add(s) })
	} else {
		s.Replicas = slices.Clone(s.Replicas)
		s.Replicas[i] = to
		from.add(s)
	}
	return op, true
}

func (c *churner) drop(p *pool) (client.Op, bool) {
	from := &p.young
	if !p.crowded() && p.droppable > 0 && c.r.IntN(2) == 0 {
		from = &p.old
		p.droppable--
	}
	s, ok := from.take(c.r)
	return client.Op{Op: client.OpDrop, Segment: ref(s)}, ok
}

// replace compacts a few young segments into one, or refreshes some others.
func (c *churner) replace(p *pool) (client.Op, bool) {
	if len(p.young) < 4 || c.r.IntN(2) == 0 {
		return c.refresh(p, p.any(c.r), 1+c.r.IntN(4))
	}
	merged := c.fresh(p, c.r.IntN(p.partitions))
	op := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: p.name}}
	merged.Rows = 0
	for range 2 + c.r.IntN(3) {
		s, _ := p.young.take(c.r)
		op.Drop = append(op.Drop, s.Name)
		merged.Rows += s.Rows
		merged.Start, merged.End = new(min(*merged.Start, *s.Start)), new(max(*merged.End, *s.End))
	}
	p.young.add(merged)
	merged.Table = ""
	op.Add = []client.Segment{merged}
	return op, true
}

// refresh replaces up to n segments with new content under the same names.
func (c *churner) refresh(p *pool, from *bag, n int) (client.Op, bool) {
	op := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: p.name}}
	var taken bag
	for range min(n, len(*from)) {
		s, _ := from.take(c.r)
		if (s.Start == nil) == (s.End == nil) && !slices.Contains(s.Replicas, c.resting) {
			s.Rows += 1 + c.r.Int64N(1000)
			op.Drop, op.Add = append(op.Drop, s.Name), append(op.Add, s)
			op.Add[len(op.Add)-1].Table = ""
		}
		taken.add(s)
	}
	from.add(taken...)
	return op, len(op.Add) > 0
}

// replica takes one replica offline for a while. Two must remain, since
// maintenance may take a server down meanwhile.
func (c *churner) replica(p *pool) (client.Op, bool) {
	from := p.any(c.r)
	s, ok := from.take(c.r)
	if !ok {
		return client.Op{}, false
	}
	if len(s.Replicas) < 3 {
		from.add(s)
		return client.Op{}, false
	}
	op := client.Op{Op: client.OpReplica, Segment: ref(s), Server: s.Replicas[c.r.IntN(len(s.Replicas))], State: client.Online}
	c.postpone(op, func() { from.add(s) })
	op.State = client.Offline
	return op, true
}

func ref(s client.Segment) client.Segment { return client.Segment{Table: s.Table, Name: s.Name} }
