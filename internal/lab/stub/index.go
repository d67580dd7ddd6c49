package stub

import (
	"math/bits"
	"sync/atomic"
)

// index finds replicas by id. Queries read it with no lock while one writer
// adds to it. It is an open-addressed table without pointers, so an id costs
// about one cache miss and the collector has nothing to scan.
//
// A slot is never given to another id: an unloaded replica stays as a tombstone
// until the whole index is rebuilt.
type index struct {
	slots []slot
	used  int // Slots with an id, tombstones included.
	live  int
}

// slot is 32 bytes, so it never straddles a cache line. Rows and checksum are
// written once, before key is published.
type slot struct {
	key      atomic.Uint64 // The id plus one; zero is a free slot.
	rows     uint64
	checksum uint64
	// place is the offset of the replica's record in the journal, negated once
	// it is unloaded.
	place atomic.Int64
}

// growingBit marks, in a slot's rows, a growing replica.
const growingBit = 1 << 63

func newIndex(replicas int) *index { return &index{slots: make([]slot, 2*replicas+64)} }

// fits reports whether n more ids keep the table at most three quarters full.
func (x *index) fits(n int) bool { return 4*(x.used+n) <= 3*len(x.slots) }

// home is the first slot to try for id. Fibonacci hashing spreads consecutive
// ids evenly, but a server's share of them often has a stride, so it mixes first.
func (x *index) home(id uint64) uint64 {
	hash := id * 0x9e3779b97f4a7c15
	i, _ := bits.Mul64((hash^hash>>32)*0x9e3779b97f4a7c15, uint64(len(x.slots)))
	return i
}

// prefetch starts every id's cache miss at once. Probing branches on what it
// loads, so by itself it takes the misses nearly one after another.
func (x *index) prefetch(ids []uint64) {
	for _, id := range ids {
		x.slots[x.home(id)].key.Load()
	}
}

// probe returns id's slot, or else the free slot where it would go.
func (x *index) probe(id uint64) (_ *slot, found bool) {
	i := x.home(id)
	for {
		s := &x.slots[i]
		if key := s.key.Load(); key == 0 || key == id+1 {
			return s, key != 0
		}
		if i++; i == uint64(len(x.slots)) {
			i = 0
		}
	}
}

// held returns id's slot if the replica is loaded, or nil.
func (x *index) held(id uint64) *slot {
	if s, found := x.probe(id); found && s.place.Load() > 0 {
		return s
	}
	return nil
}

// put needs an index that fits one more.
func (x *index) put(id, rows, checksum uint64, place int64) {
	s, found := x.probe(id)
	if s.place.Swap(place) <= 0 {
		x.live++
	}
	if !found {
		s.rows, s.checksum = rows, checksum
		s.key.Store(id + 1)
		x.used++
	}
}

func (x *index) remove(id uint64) {
	if s := x.held(id); s != nil {
		s.place.Store(-s.place.Load())
		x.live--
	}
}

// all yields the id and slot of each loaded replica.
func (x *index) all(yield func(uint64, *slot) bool) {
	for i := range x.slots {
		s := &x.slots[i]
		if key := s.key.Load(); key != 0 && s.place.Load() > 0 && !yield(key-1, s) {
			return
		}
	}
}

// withRoom returns x, or a rebuilt copy of it, that fits n more ids.
func (x *index) withRoom(n int) *index {
	if x.fits(n) {
		return x
	}
	return x.rebuilt(n)
}

// rebuilt returns a copy of x without tombstones, that fits n more ids.
func (x *index) rebuilt(n int) *index {
	next := newIndex(x.live + n)
	for id, s := range x.all {
		next.put(id, s.rows, s.checksum, s.place.Load())
	}
	return next
}
