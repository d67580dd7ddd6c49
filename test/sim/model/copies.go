package model

import (
	"maps"
	"slices"
	"sort"
	"time"
)

// blind is how long the store may take a copy to be there after it has gone: a server's word counts for 3 s, and a leave to unload for 2 s.
// No design has none, since a disk can fail just after its last message.
const blind = 5 * time.Second

// changeTakes bounds the time from a change's start to when routers have it. A growing copy reads on
// meanwhile, and only the rows that it had at the start must have been read by another.
const changeTakes = 7 * time.Second

// Copy is some data on one volume.
type Copy struct {
	Server string
	ID     uint64 // The store's.
	Data   *Data

	loaded    time.Time
	readTo    time.Time // If it is growing.
	served    bool      // Its volume is in a running server.
	servedTo  time.Time // When that last ended.
	destroyed bool
	committed int // How many of its rows it had when its stream was committed.

	listed bool // On its server, in the newest placement.
	// entrusted says that the store answers for it: it has been listed.
	entrusted bool
	mislaid   bool // See [Model.Mislay].
}

// rows returns those that entered by a time and have been read.
func (c *Copy) rows(by time.Time) []*Row {
	rows := c.Data.Rows
	if !c.Data.Growing {
		return rows
	}
	return rows[:sort.Search(len(rows), func(i int) bool { return rows[i].Entered.After(c.readTo) || rows[i].Entered.After(by) })]
}

// Load puts a new copy on a running server.
func (m *Model) Load(server string, id uint64, d *Data) *Copy {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &Copy{Server: server, ID: id, Data: d, loaded: time.Now(), readTo: time.Now(), served: true}
	if d.Growing && len(d.Rows) > 0 && !d.Rows[0].Entered.After(c.readTo) {
		c.readTo = d.Rows[0].Entered.Add(-time.Millisecond)
	}
	if len(d.Rows) > 0 {
		m.copies = append(m.copies, c)
		m.notef("%s loads %v as %d", server, d, id)
	}
	return c
}

// Consume has a growing copy read to the end of its stream.
func (m *Model) Consume(c *Copy) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c.readTo = time.Now()
}

// Read returns a copy's rows, and its progress if it is growing.
func (m *Model) Read(c *Copy) (rows []*Row, progress time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return c.rows(c.readTo), c.readTo
}

// Serve says whether a copy's volume is in a running server.
func (m *Model) Serve(c *Copy, served bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c.serve(served)
}

func (c *Copy) serve(served bool) {
	if c.served {
		c.servedTo = time.Now()
	}
	c.served = served
}

// Destroy loses a copy by a fault, for which the store is not to blame.
func (m *Model) Destroy(c *Copy) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c.serve(false)
	c.destroyed = true
}

// Listed takes in a version's servers of each segment id.
func (m *Model) Listed(version uint64, servers map[uint64][]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if version < m.head {
		return
	}
	m.head = version
	for id := range servers {
		m.listed[id] = time.Now()
	}
	for _, c := range m.copies {
		c.listed = slices.Contains(servers[c.ID], c.Server)
		c.entrusted = c.entrusted || c.listed && c.served
	}
}

// Parting says that the store gave up a copy while no other running server had some of its rows.
// That is right only if nobody wanted them.
type Parting struct {
	How  string
	Copy *Copy
	Rows []*Row
	// Elsewhere is set if a stopped server, or a volume that is away, has them all.
	Elsewhere bool
	// The store decided between these times.
	From, To time.Time
}

// Unload deletes a copy on the store's order.
func (m *Model) Unload(c *Copy) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(c.Data.Rows) > 0 {
		m.notef("%s unloads %v", c.Server, c.Data)
	}
	if !c.mislaid {
		m.record.Unloads = append(m.record.Unloads, Unloaded{c, time.Now(), m.head, m.epoch})
	}
	m.part("an unload", c, m.owed(c, time.Now()), time.Now(), func(other *Copy) bool { return other != c })
	c.served, c.servedTo, c.destroyed = false, time.Time{}, true // The store is not blind to its own order.
}

// Dismiss says that the store has let a server be drained or retired, on a request that was sent at since.
func (m *Model) Dismiss(how, server string, since time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range m.copies {
		if c.Server == server && !c.destroyed && c.loaded.Before(since) {
			m.part(how, c, m.owed(c, since), since, func(other *Copy) bool { return other.Server != server })
		}
	}
}

// Succeed says that the store has replaced growing data, on a request that was sent at since.
func (m *Model) Succeed(old, next *Data, since time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	const reported = time.Second // A server's report of its progress is at most this old.
	sameStream := func(c *Copy) bool { return c.Data.Growing && c.Data.Table == old.Table && c.Data.Name == old.Name }
	for _, c := range m.copies {
		if sameStream(c) && !c.destroyed && c.loaded.Before(since) {
			// Its sealed rows are judged when it is unloaded.
			past := c.rows(since.Add(-reported))
			c.committed = max(c.committed, len(past))
			past = past[min(len(past), len(c.Data.Rows)-len(next.Rows)):]
			m.part("a commit", c, past, since, func(other *Copy) bool { return !sameStream(other) })
		}
	}
}

// owed returns the rows that others must have before a copy is given up, on a request that was sent at since.
func (m *Model) owed(c *Copy, since time.Time) []*Row {
	early := c.rows(slices.MinFunc([]time.Time{since, m.listed[c.ID].Add(-changeTakes)}, time.Time.Compare))
	return c.Data.Rows[:max(len(early), c.committed)]
}

// part records those of some rows of c for which no other copy has stood in since a time.
func (m *Model) part(how string, c *Copy, rows []*Row, since time.Time, standsIn func(*Copy) bool) {
	if !c.entrusted {
		return
	}
	unserved := map[*Row]bool{}
	for _, row := range rows {
		unserved[row] = true
	}
	nowhere := maps.Clone(unserved)
	for _, other := range m.copies {
		served := other.served || other.servedTo.After(since.Add(-blind))
		if !standsIn(other) || other.destroyed && !served {
			continue
		}
		for _, row := range other.rows(time.Now()) {
			delete(nowhere, row)
			if served {
				delete(unserved, row)
			}
		}
	}
	if len(unserved) > 0 {
		rows := slices.SortedFunc(maps.Keys(unserved), func(a, b *Row) int { return a.N - b.N })
		m.record.Partings = append(m.record.Partings, Parting{how, c, rows, len(nowhere) == 0, since, time.Now()})
	}
}

// Heirs returns the servers that have rows of a copy which is no longer listed, and the servers of such copies.
// A fault of the first and a retirement of the second are the likeliest to cost rows.
func (m *Model) Heirs() (heirs, leavers []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	leaving := map[*Row]bool{}
	for _, c := range m.copies {
		if !c.destroyed && !c.listed {
			leaving[c.Data.Rows[0]] = true
			leavers = append(leavers, c.Server)
		}
	}
	for _, c := range m.copies {
		if c.served && c.listed && leaving[c.Data.Rows[0]] {
			heirs = append(heirs, c.Server)
		}
	}
	return heirs, leavers
}
