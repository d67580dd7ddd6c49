package merge

import (
	"bytes"
	"hash/maphash"
	"runtime"
	"unsafe"
)

// groups holds the merged rows, in flat arrays with no pointers for the collector to follow.
//
// A group is a run of cells, and is known by where that starts. The first is its key: the sortable
// forms of its by columns, end to end. Its sums and extremes follow, so that one cache miss brings most of it.
type groups struct {
	seed   maphash.Seed
	table  []entry // open addressing by key
	spare  []entry // the table before, to grow into in the next merge
	count  int
	width  int // the cells of a group
	cells  []cell
	values []byte // what those of formSortable point into
	long   []longSum
	wide   [][wideLimbs]int64
}

// An entry has a key's hash, so that a search seldom reads another key, and growth reads none.
type entry struct {
	hash  uint32 // never 0, except in a free place
	group uint32
}

const (
	smallestTable = 128
	cellSize      = int(unsafe.Sizeof(cell{}))
	// cachedGroups is about as many as the processor's nearer caches hold.
	cachedGroups = 8192
)

func (g *groups) reset(width int) {
	if g.table == nil {
		g.seed = maphash.MakeSeed()
		g.table = make([]entry, smallestTable)
	}
	g.table = g.table[:smallestTable]
	clear(g.table)
	g.count, g.width = 0, width
	g.cells, g.values, g.long, g.wide = g.cells[:0], g.values[:0], g.long[:0], g.wide[:0]
}

// size is the bytes in use, with those that sorting will need.
func (g *groups) size() int {
	return 8*len(g.table) + (cellSize*g.width+sortBytes)*g.count + len(g.values) +
		int(unsafe.Sizeof(longSum{}))*len(g.long) + 8*wideLimbs*len(g.wide)
}

func (g *groups) key(group uint32) []byte { return g.cells[group].in(g.values) }

func (g *groups) keep(value []byte, p *pacer) cell {
	start := len(g.values)
	g.values = append(reserve(g.values, len(value), p), value...)
	return placed(formSortable, start, len(g.values))
}

func (g *groups) hash(key []byte) uint32 { return uint32(maphash.Bytes(g.seed, key)) | 1<<31 }

// find returns the group with this key, which it adds if there is none.
func (g *groups) find(key []byte, hash uint32, p *pacer) uint32 {
	mask := uint32(len(g.table) - 1)
	for place := hash & mask; ; place = (place + 1) & mask {
		switch e := g.table[place]; {
		case e.hash == hash && bytes.Equal(g.key(e.group), key):
			return e.group
		case e.hash == 0:
			group := uint32(len(g.cells))
			g.table[place] = entry{hash, group}
			g.add(key, p)
			return group
		}
	}
}

func (g *groups) add(key []byte, p *pacer) {
	g.cells = append(reserve(g.cells, g.width, p), g.keep(key, p))
	for range g.width - 1 {
		g.cells = append(g.cells, cell{})
	}
	// A search that goes past its first place is a branch mispredicted. While the table is in
	// the cache that is most of its cost, so it is kept emptier then.
	switch g.count++; {
	case len(g.table) < cachedGroups && 8*g.count > len(g.table):
		g.grow(4, p)
	case 2*g.count > len(g.table):
		g.grow(2, p)
	}
}

func (g *groups) grow(times int, p *pacer) {
	table := extend(g.spare[:0], times*len(g.table), p)
	mask := uint32(len(table) - 1)
	for _, e := range g.table {
		if e.hash == 0 {
			continue
		}
		place := e.hash & mask
		for table[place].hash != 0 {
			place = (place + 1) & mask
		}
		table[place] = e
		p.did(lookupCost)
	}
	g.table, g.spare = table, g.table
}

// prefetchHashes brings what a search for each hash will read into the cache. A search is three
// misses, of which each waits for the last. Here each kind is taken for all the searches at once.
func (g *groups) prefetchHashes(hashes []uint32) {
	var sum uint32
	mask := uint32(len(g.table) - 1)
	for _, hash := range hashes {
		sum += g.table[hash&mask].hash
	}
	runtime.KeepAlive(sum)
	var likely [batchRows]uint32
	for i, hash := range hashes {
		place := hash & mask
		for g.table[place].hash != hash && g.table[place].hash != 0 {
			place = (place + 1) & mask
		}
		likely[i] = g.table[place].group
	}
	g.prefetch(likely[:len(hashes)])
}

// prefetch brings some groups and their keys into the cache.
func (g *groups) prefetch(some []uint32) {
	var sum byte
	for _, group := range some {
		sum += g.cells[group].scale + g.cells[int(group)+g.width-1].scale
	}
	for _, group := range some {
		if key := g.key(group); len(key) > 0 {
			sum += key[0] + key[len(key)-1]
		}
	}
	runtime.KeepAlive(sum)
}
