package backup

import (
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

// lineage is what is known of the history that led to a placement.
//
// A version's number does not say which history it is of. A disk may end in entries
// that were never committed, while other members gave the same numbers to other changes.
type lineage struct {
	head uint64
	// hashes are those of the last versions, up to head. A backup has none, but all of it is committed.
	hashes []logentry.Hash
	// digests are those of the last versions' placements, up to head.
	digests []uint64
	// ancestry is a disk's. A router's mark is compared with it.
	ancestry logentry.Ancestry
}

// relation is how a position stands to a lineage.
type relation int

const (
	ancestor relation = iota // Or the head itself.
	later                    // It is past the head.
	diverged                 // It is of another history.
	tooOld                   // It is from before the hashes begin.
)

// lineageAt is that of a committed position of which nothing else is known.
func lineageAt(at logentry.Position) lineage {
	l := lineage{head: at.Version}
	if at.Hash != (logentry.Hash{}) {
		l.hashes = []logentry.Hash{at.Hash}
	}
	return l
}

func (l lineage) position() logentry.Position {
	at := logentry.Position{Version: l.head}
	if n := len(l.hashes); n > 0 {
		at.Hash = l.hashes[n-1]
	}
	return at
}

func (l lineage) relate(p logentry.Position) relation {
	known := uint64(len(l.hashes))
	switch back := l.head - p.Version; {
	case p.Version > l.head:
		return later
	case known == 0 || p.Hash == (logentry.Hash{}):
		return ancestor
	case back >= known:
		return tooOld
	case l.hashes[known-1-back] != p.Hash:
		return diverged
	}
	return ancestor
}

// lacks reports whether p is known to have changes that the lineage does not.
func (l lineage) lacks(p logentry.Position) bool {
	r := l.relate(p)
	return r == later || r == diverged
}

// partedFrom reports whether the history with that mark is known to differ from the lineage.
func (l lineage) partedFrom(mark logentry.Mark) bool {
	a := &l.ancestry
	if mark.Version == 0 || mark.Version < a.Epoch {
		return false
	}
	// A stint that the marked history was still in, and the lineage has left.
	left := slices.ContainsFunc(a.Stints, func(first logentry.Position) bool {
		return first.Version <= mark.Version && mark.Stint != 0 && a.Mark(first.Version-1).Stint == mark.Stint
	})
	return left || mark.Version <= a.Through && a.Mark(mark.Version) != mark
}

// lastMeeting returns the last version at which another history is known to have had the lineage's placement.
func (l lineage) lastMeeting(other digests) (version uint64, found bool) {
	for i, own := range slices.Backward(l.digests) {
		version = l.head - uint64(len(l.digests)-1-i)
		if digest, passed := other[version]; passed && digest == own {
			return version, true
		}
	}
	return 0, false
}

// leadsTo reports whether the history with that mark is known to have the whole lineage.
func (l lineage) leadsTo(mark logentry.Mark) bool {
	return mark.Version >= l.head && mark.Stint != 0 && mark.Stint == l.ancestry.Mark(l.head).Stint
}
