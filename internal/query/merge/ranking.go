package merge

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"sort"
	"unsafe"
)

// A candidate is a group or a whole row that may be in the result.
type candidate struct {
	// bytes has the sortable values of the order's columns, up to ordered, and then a whole row's JSON, up
	// to written. Its other columns follow, but only once it has tied with another row.
	bytes            []byte
	ordered, written uint32

	first cell // the first of those values, which is of use only if it is short
	group uint32
}

func (c *candidate) key() []byte  { return c.bytes[:c.ordered] }
func (c *candidate) text() []byte { return c.bytes[c.ordered:c.written] }

// A ranking keeps the first limit of the candidates that it is offered. Once it has that many they
// are a heap with the last on top, so most others cost one comparison and no memory.
type ranking struct {
	kept  []candidate
	next  candidate // the one that is offered, in the memory of the last to be dropped
	limit int

	keyBytes int // the capacity of all their bytes, with those past the end of kept, which are reused
	pacer    *pacer
	others   otherColumns
}

func (r *ranking) size() int {
	return cap(r.kept)*int(unsafe.Sizeof(candidate{})) + r.keyBytes + r.others.size()
}

// rulesOut reports whether a row is too late to be kept, if that shows quickly from its first value.
func (r *ranking) rulesOut(first cell, downward bool) bool {
	if len(r.kept) < r.limit {
		return false
	}
	order, known := compareShort(first, r.kept[0].first)
	return known && order != 0 && (order < 0) == downward
}

// mayKeep reports whether a row with this key is worth offering.
func (r *ranking) mayKeep(key []byte) bool {
	return len(r.kept) < r.limit || bytes.Compare(key, r.kept[0].key()) <= 0
}

func (r *ranking) addBytes(c *candidate, some, more []byte) {
	before := cap(c.bytes)
	c.bytes = append(append(reserve(c.bytes, len(some)+len(more), r.pacer), some...), more...)
	r.keyBytes += cap(c.bytes) - before
}

// offer keeps a copy of a group's key or of a whole row, unless the limit's worth come before it.
func (r *ranking) offer(first cell, key, text []byte, group uint32) {
	r.next = candidate{r.next.bytes[:0], uint32(len(key)), uint32(len(key) + len(text)), first, group}
	r.addBytes(&r.next, key, text)
	r.pacer.did(len(text))
	switch n := len(r.kept); {
	case n < r.limit:
		r.kept = reserve(r.kept, 1, r.pacer)[:n+1]
		r.kept[n], r.next = r.next, r.kept[n]
		if len(r.kept) == r.limit {
			heap.Init(r)
		}
	case r.compare(&r.next, &r.kept[0]) < 0:
		r.kept[0], r.next = r.next, r.kept[0]
		heap.Fix(r, 0)
	}
}

// sorted returns those that were kept, first to last.
func (r *ranking) sorted() []candidate {
	sort.Sort(r)
	slices.Reverse(r.kept)
	return r.kept
}

func (r *ranking) compare(a, b *candidate) int {
	r.pacer.did(lookupCost)
	if order := bytes.Compare(a.key(), b.key()); order != 0 {
		return order
	}
	// Only whole rows tie. Their spelling comes last, so that the order of replies never decides.
	r.pacer.did(min(len(a.text()), len(b.text())))
	return cmp.Or(bytes.Compare(r.tieBreak(a), r.tieBreak(b)), bytes.Compare(a.text(), b.text()))
}

func (r *ranking) tieBreak(c *candidate) []byte {
	if len(c.bytes) == int(c.written) {
		r.addBytes(c, r.others.sortable(c.text(), r.pacer), nil)
	}
	return c.bytes[c.written:]
}

// These serve packages heap and sort, which put the last candidate first. Init and Fix neither push nor pop.

func (r *ranking) Len() int           { return len(r.kept) }
func (r *ranking) Less(i, j int) bool { return r.compare(&r.kept[i], &r.kept[j]) > 0 }
func (r *ranking) Swap(i, j int)      { r.kept[i], r.kept[j] = r.kept[j], r.kept[i] }
func (r *ranking) Push(any)           { panic("merge: a ranking grows only by offer") }
func (r *ranking) Pop() any           { panic("merge: a ranking never shrinks") }
