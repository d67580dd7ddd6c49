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
	// key starts with the sortable values of the order's columns, which end at ordered. A whole
	// row's other columns follow, but only once it has tied with another row.
	key     []byte
	ordered uint32

	group uint32
	text  []byte // a whole row, where it stands in its result
}

// A ranking keeps the first limit of the candidates that it is offered. Once it has that many they
// are a heap with the last on top, so most others cost one comparison and no memory.
type ranking struct {
	kept  []candidate
	next  candidate // the one to be offered, whose key is written in place
	limit int

	keyBytes int // the capacity of all keys, with those past the end of kept, which are reused
	pacer    *pacer
	others   otherColumns
}

func (r *ranking) size() int {
	return cap(r.kept)*int(unsafe.Sizeof(candidate{})) + r.keyBytes + r.others.size()
}

// release lets go of the results.
func (r *ranking) release() {
	for i := range r.kept {
		r.kept[i].text = nil
	}
	r.kept = r.kept[:0]
	r.next.key, r.next.text = r.next.key[:0], nil
}

// addValue adds a sortable value to the next candidate's key. No value's form is the start of
// another's, so flipping its bits reverses its order.
func (r *ranking) addValue(value []byte, downward bool) {
	r.addToKey(&r.next, value)
	if downward {
		flip(r.next.key[len(r.next.key)-len(value):])
	}
}

func (r *ranking) addToKey(c *candidate, more []byte) {
	before := cap(c.key)
	c.key = append(reserve(c.key, len(more), r.pacer), more...)
	r.keyBytes += cap(c.key) - before
}

// offer keeps the next candidate or drops it. Either way, next is then ready for another key.
func (r *ranking) offer() {
	r.next.ordered = uint32(len(r.next.key))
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
	r.next.key = r.next.key[:0]
}

// sorted returns those that were kept, first to last.
func (r *ranking) sorted() []candidate {
	sort.Sort(r)
	slices.Reverse(r.kept)
	return r.kept
}

func (r *ranking) compare(a, b *candidate) int {
	r.pacer.did(lookupCost)
	if order := bytes.Compare(a.key[:a.ordered], b.key[:b.ordered]); order != 0 {
		return order
	}
	// Only whole rows tie. Their spelling comes last, so that the order of replies never decides.
	r.pacer.did(min(len(a.text), len(b.text)))
	return cmp.Or(bytes.Compare(r.tieBreak(a), r.tieBreak(b)), bytes.Compare(a.text, b.text))
}

func (r *ranking) tieBreak(c *candidate) []byte {
	if len(c.key) == int(c.ordered) {
		r.addToKey(c, r.others.sortable(c.text, r.pacer))
	}
	return c.key[c.ordered:]
}

// These serve packages heap and sort, which put the last candidate first. Init and Fix neither push nor pop.

func (r *ranking) Len() int           { return len(r.kept) }
func (r *ranking) Less(i, j int) bool { return r.compare(&r.kept[i], &r.kept[j]) > 0 }
func (r *ranking) Swap(i, j int)      { r.kept[i], r.kept[j] = r.kept[j], r.kept[i] }
func (r *ranking) Push(any)           { panic("merge: a ranking grows only by offer") }
func (r *ranking) Pop() any           { panic("merge: a ranking never shrinks") }
