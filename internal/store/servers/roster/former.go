package roster

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// New content gives a growing segment another id, and its servers keep their copies under the former one
// until the new have caught up. That goes by name, so whatever ends the name must wait for those copies too.

// noteFormer takes an id that a growing segment had before, of which some server keeps a copy.
func (r *Roster) noteFormer(id, former placement.SegmentID) {
	if id != former && !slices.Contains(r.former[id], former) {
		r.former[id] = append(r.former[id], former)
	}
}

// noteRenewed takes a growing segment's ids before and after new content, once its unlisted copies are noted.
func (r *Roster) noteRenewed(old, now placement.SegmentID) {
	for _, id := range r.withFormer(old) {
		if slices.ContainsFunc(r.byID, func(s *server) bool { return s != nil && s.keptGrowing.has(id) }) {
			r.noteFormer(now, id)
		}
	}
	delete(r.former, old)
}

// withFormer returns these ids, and those that their segments had before.
func (r *Roster) withFormer(ids ...placement.SegmentID) []placement.SegmentID {
	all := slices.Clone(ids)
	for _, id := range ids {
		all = append(all, r.former[id]...)
	}
	return all
}

// forgetFormer forgets the segments that have gone, once they are most, so that each costs little.
func (r *Roster) forgetFormer() {
	if len(r.former) > 2*len(r.growing) {
		maps.DeleteFunc(r.former, func(id placement.SegmentID, _ []placement.SegmentID) bool { return r.growing[id] == nil })
	}
}

// copiesToMatch returns the ids of the copies that a load must be as far along as.
func (r *Roster) copiesToMatch(l *Load) []placement.SegmentID {
	// While the name goes on growing, the rule for unloads keeps its former copies. So a stream that was rewound can commit.
	if g := r.growing[l.StandsFor[0]]; len(l.StandsFor) == 1 && g != nil && g.name == l.Segment.Name && g.id != l.Segment.ID {
		return l.StandsFor
	}
	return r.withFormer(l.StandsFor...)
}
