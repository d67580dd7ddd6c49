package roster

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// AddLastResorts adds, to a writer's delta that declares servers down or gives them another zone or tier, the laggards that must
// answer in their place. A version later, routers would meanwhile have had no replica.
func (r *Roster) AddLastResorts(head *placement.Snapshot, delta *placement.Delta) {
	var leavers []placement.ServerID
	for _, is := range delta.Servers {
		was, known := head.Server(is.ID)
		moved := is.Attrs["zone"] != was.Attrs["zone"] || is.Attrs["tier"] != was.Attrs["tier"]
		if known && (moved || is.State() == placement.Down && was.State() != placement.Down) {
			leavers = append(leavers, is.ID)
		}
	}
	if len(leavers) == 0 {
		return
	}
	// Laggards are weighed under the settings, and beside the segments, that the same delta brings.
	next, err := head.Seal(&placement.Delta{Servers: delta.Servers, Retire: delta.Retire, Tables: slices.Clone(delta.Tables)})
	if err != nil {
		return // The delta itself meets the same error.
	}
	// A switch takes its segments as they were staged, and leaves these to [Roster.Reweigh].
	switched := map[string]bool{}
	for _, t := range delta.Tables {
		if t.Take {
			switched[placement.TableOf(t.Name)] = true
		}
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	a := newAmendment(next)
	left := func(replica growingReplica) bool { return slices.Contains(leavers, replica.server) }
	for _, g := range r.growing {
		if r.lead == nil || r.lead.cold[g.table] || switched[g.table] || !slices.ContainsFunc(g.replicas, left) {
			continue
		}
		if !g.matches(new(find(head, g.table, g.name, g.id))) {
			continue // A change to it is on its way to being applied.
		}
		seg, table := a.segment(g.table, g.name, g.id)
		r.weigh(g.listedAs(seg), lagRulesFor(next, g.table), func(s *server, from, to standing) {
			if from != online && to == online {
				seg.Offline, seg.Online = transfer(s.record.ID, seg.Offline, seg.Online)
				a.put(table, seg)
			}
		})
	}
	for table, resorts := range a.segments {
		addPuts(delta, table, resorts)
	}
}

// listedAs returns g with the replicas of seg. It has none if the segment has gone.
func (g *growth) listedAs(seg *placement.Segment) *growth {
	next := &growth{id: g.id, table: g.table, name: g.name, partition: seg.Partition}
	for _, id := range slices.Concat(seg.Online, seg.Offline) {
		next.replicas = append(next.replicas, growingReplica{id, standingOf(seg, id)})
	}
	return next
}

// addPuts has a delta put some segments of a table, in place of what it puts under their names.
func addPuts(delta *placement.Delta, table string, segments map[string]*placement.Segment) {
	at := slices.IndexFunc(delta.Tables, func(t placement.TableDelta) bool { return t.Name == table })
	if at < 0 {
		at = len(delta.Tables)
		delta.Tables = append(delta.Tables, placement.TableDelta{Name: table})
	}
	t := &delta.Tables[at]
	t.Put = slices.DeleteFunc(slices.Clone(t.Put), func(s placement.Segment) bool { return segments[s.Name] != nil })
	for _, seg := range segments {
		t.Put = append(t.Put, *seg)
	}
	t.Prior = nil // It knows only the names that the writer gave.
}
