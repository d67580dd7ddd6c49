// Package idset is a set of segment ids that suits millions of them.
package idset

import "github.com/tidemark/tidemark/placement"

// Set is a bitmap in words of 64 ids. The store issues ids in runs, so most
// words are well filled.
type Set map[placement.SegmentID]uint64

// Add puts an id in the set.
func (s Set) Add(id placement.SegmentID) { s[id/64] |= 1 << (id % 64) }

// Remove takes id out.
func (s Set) Remove(id placement.SegmentID) {
	if rest := s[id/64] &^ (1 << (id % 64)); rest != 0 {
		s[id/64] = rest
	} else {
		delete(s, id/64)
	}
}

// Has reports whether an id is in the set.
func (s Set) Has(id placement.SegmentID) bool { return s[id/64]&(1<<(id%64)) != 0 }
