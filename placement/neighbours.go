package placement

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
)

// Backward yields the segments of one partition that start at or before a time,
// the last first. It costs one descent of the tree, plus those that it yields.
// Content, URI and DataDigest are not filled in.
//
// Internal use only.
func (t *Table) Backward(partition int32, start int64) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		if t.Len() > 0 {
			t.root.backward(key{start, math.MaxUint64, partition}, yield)
		}
	}
}

// backward reports whether earlier rows are wanted too.
func (b *branch) backward(from key, yield func(Segment) bool) bool {
	for i := b.route(from); i >= 0; i-- {
		kid := b.kid(i)
		if kid.leaf != nil && !kid.leaf.backward(from, yield) || kid.leaf == nil && !kid.branch.backward(from, yield) {
			return false
		}
	}
	return true
}

func (l *leaf) backward(from key, yield func(Segment) bool) bool {
	end, found := l.find(from)
	if found {
		end++
	}
	c := l.cursor()
	for i := end - 1; i >= 0; i-- {
		if l.key(i).partition != from.partition {
			return false
		}
		name, _ := c.appendName(nil, i)
		if !yield(l.segment(i, string(name))) {
			return false
		}
	}
	return true
}

// SomeServers returns, ascending, the servers that list so many segments drawn at
// random, which costs a descent of the tree for each. A small table is read whole.
//
// Internal use only.
func (t *Table) SomeServers(random *rand.Rand, segments int) (ids []ServerID) {
	var room [8]slot
	add := func(l *leaf, row int) {
		for _, v := range l.appendSlots(room[:0], row) {
			ids = append(ids, v.server())
		}
	}
	switch {
	case t.Len() == 0:
	case t.Len() <= segments:
		t.root.eachLeaf(func(l *leaf) bool {
			for row := range int(l.n) {
				add(l, row)
			}
			return true
		})
	default:
		for range segments {
			n := node{branch: t.root}
			for n.leaf == nil {
				n = n.branch.kid(random.IntN(n.branch.size()))
			}
			add(n.leaf, random.IntN(int(n.leaf.n)))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
