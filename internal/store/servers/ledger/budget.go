package ledger

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/placement"
)

// A revision may take leastSteps to amend its lists, and stepsAnEntry more for each entry of the ledger.
// A step is to hold an entry against a list, or to put one successor in order.
var leastSteps, stepsAnEntry = 1 << 18, 8

// handOnWithin amends the lists for as many of the entries with no copy left as a budget allows, the oldest first.
// It returns those, the latest first, and keeps the rest for a later revision.
//
// When a backlog goes out of order, each list may have to take in most of the later ones. That work
// is wasted, since the earlier entries are about to go too. And an entry says the same where it is.
func (r *revision) handOnWithin(steps int, empty []*revised) []Entry {
	slices.SortFunc(empty, func(a, b *revised) int { return cmp.Compare(a.Version, b.Version) })
	upTo := func(version placement.Version) int {
		return sort.Search(len(empty), func(i int) bool { return empty[i].Version > version })
	}
	free := upTo(r.oldest) // No list that stays is earlier than these.
	for {
		spent := make([]Entry, len(empty))
		for i, e := range empty {
			spent[i] = e.Entry
		}
		fewer := len(empty)
		if free < len(empty) {
			fewer = upTo(empty[free+(len(empty)-free)/4].Version)
		}
		// With no fewer to try, it goes on at any cost. So the oldest always go.
		if r.handToAllLists(cohortsOf(spent), steps, fewer < len(empty)) {
			return spent
		}
		for _, e := range empty[fewer:] {
			r.keep(e)
		}
		empty = empty[:fewer]
	}
}

// handToAllLists starts from the lists as the snapshot has them, and reports whether it has finished.
func (r *revision) handToAllLists(spent []cohort, steps int, mayGiveUp bool) bool {
	r.readLists()
	r.markLists()
	for _, c := range spent {
		r.markChased(c)
	}
	r.steps = 0
	for _, c := range spent { // The latest goes first, so that each list is complete before it is handed on.
		if r.handToLists(c); mayGiveUp && r.steps > steps {
			return false
		}
	}
	return true
}
