package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// Each partition of the stream gets one row a millisecond, so a row's offset is the time at which it entered.
// Its own time is an hour earlier: every row is late.
const (
	clicks = "clicks"

	streamPartitions = 3
	maxLag           = 2 * time.Second
)

// stretch is what an engine read of one segment: the rows from one offset up to, but without, another.
type stretch struct {
	Partition, From, To int64
	Progress            int64         // 0 if the segment is sealed
	Server              string        // that read it
	Segment             string        // in which
	At                  time.Duration // when, since the recorder started
}

// stall is a time in which a server's growing replicas took no rows.
type stall struct {
	span
	Server string
}

// A segment's uri is its first offset.
func firstOffset(l line) int64 {
	offset, _ := strconv.ParseInt(l.URI, 10, 64)
	return offset
}

// offsets turns a range of rows' own times into one of offsets.
func offsets(start, end *int64) (from, to int64) {
	from, to = 0, math.MaxInt64
	if start != nil {
		from = *start + hour
	}
	if end != nil {
		to = *end + hour
	}
	return from, to
}

// progress is how far a server has read. Each is behind by a little of its own. The caller holds the lock.
func (e *engines) progress(server string) int64 {
	now, stalled := e.stalled[server]
	if !stalled {
		now = time.Now()
	}
	return now.UnixMilli() - 30*int64(server[len(server)-1]-'0')
}

// readStream returns the reply to a query of the stream's segments.
func (e *engines) readStream(server string, found []*segment, start, end *int64) map[string]any {
	e.mu.Lock()
	progress := e.progress(server)
	e.mu.Unlock()
	from, to := offsets(start, end)
	reply, read := map[string]any{}, []stretch{}
	for _, s := range found {
		got := stretch{Partition: *s.Partition, From: max(from, firstOffset(s.line)), Server: server, Segment: s.Segment, At: time.Since(started)}
		if s.Growing {
			got.To, got.Progress, reply["progress"] = min(to, progress+1), progress, progress
		} else {
			got.To = min(to, *s.End+hour)
		}
		read = append(read, got)
	}
	reply["result"] = read
	return reply
}

// stall stops one server's consumers, often for long enough that its replicas must go offline.
func (c *clients) stall(rng *rand.Rand, e *engines, server string) {
	s := stall{span{From: c.now()}, server}
	resume := e.halt(server)
	time.Sleep(pick(rng, []time.Duration{maxLag / 4, 2 * maxLag, 4 * maxLag}))
	resume()
	s.To = c.now()
	keep(c.record, &c.record.Stalls, s)
}

// streamLine gives a growing segment if to is 0.
func streamLine(rng *rand.Rand, partition, from, to int64) line {
	l := line{key: key{Segment: fmt.Sprint("p", partition, "-", from, "-", to)}, Partition: &partition, URI: fmt.Sprint(from), Growing: to == 0}
	if !l.Growing {
		l.Start, l.End, l.Rows = new(from-hour), new(to-hour), to-from
	}
	for _, server := range rng.Perm(servers)[:2+rng.IntN(2)] {
		l.Replicas = append(l.Replicas, serverName(server))
	}
	return l
}

// ingestStream commits, compacts or moves in one partition, whose segments are in order with the growing one last.
func (c *clients) ingestStream(rng *rand.Rand, lines []line) []line {
	last := len(lines) - 1
	growing := lines[last]
	o := op{Op: "replace", line: line{key: key{Table: clicks}}}
	var next []line
	switch n := rng.IntN(4); {
	case n == 0:
		o = op{Op: "move", line: line{key: key{clicks, growing.Segment}}, From: pick(rng, growing.Replicas), To: elsewhere(rng, growing)}
		moved := growing.without(o.From)
		moved.Replicas = append(moved.Replicas, o.To)
		next = append(slices.Clone(lines[:last]), moved)
	case n == 1 && last >= 2:
		i := rng.IntN(last - 1)
		o.Drop = []string{lines[i].Segment, lines[i+1].Segment}
		o.Add = []line{streamLine(rng, *growing.Partition, firstOffset(lines[i]), firstOffset(lines[i+2]))}
		next = slices.Concat(lines[:i], o.Add, lines[i+2:])
	default:
		offset := max(firstOffset(growing)+1, time.Now().UnixMilli()-rng.Int64N(300))
		o.Drop = []string{growing.Segment}
		o.Add = []line{streamLine(rng, *growing.Partition, firstOffset(growing), offset), streamLine(rng, *growing.Partition, offset, 0)}
		next = slices.Concat(lines[:last], o.Add)
	}
	if c.commit(rng, change{Ops: []op{o}}) {
		return next
	}
	return lines
}

// streamQuery asks for a range around the newest rows' own times.
func streamQuery(rng *rand.Rand) query {
	q := query{Table: clicks, AllowPartial: rng.IntN(2) == 0}
	newest := time.Now().UnixMilli() - hour
	if rng.IntN(2) == 0 {
		q.Start = new(newest - 2000 - rng.Int64N(5000))
	}
	if rng.IntN(3) == 0 {
		q.End = new(newest + 1000 - rng.Int64N(3000))
	}
	if rng.IntN(2) == 0 {
		q.Partitions = []int64{rng.Int64N(streamPartitions)}
	}
	return q
}
