package ledger

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/placement"
)

// Edit is one step of a revision. It returns its fact, given the head that this will be committed on.
type Edit func(head *placement.Snapshot) placement.Fact

// Fixed returns the edit whose fact does not depend on the head.
func Fixed(f placement.Fact) Edit { return func(*placement.Snapshot) placement.Fact { return f } }

// Revise has judge say what has become of each entry's copies, by the methods of [Entry] and its ReadTo.
// An entry with no copy left hands its successors to the earlier ones that lead to it, and goes. So a dead server's
// entries keep no others on record.
//
// It reads the whole ledger, so it runs beside the sequencer. The edits may be committed on later
// heads and in several versions, but in order, and not after those of a later revision.
func Revise(snapshot *placement.Snapshot, judge func(*Entry)) []Edit {
	r := revision{snapshot: snapshot, named: map[[2]string][]*revised{}, lists: map[placement.Version]*list{}, naming: map[Ref][]*list{}}
	r.keptIn, r.listsIn = map[string][]*revised{}, map[string][]*list{}
	var all []*revised
	for was := range All(snapshot) {
		e := was
		judge(&e)
		changed := len(e.Servers) != len(was.Servers) || e.ReadTo != was.ReadTo || !slices.Equal(e.Passed, was.Passed) || !slices.Equal(e.Orphans, was.Orphans)
		all = append(all, &revised{e, changed})
	}
	in := newInheritance(snapshot)
	in.trim(all)
	var spent []Entry
	for _, e := range all {
		in.bequeath(&e.Entry)
		if len(e.Servers) == 0 {
			spent = append(spent, e.Entry)
			continue
		}
		name := [2]string{e.Table, e.Name}
		r.kept, r.named[name] = append(r.kept, e), append(r.named[name], e)
		r.keptIn[e.Table] = append(r.keptIn[e.Table], e)
		if e.IsRange() {
			r.ranges = append(r.ranges, keepRange(e))
		}
	}
	in.follow(spent)
	r.readLists()
	// The latest goes first, so that each list is complete before it is handed on.
	cohorts := cohortsOf(spent)
	for _, e := range spent {
		r.handToEntries(e)
	}
	r.markLists()
	for _, c := range cohorts {
		r.handToLists(c)
		for _, e := range c {
			r.handToRanges(e)
		}
	}
	return append(in.edits(), r.edits(spent)...)
}

type revision struct {
	snapshot *placement.Snapshot
	kept     []*revised
	named    map[[2]string][]*revised // The same, by table and name.
	keptIn   map[string][]*revised    // The same, by table.
	ranges   []keptRange
	lists    map[placement.Version]*list
	listsIn  map[string][]*list // Those that have any segment of a table.
	naming   map[Ref][]*list    // The lists that have a segment, or under its table alone a range.
}

type revised struct {
	Entry
	changed bool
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
	for key, value := range r.snapshot.Facts(successorsPrefix) {
		version, err := strconv.ParseUint(strings.TrimPrefix(key, successorsPrefix), 10, 64)
		must(err)
		l := &list{version: version, successors: decodeSuccessors(value), taken: map[handing]bool{}}
		r.lists[version] = l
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
func (r *revision) handToEntries(spent Entry) {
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
		l.taken[h], took = true, true
		for _, s := range r.lists[end].successors {
			if !s.Growing || h.growing {
				l.successors = append(l.successors, s.owing(readTo))
			}
		}
		l.successors = condensed(l.successors, maxNamed)
	}
	return took
}

// leadsNowhere reports whether a successor is neither listed nor the subject of an entry that stays.
func (r *revision) leadsNowhere(s successor) bool {
	_, listed := s.In(r.snapshot)
	about := func(e *revised) bool { return e.overlaps(s.Ref) }
	return !s.IsRange() && !listed &&
		!slices.ContainsFunc(r.named[[2]string{s.Table, s.Name}], about) && !slices.ContainsFunc(r.named[[2]string{s.Table, ""}], about)
}

// edits removes nothing before all that it has handed on is written.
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
	for _, e := range spent {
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
