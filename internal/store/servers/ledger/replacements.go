package ledger

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/placement"
)

// replacements are the entries that say what has replaced one segment, or any segment of one name. The latest is first, and some may be ranges.
//
// A name that is often refreshed has thousands, and so has a segment whose content keeps coming back.
// Each question is about those from some version on. So they are summed up once, from the latest back.
type replacements struct {
	entries []*Entry
	// These are the running sums, as far back as some question has gone.
	verdicts []Verdict
	brought  [][]successor
}

// everyHolder stands for all the segments that have had a name.
func everyHolder(table, name string) Ref { return Ref{Table: table, Name: name, Last: math.MaxUint64} }

// replacementsOf needs a ref with a name. It passes over a segment that has no entry under that name.
func (s *Scales) replacementsOf(ref Ref) *replacements {
	if r := s.replacements[ref]; r != nil {
		return r
	}
	var all []*Entry
	own, ranges := page{entries: s.page(ref.Table, ref.Name).within(ref)}, s.rangesOf(ref.Table)
	for i := range own.entries {
		all = append(all, &own.entries[i])
	}
	for i := range ranges {
		if len(own.within(ranges[i].Ref)) > 0 {
			all = append(all, &ranges[i])
		}
	}
	slices.SortFunc(all, func(a, b *Entry) int { return cmp.Compare(b.Version, a.Version) })
	s.replacements[ref] = &replacements{entries: all}
	return s.replacements[ref]
}

// since returns those from a version on.
func (r *replacements) since(version placement.Version) []*Entry {
	return r.entries[:sort.Search(len(r.entries), func(i int) bool { return r.entries[i].Version < version })]
}

// sumUp returns the sum of some entries, and keeps the running sums. An entry leads only to
// later versions, so whatever add asks of the same replacements is among those already.
func sumUp[T any](entries []*Entry, sums *[]T, none T, add func(e *Entry, later T) T) T {
	if *sums == nil {
		*sums = []T{none}
	}
	for i := len(*sums) - 1; i < len(entries); i++ {
		*sums = append(*sums, add(entries[i], (*sums)[i]))
	}
	return (*sums)[len(entries)]
}

// hasRecurred reports whether a segment has several entries. Nearly all have one or none, and need no running sums.
func (s *Scales) hasRecurred(ref Ref) bool {
	return !ref.IsRange() && len(s.page(ref.Table, ref.Name).within(ref)) > 1
}

func (s *Scales) weighReplacements(ref Ref, since placement.Version) Verdict {
	r := s.replacementsOf(ref)
	return sumUp(r.since(since), &r.verdicts, Verdict{Reach: Whole}, func(e *Entry, later Verdict) Verdict { return s.weighEnds(e.Ends).with(later) })
}

// weighNamesakes takes what the versions from since on have put in the place of the other segments that have had
// ref's name, any of which may have been the same data. It may take ref's own successors too, which every caller counts.
func (s *Scales) weighNamesakes(ref Ref, since placement.Version) Verdict {
	if ref.IsRange() {
		return Verdict{Reach: Whole}
	}
	v := s.weighEnds(s.nameEnds(ref, since))
	if p := s.page(ref.Table, ref.Name); len(p.within(ref)) == len(p.entries) {
		return v
	}
	return v.with(s.weighReplacements(everyHolder(ref.Table, ref.Name), since))
}

// nameEnds returns the versions that have replaced those of a segment's namesakes whose entries have gone.
func (s *Scales) nameEnds(ref Ref, since placement.Version) (ends []placement.Version) {
	for e := range s.covering(ref, since) {
		ends = append(ends, e.NameEnds...)
	}
	return ends
}
