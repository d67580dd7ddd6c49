package ledger

import (
	"math"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// Edit is one step of a revision. It returns its fact, given the head that this will be committed on.
type Edit func(head *placement.Snapshot) placement.Fact

// Fixed returns the edit whose fact does not depend on the head.
func Fixed(f placement.Fact) Edit { return func(*placement.Snapshot) placement.Fact { return f } }

// Revise has judge say what has become of each entry's copies, by the methods of [Entry] and its ReadTo.
// An entry with no copy left hands its successors to the earlier ones that lead to it, and goes. So a dead server's
// entries keep no others on record. Where that would cost the square of their number, the oldest go first;
// see [markCrowds] and [revision.handOnWithin].
//
// It reads the whole ledger, so it runs beside the sequencer. The edits may be committed on later
// heads and in several versions, but in order, and not after those of a later revision.
func Revise(snapshot *placement.Snapshot, judge func(*Entry)) []Edit {
	r := revision{snapshot: snapshot, named: map[[2]string][]*revised{}, oldest: math.MaxUint64}
	r.keptIn, r.subjects = map[string][]*revised{}, map[Ref]*revised{}
	var all []*revised
	for was := range All(snapshot) {
		e := &revised{Entry: was}
		judge(&e.Entry)
		e.changed = len(e.Servers) != len(was.Servers) || e.ReadTo != was.ReadTo || !slices.Equal(e.Passed, was.Passed) || !slices.Equal(e.Orphans, was.Orphans)
		all = append(all, e)
	}
	markCrowds(all)
	in := newInheritance(snapshot)
	in.trim(all)
	var empty []*revised
	for namesakes := range byName(all) {
		first := firstWithCopies(namesakes)
		for _, e := range namesakes {
			in.bequeath(&e.Entry)
			if len(e.Servers) > 0 || e.crowded && e.Version >= first && (e.Ends != nil || e.Waived) {
				r.keep(e)
			} else {
				empty = append(empty, e)
			}
		}
	}
	for _, e := range empty {
		r.handToEntries(&e.Entry)
	}
	spent := r.handOnWithin(leastSteps+stepsAnEntry*len(all), empty)
	in.follow(spent)
	for _, e := range spent {
		r.handToRanges(e)
	}
	return append(in.edits(), r.edits(spent)...)
}

type revision struct {
	snapshot *placement.Snapshot
	kept     []*revised
	named    map[[2]string][]*revised // The same, by table and name. A crowded name has none.
	keptIn   map[string][]*revised    // The same, by table.
	subjects map[Ref]*revised         // The latest of each segment.
	oldest   placement.Version        // The first of their versions.
	ranges   []keptRange
	lists    map[placement.Version]*list
	listsIn  map[string][]*list // Those that have any segment of a table.
	naming   map[Ref][]*list    // The lists that have a segment, or under its table alone a range.
	steps    int                // Taken to amend them.
}

type revised struct {
	Entry
	changed bool
	crowded bool // Its name is.
}

func (r *revision) keep(e *revised) {
	r.kept, r.keptIn[e.Table] = append(r.kept, e), append(r.keptIn[e.Table], e)
	r.oldest = min(r.oldest, e.Version)
	if other := r.subjects[e.Ref]; other == nil || other.Version < e.Version {
		r.subjects[e.Ref] = e
	}
	if !e.crowded { // Otherwise no entry that goes has anything to hand to it.
		name := [2]string{e.Table, e.Name}
		r.named[name] = append(r.named[name], e)
	}
	if e.IsRange() {
		r.ranges = append(r.ranges, keepRange(e))
	}
}

func (e *revised) take(ends *[]placement.Version, end placement.Version) {
	if !slices.Contains(*ends, end) {
		*ends = append(*ends, end)
		e.changed = true
	}
}

// list is one version's successors.
type list struct {
	version    placement.Version
	successors []successor
	touched    bool
	needed     bool // By an entry that stays.
	chased     bool // By a growing copy.
	taken      map[handing]bool
}

// handing is a later list, and the terms on which an earlier one takes it in. Many spent entries lead to the same.
type handing struct {
	end     placement.Version
	growing bool
	readTo  Reach
}

func (r *revision) readLists() {
	r.lists, r.listsIn, r.naming = map[placement.Version]*list{}, map[string][]*list{}, map[Ref][]*list{}
	for version, value := range lists(r.snapshot) {
		l := &list{version: version}
		r.lists[version] = l
		if version < r.oldest { // No entry that stays can lead to it, so it need take nothing in.
			continue
		}
		l.successors = decodeSuccessors(value)
		for i, s := range l.successors {
			if i == 0 || l.successors[i-1].Table != s.Table {
				r.listsIn[s.Table] = append(r.listsIn[s.Table], l)
			}
			if s.IsRange() {
				s.Ref = Ref{Table: s.Table}
			}
			r.naming[s.Ref] = append(r.naming[s.Ref], l)
		}
	}
}

// handToEntries tells the earlier entries of the same segment, or of its name, how it ended.
func (r *revision) handToEntries(spent *Entry) {
	earlier := r.named[[2]string{spent.Table, spent.Name}]
	if spent.IsRange() {
		earlier = r.keptIn[spent.Table]
	}
	for _, e := range earlier {
		// A copy that its server has named out of a range has that range's version.
		if e.Version > spent.Version || e.Version == spent.Version && e.reporter == "" {
			continue
		}
		if spent.Waived && !e.Waived {
			e.Waived, e.changed = true, true
		}
		for _, end := range spent.Ends {
			if e.overlaps(spent.Ref) {
				e.take(&e.Ends, end)
			} else if !spent.IsRange() {
				e.take(&e.NameEnds, end)
			}
		}
	}
}

func (r *revision) markLists() {
	for _, e := range r.kept {
		for _, end := range slices.Concat(e.Ends, e.NameEnds) {
			l := r.lists[end]
			if l == nil { // An earlier release kept no list for NameEnds.
				continue
			}
			l.needed = true
			l.chased = l.chased || e.Growing
		}
	}
}

// markChased has the lists of growing copies follow their streams, also where those copies go now. An earlier list may take them in.
func (r *revision) markChased(spent cohort) {
	for _, e := range spent {
		for _, end := range e.Ends {
			if l := r.lists[end]; l != nil && e.Growing {
				l.chased = true
			}
		}
	}
}

// handToLists puts the successors of some segments in their place, in the earlier lists that have them.
func (r *revision) handToLists(spent cohort) {
	table := spent[0].Table
	for _, e := range spent {
		earlier := r.naming[e.Ref]
		if e.IsRange() {
			earlier = r.listsIn[table]
		}
		for _, l := range earlier {
			r.handToList(e, l)
		}
	}
	if spent[0].IsRange() {
		return
	}
	for _, l := range r.naming[Ref{Table: table}] {
		r.steps++
		for _, e := range spent.from(l.spanIn(table)) {
			if !r.handToList(e, l) { // Nor will it take anything from the rest.
				break
			}
		}
	}
}

// spanIn returns the range of a list that has one in a table. That is then its only successor there; see [condensed].
func (l *list) spanIn(table string) Ref {
	return l.successors[slices.IndexFunc(l.successors, func(s successor) bool { return s.Table == table })].Ref
}

// handToList reports whether the list has taken in anything new.
func (r *revision) handToList(spent Entry, l *list) (took bool) {
	r.steps++
	if l.version >= spent.Version {
		return false
	}
	has, hasSealed := false, false
	var readTo Reach
	for i := range l.successors {
		if s := &l.successors[i]; s.overlaps(spent.Ref) {
			has, hasSealed = true, hasSealed || !s.Growing
			readTo = max(readTo, s.ReadTo)
			s.Waived = s.Waived || spent.Waived && !s.IsRange()
		}
	}
	if !has {
		return false
	}
	l.touched = true
	for _, end := range spent.Ends {
		// A commit may seal only some of a copy's rows, so one that has rows in the stream follows it.
		h := handing{end, hasSealed || l.chased || readTo > 0, readTo}
		if l.taken[h] {
			continue
		}
		if l.taken == nil {
			l.taken = map[handing]bool{}
		}
		l.taken[h], took = true, true
		if readTo == 0 && r.stillLeads(l, end) {
			continue
		}
		for _, s := range r.lists[end].successors {
			// The links of a long chain would add up to a range, which is dearer to weigh and takes in other segments.
			if (!s.Growing || h.growing) && !r.leadsNowhere(s) {
				l.successors = append(l.successors, s.owing(readTo))
			}
		}
		r.steps += len(l.successors)
		l.successors = condensed(l.successors, maxNamed)
	}
	return took
}

// stillLeads reports whether a list leads to a later one through the entry of a sealed successor, which stays. It takes that list in
// when that entry goes. To do so sooner would fill each list of a chain with all the later ones, whenever copies go out of order.
func (r *revision) stillLeads(l *list, end placement.Version) bool {
	return slices.ContainsFunc(l.successors, func(s successor) bool {
		e := r.subjects[s.Ref]
		// Only an entry that the later version recorded is sure to last: [Record] deletes one that had no Ends.
		return e != nil && !s.Growing && e.Version == end && e.reporter == "" && slices.Contains(e.Ends, end)
	})
}

// leadsNowhere reports whether a successor is neither listed nor the subject of an entry that stays.
func (r *revision) leadsNowhere(s successor) bool {
	about := func(e *revised) bool { return e.overlaps(s.Ref) }
	if s.IsRange() || r.subjects[s.Ref] != nil || slices.ContainsFunc(r.named[[2]string{s.Table, ""}], about) {
		return false
	}
	_, listed := s.In(r.snapshot)
	return !listed
}

// edits removes nothing before all that it has handed on is written. spent must have the latest first.
func (r *revision) edits(spent []Entry) (edits []Edit) {
	var unneeded []Edit
	for _, l := range r.lists {
		f := placement.Fact{Key: successorsKey(l.version)}
		if !l.needed {
			unneeded = append(unneeded, Fixed(f))
		} else if l.touched {
			if f.Value = encode(slices.DeleteFunc(l.successors, r.leadsNowhere)); f.Value != r.snapshot.Fact(f.Key) {
				edits = append(edits, Fixed(f))
			}
		}
	}
	for _, e := range r.kept {
		if e.changed {
			edits = append(edits, e.onto)
		}
	}
	// A leader may die between any two edits. An entry that is left still names its copies,
	// so it needs the later ones that lead to their successors. Hence the earliest goes first.
	for _, e := range slices.Backward(spent) {
		edits = append(edits, Fixed(placement.Fact{Key: e.key()}))
	}
	return append(edits, unneeded...)
}

// onto keeps what [Record] has done to the entry since it was read.
func (e *revised) onto(head *placement.Snapshot) placement.Fact {
	key := e.key()
	if head.Fact(key) == "" {
		return placement.Fact{Key: key}
	}
	now, next := readEntry(key, head.Fact(key)), e.Entry
	next.Growing = now.Growing
	for _, server := range e.Servers {
		if !now.Has(server) {
			next.Remove(server)
		}
	}
	return next.Fact()
}
