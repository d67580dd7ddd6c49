package ledger

import (
	"maps"
	"math"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// A range has no names. So any sealed segment of its table that is replaced later may have been one of its own, added again.
// Its id says nothing, since a revert brings back old ones.

// mayHaveBeen reports whether a later entry may be of a range's data.
func (e *Entry) mayHaveBeen(later *Entry) bool {
	from, followed := e.Later[later.Table]
	return later.Version > e.Version && (later.Table == e.Table && !later.Growing || followed && later.LastID() >= from)
}

// handToRanges keeps in [Entry.Later] what a spent entry's successors were. A list of their versions would grow for as long as a server is dead.
func (r *revision) handToRanges(spent Entry) {
	for _, e := range r.ranges {
		if !e.mayHaveBeen(&spent) {
			continue
		}
		for _, end := range spent.Ends {
			if e.followed[end] {
				continue
			}
			e.followed[end] = true
			for _, s := range r.lists[end].successors {
				if from, known := e.Later[s.Table]; !known || s.ID < from {
					e.Later[s.Table] = s.ID
					e.changed = true
				}
				if e.LaterReadTo == 0 && s.ReadTo > 0 { // Any one will do, since each is of a time after the range's last row.
					e.LaterReadTo = s.ReadTo
					e.changed = true
				}
			}
		}
	}
}

// keptRange is a range that a revision keeps.
type keptRange struct {
	*revised
	followed map[placement.Version]bool
}

func keepRange(e *revised) keptRange {
	if e.Later == nil {
		e.Later = map[string]placement.SegmentID{}
	}
	return keptRange{e, map[placement.Version]bool{}}
}

// weighLater takes what may have replaced the namesakes of copies that only a range records.
func (s *Scales) weighLater(e *Entry) Verdict {
	v := Verdict{Reach: Whole}
	ranges := s.rangesOf(e.Table)
	for i := range ranges {
		if in := &ranges[i]; in.Version == e.Version && in.overlaps(e.Ref) {
			if _, known := s.later[in]; !known {
				s.later[in] = s.weighAfter(in)
			}
			v = v.with(s.later[in])
		}
	}
	return v
}

func (s *Scales) weighAfter(e *Entry) Verdict {
	v := Verdict{Reach: Whole}
	for _, of := range e.laterSuccessors() {
		v = v.with(s.weigh(of, e.Version+1))
	}
	return v.with(s.weighEnds(s.laterEnds(e)))
}

// laterSuccessors spells out [Entry.Later].
func (e *Entry) laterSuccessors() (all []successor) {
	for _, table := range slices.Sorted(maps.Keys(e.Later)) {
		all = append(all, successor{Ref: Ref{Table: table, ID: e.Later[table], Last: math.MaxUint64}, ReadTo: e.LaterReadTo})
	}
	return all
}

// laterEnds returns the versions that have replaced what may be a range's namesakes, as far as those entries are still on record.
func (s *Scales) laterEnds(e *Entry) (ends []placement.Version) {
	for _, c := range s.ended(e.Table) {
		if c[0].Version > e.Version && slices.ContainsFunc(c, func(later Entry) bool { return e.mayHaveBeen(&later) }) {
			ends = append(ends, c[0].Ends...)
		}
	}
	return ends
}
