package logentry

import (
	"bytes"
	"slices"
	"sort"
)

const (
	// OpeningLength is how many versions open a stint. The store keeps a print of each for good.
	// A member serves no more than these past its last read of the stints, which is about a fifth of a second old.
	OpeningLength = 4096
	// printSize is the bytes of a hash that make its print.
	printSize = 4
	// pagePrints fill a page. Each append writes one page whole, so they are small.
	pagePrints = 64
)

// Page has the prints of consecutive versions of one opening.
type Page struct {
	First  uint64
	Prints []byte
}

// Stint is how far one process has come in its stint. The zero value is none.
type Stint struct {
	First, Last Position
	Page        Page // The last of its opening, so far.
}

// Extend returns the stint that entries are in, which is a new one unless they follow s.
// Its page has changed if the first of them is in the opening.
func (s Stint) Extend(entries []Entry) (next Stint, pageChanged bool) {
	first := entries[0]
	if s.First.Version == 0 || !first.Follows(s.Last) {
		s = Stint{First: first.Position(), Page: Page{First: first.Version}}
	}
	s.Last = entries[len(entries)-1].Position()
	past := first.Version - s.First.Version
	if past >= OpeningLength {
		return s, false
	}
	if len(s.Page.Prints) >= pagePrints*printSize {
		s.Page = Page{First: first.Version}
	}
	s.Page.Prints = slices.Clone(s.Page.Prints) // The caller keeps its own, in case the append fails.
	for _, e := range entries[:min(uint64(len(entries)), OpeningLength-past)] {
		s.Page.Prints = append(s.Page.Prints, e.Hash[:printSize]...)
	}
	return s, true
}

// print returns the print of a version, or nil if it is in no opening.
func (a *Ancestry) print(version uint64) []byte {
	begun := sort.Search(len(a.Pages), func(i int) bool { return a.Pages[i].First > version })
	if begun == 0 {
		return nil
	}
	page := a.Pages[begun-1]
	at := version - page.First
	if at >= uint64(len(page.Prints)/printSize) {
		return nil
	}
	return page.Prints[at*printSize:][:printSize]
}

// Covers reports whether a floor at this version, with a mark from a, can be judged whatever stint has begun since.
func (a *Ancestry) Covers(version uint64) bool { return version <= a.Through+OpeningLength }

// InAStint reports whether a version of this epoch was issued by a build that records stints.
func (a *Ancestry) InAStint(version uint64) bool { return a.stintOf(version).Version > a.Epoch }

// Verdict is what an [Ancestry] shows of a position.
type Verdict int

// The zero value shows nothing.
const (
	Undecided Verdict = iota
	Kept              // It is in the log's history.
	Parted            // It is of another.
)

// Judge takes a follower's floor, which is at most Through, and a mark from then or before, if it has one.
//
// Two histories part only where one begins a stint. So the mark speaks for the floor
// too, unless a stint begins between them, and then it takes the floor's own print.
// Past the prints, nothing tells an election from a loss after the mark.
func (a *Ancestry) Judge(floor Position, mark Mark) Verdict {
	marked := mark.Version != 0 && mark.Version >= a.Epoch
	switch kept := a.print(floor.Version); {
	case bytes.Equal(kept, floor.Hash[:printSize]):
		return Kept
	case kept != nil, marked && a.Mark(mark.Version) != mark:
		return Parted
	case a.stintOf(floor.Version).Version > max(mark.Version, a.Epoch):
		return Undecided
	}
	return Kept
}
