package ledger

import (
	"cmp"
	"slices"
	"sort"
)

// cohort is the entries of one table that have the same Version and Ends, in order of id. A range of successors
// learns the same from any of them, so it looks up one and does not meet them all. An entry that is a range is alone in its cohort.
//
// A lease can keep 200,000 entries, and at its end hundreds of lists are ranges that span most of them.
type cohort []Entry

// cohortsOf sorts entries in place, the latest version first, and divides them.
func cohortsOf(entries []Entry) (all []cohort) {
	slices.SortFunc(entries, func(a, b Entry) int {
		if order := compareCohorts(&a, &b); order != 0 {
			return order
		}
		return cmp.Compare(a.ID, b.ID)
	})
	for len(entries) > 0 {
		n := 1
		for n < len(entries) && !entries[0].IsRange() && !entries[n].IsRange() && compareCohorts(&entries[0], &entries[n]) == 0 {
			n++
		}
		all, entries = append(all, entries[:n]), entries[n:]
	}
	return all
}

func compareCohorts(a, b *Entry) int {
	if a.Version != b.Version {
		return cmp.Compare(b.Version, a.Version)
	}
	return cmp.Or(cmp.Compare(a.Table, b.Table), slices.Compare(a.Ends, b.Ends))
}

// from returns the entries from the first that ref overlaps, or none if there is no such entry.
func (c cohort) from(ref Ref) cohort {
	c = c[sort.Search(len(c), func(i int) bool { return c[i].LastID() >= ref.ID }):]
	if len(c) == 0 || !c[0].overlaps(ref) {
		return nil
	}
	return c
}
