package ledger

import (
	"iter"
	"math"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// maxNamesakes is how many entries a name can have, or one of them can have taken in, before it is crowded.
var maxNamesakes = 64

// markCrowds finds the names whose entries must go oldest first.
//
// An entry that goes hands its Ends to every earlier one of its name. If half of n went, the rest would hold n*n/8 versions.
// So under a crowded name, one with no copy left stays until the earlier ones have none either. It says the same where it is.
func markCrowds(all []*revised) {
	hasMany := func(e *revised) bool { return len(e.NameEnds) > maxNamesakes }
	for namesakes := range byName(all) {
		if namesakes[0].IsRange() || len(namesakes) <= maxNamesakes && !slices.ContainsFunc(namesakes, hasMany) {
			continue
		}
		for _, e := range namesakes {
			e.crowded = true
		}
	}
}

// byName divides entries that are in the order of their keys.
func byName(all []*revised) iter.Seq[[]*revised] {
	return func(yield func([]*revised) bool) {
		for rest := all; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].Name == rest[0].Name && rest[n].Table == rest[0].Table {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// firstWithCopies returns the earliest version among the entries that still have a server.
func firstWithCopies(some []*revised) placement.Version {
	first := placement.Version(math.MaxUint64)
	for _, e := range some {
		if len(e.Servers) > 0 {
			first = min(first, e.Version)
		}
	}
	return first
}
