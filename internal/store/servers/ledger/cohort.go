package ledger

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/placement"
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

// endings are a table's entries that have Ends.
type endings struct {
	cohorts []cohort
	// weak has those of cohorts[:weighed] that can lower a verdict. There are seldom any, so a range need not meet the rest.
	weak    []weakCohort
	weighed int
}

type weakCohort struct {
	cohort
	verdict Verdict
}

func (s *Scales) endingsOf(table string) *endings {
	if s.endings[table] == nil {
		all := slices.DeleteFunc(slices.Collect(entries(s.snapshot, entryPrefix+field(table))), func(e Entry) bool { return e.Ends == nil })
		s.endings[table] = &endings{cohorts: cohortsOf(all)}
	}
	return s.endings[table]
}

// ended returns a table's entries that have Ends, the latest first.
func (s *Scales) ended(table string) []cohort { return s.endingsOf(table).cohorts }

// weighEnded takes what the versions from since on have put in the place of any part of a range.
func (s *Scales) weighEnded(ref Ref, since placement.Version) Verdict {
	v, all := Verdict{Reach: Whole}, s.endingsOf(ref.Table)
	// A cohort leads only to later versions, so to weigh it never takes this loop further.
	for ; all.weighed < len(all.cohorts) && all.cohorts[all.weighed][0].Version >= since; all.weighed++ {
		c := all.cohorts[all.weighed]
		if verdict := s.weighEnds(c[0].Ends); verdict != v {
			all.weak = append(all.weak, weakCohort{c, verdict})
		}
	}
	n := sort.Search(len(all.weak), func(i int) bool { return all.weak[i].cohort[0].Version < since })
	for i := n - 1; i >= 0 && v.Safe(); i-- {
		if w := &all.weak[i]; w.from(ref) != nil {
			v = v.with(w.verdict)
		}
	}
	return v
}
