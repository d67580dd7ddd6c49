package roster

import (
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// A server keeps a copy that is no longer listed on it until another may stand in. The placement does not show
// such copies, and a server that is silent, or whose volume is away, cannot. So its record names those that matter:
//
//	                        an id is added when                  and removed when
//	copies.UnlistedGrowing  it is unlisted, or reported so       a report lacks it, or it is listed again
//	copies.UnlistedLast     it is unlisted, or may not unload    it may unload

// unlistedCopies is one label of a server's, as it is and as it will be.
type unlistedCopies struct {
	recorded copies.IDs
	// noted ids have yet to be recorded. Every member notes them, in case the sequencer fails first.
	noted copies.IDs
	// freed ids have yet to be taken out of the record.
	freed []placement.SegmentID
}

func (u *unlistedCopies) has(id placement.SegmentID) bool {
	return u.noted.Has(id) || u.recorded.Has(id) && !slices.Contains(u.freed, id)
}

func (u *unlistedCopies) note(id placement.SegmentID) {
	u.freed = slices.DeleteFunc(u.freed, func(other placement.SegmentID) bool { return other == id })
	if !u.recorded.Has(id) {
		u.noted = u.noted.With(id)
	}
}

func (u *unlistedCopies) free(id placement.SegmentID) {
	if !u.has(id) {
		return
	}
	u.noted = u.noted.Without(id)
	if !u.recorded.Without(id).Has(id) {
		u.freed = append(u.freed, id)
	}
}

// follow takes what a new record says.
func (u *unlistedCopies) follow(recorded copies.IDs) {
	u.recorded = recorded
	u.noted = u.noted.Besides(recorded)
	u.freed = slices.DeleteFunc(u.freed, func(id placement.SegmentID) bool { return !recorded.Has(id) })
}

// wanted returns what the record should say.
func (u *unlistedCopies) wanted() copies.IDs {
	ids := u.recorded
	for _, id := range u.freed {
		ids = ids.Without(id)
	}
	return ids.Union(u.noted)
}

// noteUnlisted takes a segment before and after a version, which may have given it new content and so another id.
func (r *Roster) noteUnlisted(old, now *placement.Segment, keepers func() []*server) {
	growing, last, renewed := old.Growing && now.Growing, r.leftToExternals(now), old.ID != now.ID
	if !growing && !last {
		return
	}
	for _, id := range slices.Concat(old.Online, old.Offline) {
		s := r.numbered(id)
		stays := standingOf(now, id) != unlisted
		if s == nil || s.record.External || stays && !renewed {
			continue
		}
		if growing {
			s.keptGrowing.note(old.ID)
		}
		if last && !stays {
			s.keptLast.note(now.ID)
		}
		if r.lead != nil {
			r.lead.review(s)
		}
	}
	if growing && renewed {
		r.noteRenewed(old.ID, now.ID)
	}
	if !last || !renewed {
		return
	}
	for _, s := range keepers() {
		if s.keptLast.has(old.ID) {
			s.keptLast.note(now.ID)
		}
	}
}

// lastKeepers returns the servers that may keep the last copy of some segment that was left to external ones.
func (r *Roster) lastKeepers() []*server {
	return slices.DeleteFunc(slices.Clone(r.byID), func(s *server) bool {
		return s == nil || len(s.keptLast.recorded)+len(s.keptLast.noted) == 0
	})
}

// leftToExternals reports whether a segment is on external servers alone, and its old copies may not be unloaded.
func (r *Roster) leftToExternals(seg *placement.Segment) bool {
	if len(seg.Online) > 0 { // This spares nearly every segment the rest.
		if s := r.numbered(seg.Online[0]); s != nil && !s.record.External {
			return false
		}
	}
	fleet := copies.FleetOf(r.snapshot)
	return fleet.OnlyExternal(copies.Of(seg)) && !fleet.AllowsUnload(copies.Of(seg))
}

// reported reports whether the server has said, in this term, which growing copies it has.
func (s *server) reported() bool { return s.progress != nil && !s.withheld }

// unlistedGrowing returns what a server's record should say of its growing copies.
func (s *server) unlistedGrowing(all map[placement.SegmentID]*growth) (ids copies.IDs) {
	if !s.reported() {
		return s.keptGrowing.wanted()
	}
	var kept []placement.SegmentID
	for id := range s.progress {
		g := all[id]
		listed := g != nil && slices.ContainsFunc(g.replicas, func(r growingReplica) bool { return r.server == s.record.ID })
		// Each commit drops one segment and pins another, and must not cost a version more.
		if !listed && (s.keptGrowing.has(id) || g != nil && s.pinOf(id) == nil) {
			kept = append(kept, id)
		}
	}
	slices.Sort(kept) // A set that is too long depends on the order.
	for _, id := range kept {
		ids = ids.With(id)
	}
	// The other members forget what they have noted only once it is recorded, even if no such copy is there.
	return ids.Union(s.keptGrowing.noted)
}

// reviewUnlisted has a server's record amended if it is wrong about its unlisted copies.
func (r *Roster) reviewUnlisted(l *lead, s *server) {
	if !s.listed {
		return
	}
	growing := s.unlistedGrowing(r.growing)
	if s.reported() {
		s.keptGrowing.noted = growing.Besides(s.keptGrowing.recorded)
	}
	if !slices.Equal(growing, s.keptGrowing.recorded) || !slices.Equal(s.keptLast.wanted(), s.keptLast.recorded) {
		l.review(s)
	}
}
