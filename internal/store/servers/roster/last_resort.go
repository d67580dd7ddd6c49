package roster

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// AddLastResorts adds, to a writer's delta that declares servers down or gives them another zone or tier, the laggards that must
// answer in their place. A version later, routers would meanwhile have had no replica.
// It leaves the tables that the delta edits to [Roster.Reweigh].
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
	next, err := head.Seal(&placement.Delta{Version: head.Version() + 1, Servers: delta.Servers})
	if err != nil {
		return // The whole delta meets the same error.
	}
	edited := map[string]bool{}
	for _, t := range delta.Tables {
		edited[placement.TableOf(t.Name)] = true
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	a := newAmendment(next)
	left := func(replica growingReplica) bool { return slices.Contains(leavers, replica.server) }
	for _, g := range r.growing {
		if r.lead == nil || r.lead.cold[g.table] || edited[g.table] || !slices.ContainsFunc(g.replicas, left) {
			continue
		}
		seg, table := a.segment(g.table, g.name, g.id)
		if !g.matches(seg) {
			continue
		}
		r.weigh(g, lagRulesFor(next, g.table), func(s *server, from, to standing) {
			if from != online && to == online {
				seg.Offline, seg.Online = transfer(s.record.ID, seg.Offline, seg.Online)
				a.put(table, seg)
			}
		})
	}
	if resorts := a.finish(); resorts != nil {
		delta.Tables = append(delta.Tables, resorts.Tables...)
	}
}
