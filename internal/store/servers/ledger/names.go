package ledger

import "github.com/zeebo/xxh3"

// nameSet is a set of segments' names, kept as 32-bit hashes. So it may seem to have a name that was never added.
type nameSet struct{ spans }

func nameSetOf(name string) nameSet { return nameSet{spans{{hashOf(name), hashOf(name)}}} }

func hashOf(name string) uint64 { return xxh3.HashString(name) >> 32 }

func (n nameSet) len() int { return len(n.spans) }

// mayHave reports whether the set may have the name of a segment that ref stands for. A range may have any.
func (n nameSet) mayHave(ref Ref) bool {
	return n.len() > 0 && (ref.IsRange() || n.overlaps(Ref{ID: hashOf(ref.Name)}))
}
