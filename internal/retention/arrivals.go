package retention

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// arrivals keeps the record of listed.go through one table of a delta. Its work goes by what that delta changes,
// but for a table's drop, which reads one page for each 64 hours of data.
type arrivals struct {
	tip   *placement.Snapshot
	delta *placement.Delta
	now   age

	before, after map[pageID]*page // Those that have been read, and those that the delta writes.
}

type pageID struct {
	table string
	start hour
}

// noteArrivals returns the facts that record the segments that d, which is to follow tip, brings at an age.
func noteArrivals(tip *placement.Snapshot, d *placement.Delta, now age) (facts []placement.Fact) {
	written := map[pageID]*page{}
	for _, own := range placement.MapTables(d, func(td *placement.TableDelta) map[pageID]*page { return pagesAfter(tip, d, td, now) }) {
		maps.Copy(written, own)
	}
	byTableAndTime := func(x, y pageID) int { return cmp.Or(cmp.Compare(x.table, y.table), cmp.Compare(x.start, y.start)) }
	for _, id := range slices.SortedFunc(maps.Keys(written), byTableAndTime) {
		facts = append(facts, placement.Fact{Key: pageKey(id.table, id.start), Value: written[id].encode()})
	}
	return facts
}

// pagesAfter returns the pages of one of d's tables that it writes.
func pagesAfter(tip *placement.Snapshot, d *placement.Delta, td *placement.TableDelta, now age) map[pageID]*page {
	if placement.IsStaged(td.Name) { // Nothing of a next generation is listed before the switch.
		return nil
	}
	a := arrivals{tip: tip, delta: d, now: now, before: map[pageID]*page{}, after: map[pageID]*page{}}
	if td.Drop {
		a.forget(td.Name)
	}
	if td.Take || len(td.Put) > 0 {
		a.note(td)
	}
	return a.after
}

// note gives each segment that td brings its age.
func (a *arrivals) note(td *placement.TableDelta) {
	var gone replaced
	var come []newcomer
	for old, s := range a.edits(td) {
		if takes(old, s) {
			gone.add(old, a.cameAt(td.Name, old))
		}
		switch {
		case s == nil:
		case old != nil && old.ID == s.ID:
			if hourOf(old) != hourOf(s) { // Its range was corrected.
				a.raise(td.Name, hourOf(s), a.cameAt(td.Name, old))
			}
		case s.Growing: // It has the rows to come, and not those of the one that it follows.
			a.raise(td.Name, undated, a.now)
		default:
			come = appendDistinct(come, newcomer{s.Start, s.End, hourOf(s)})
		}
	}
	if len(come) == 0 { // Most deltas only move replicas.
		return
	}
	a.addHandedOver(&gone, td.Name)
	gone.accumulate()
	for _, s := range come {
		came, replaces := gone.newestUnder(s)
		if !replaces {
			came = a.now
		}
		a.raise(td.Name, s.hour, came)
	}
}

// edits yields the segments that td touches, as they were and as they become. Nil stands for none.
// A switch is the difference of its generations, so it is judged as one change, however many parts staged it.
func (a *arrivals) edits(td *placement.TableDelta) iter.Seq2[*placement.Segment, *placement.Segment] {
	if td.Take {
		return a.tip.Staged(td.Name).ChangesSince(a.tip.Table(td.Name))
	}
	return func(yield func(old, s *placement.Segment) bool) {
		for _, name := range td.Remove {
			if !yield(a.prior(td, name), nil) {
				return
			}
		}
		for i := range td.Put {
			if !yield(a.prior(td, td.Put[i].Name), &td.Put[i]) {
				return
			}
		}
	}
}

// takes reports whether an edit takes data away.
func takes(old, s *placement.Segment) bool { return old != nil && (s == nil || s.ID != old.ID) }

// prior returns the segment that has a name before td, or nil.
func (a *arrivals) prior(td *placement.TableDelta, name string) *placement.Segment {
	t := a.tip.Stored(td.Name)
	switch {
	case td.Drop || t == nil:
		return nil
	case td.Prior != nil:
		return td.Prior(name)
	}
	if s, found := t.Lookup(name); found {
		return &s
	}
	return nil
}

// addHandedOver adds the data that the delta takes from each live half whose history a table is.
func (a *arrivals) addHandedOver(gone *replaced, history string) {
	if len(a.delta.Tables) == 1 {
		return
	}
	for _, hybrid := range a.tip.TablesSetTo(plan.SettingHistoryTable, history) {
		live := a.tip.Table(hybrid).Settings()[plan.SettingLiveTable]
		i := slices.IndexFunc(a.delta.Tables, func(td placement.TableDelta) bool { return td.Name == live })
		if i < 0 {
			continue
		}
		for old, s := range a.edits(&a.delta.Tables[i]) {
			if takes(old, s) {
				gone.add(old, a.cameAt(live, old))
			}
		}
	}
}

// cameAt returns the age that the tip has for a segment's hour.
func (a *arrivals) cameAt(table string, s *placement.Segment) age {
	h := hourOf(s)
	return a.stored(pageID{table, h.pageStart()})[h%pageHours]
}

func (a *arrivals) forget(table string) {
	for start := range storedPages(a.tip, table) {
		a.after[pageID{table, start}] = new(page)
	}
}

func (a *arrivals) raise(table string, h hour, to age) {
	id, i := pageID{table, h.pageStart()}, h%pageHours
	if a.after[id] == nil {
		if a.stored(id)[i] >= to {
			return
		}
		a.after[id] = new(*a.stored(id))
	}
	a.after[id][i] = max(a.after[id][i], to)
}

func (a *arrivals) stored(id pageID) *page {
	if a.before[id] == nil {
		a.before[id] = decodePage(a.tip.Fact(pageKey(id.table, id.start)))
	}
	return a.before[id]
}

// newcomer is the range of a sealed segment that a delta brings.
type newcomer struct {
	start, end int64
	hour       hour
}

// appendDistinct leaves out a repeat of the last. A switch may have millions of segments, and neighbours often share a range.
func appendDistinct[T comparable](list []T, next T) []T {
	if n := len(list); n > 0 && list[n-1] == next {
		return list
	}
	return append(list, next)
}

// replaced has the ranges of the segments that a delta takes away, with their ages.
type replaced []span

type span struct {
	start, end int64
	came       age
}

func (r *replaced) add(s *placement.Segment, came age) {
	*r = appendDistinct(*r, span{s.Start, s.End, came})
}

// accumulate sorts by start, and gives each span the latest end and age of any up to it.
func (r replaced) accumulate() {
	slices.SortFunc(r, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	for i := 1; i < len(r); i++ {
		r[i].end, r[i].came = max(r[i].end, r[i-1].end), max(r[i].came, r[i-1].came)
	}
}

// newestUnder reports whether s shares time with any of them. If so, none of those came after the age that it returns.
func (r replaced) newestUnder(s newcomer) (_ age, replaces bool) {
	n := sort.Search(len(r), func(i int) bool { return r[i].start >= s.end })
	if n == 0 || r[n-1].end <= s.start {
		return 0, false
	}
	return r[n-1].came, true
}
