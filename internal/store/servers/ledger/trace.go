package ledger

import (
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/placement"
)

// maxDepth is how many links of a chain are followed by recursion. Each takes about 2 KiB of stack.
var maxDepth = 256

// tracer works something out once for each list of successors, from the same for later lists.
//
// A short chain is followed from its start, so that a question reads only what bears on it. A lease can keep a chain
// that no stack would hold. So past maxDepth it takes all later lists, the newest first, and each finds its own later ones done.
type tracer[T any] struct {
	snapshot *placement.Snapshot
	// work may call [tracer.of] only for later versions.
	work  func(placement.Version) T
	known map[placement.Version]T
	depth int
	// unswept has the versions of the lists that no sweep has reached, in order. It is nil until the first.
	unswept []placement.Version
}

func newTracer[T any](snapshot *placement.Snapshot, work func(placement.Version) T) *tracer[T] {
	return &tracer[T]{snapshot: snapshot, work: work, known: map[placement.Version]T{}}
}

func (t *tracer[T]) of(version placement.Version) T {
	if result, known := t.known[version]; known {
		return result
	}
	if t.depth == maxDepth {
		t.sweepAfter(version)
	}
	t.depth++
	result := t.work(version)
	t.depth--
	t.known[version] = result
	return result
}

func (t *tracer[T]) sweepAfter(version placement.Version) {
	if t.unswept == nil {
		t.unswept = []placement.Version{}
		for v := range lists(t.snapshot) {
			t.unswept = append(t.unswept, v)
		}
		slices.Sort(t.unswept)
	}
	t.depth++
	for last := len(t.unswept) - 1; last >= 0 && t.unswept[last] > version; last-- {
		t.of(t.unswept[last])
		t.unswept = t.unswept[:last]
	}
	t.depth--
}

// lists yields every list of successors, still encoded, by its version.
func lists(s *placement.Snapshot) iter.Seq2[placement.Version, string] {
	return func(yield func(placement.Version, string) bool) {
		for key, value := range s.Facts(successorsPrefix) {
			version, err := strconv.ParseUint(strings.TrimPrefix(key, successorsPrefix), 10, 64)
			must(err)
			if !yield(version, value) {
				return
			}
		}
	}
}
