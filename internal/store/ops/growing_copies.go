package ops

import (
	"slices"

	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// A growing replica stands in for another only once it is as far along. Progress is not in
// the placement, so the draft only says whom each load stands in for, and the load counts as
// confirmed once it has caught up. A forced change asks for none of this.

// givesUpGrowing reports whether a growing segment that stays would lose an online replica.
func (d *Draft) givesUpGrowing(s *slot) bool {
	return s.drained || s.now.Growing && s.exists && s.sameContent() && !d.change.Force &&
		slices.ContainsFunc(s.before.Online, func(id placement.ServerID) bool { return !lists(&s.now, id) })
}

// mustKeepUp reports whether a replica that is online already must be confirmed
// again, since one that may be further along is given up.
func (d *Draft) mustKeepUp(s *slot, id placement.ServerID) bool {
	return (d.givesUpGrowing(s) || s.succeeds != nil) && d.mayStandIn(s, id)
}

func (d *Draft) mayStandIn(s *slot, id placement.ServerID) bool {
	server := d.serverByID(id)
	return server.Alive && (!s.drained || server.Declared == placement.Up)
}

// drainGrowing has a drain wait for the replicas that will stand in for the server's growing ones.
func (d *Draft) drainGrowing(server placement.ServerID) {
	for t := range d.head.Tables() {
		if !t.HasGrowing() {
			continue
		}
		for s := range Where(t, func(online, _ []placement.ServerID) bool { return slices.Contains(online, server) }) {
			if s.Growing {
				d.slot(history.Ref{Table: t.Name(), Name: s.Name}).drained = true
			}
		}
	}
}

// switchGrowing has a switch wait for the staged successors of the growing segments that it ends.
// They were loaded as they were staged, and may have fallen behind since.
func (d *Draft) switchGrowing(t *table) {
	shown := d.head.Table(t.name)
	if d.change.Force || !shown.HasGrowing() || !t.base.HasGrowing() {
		return
	}
	open := placement.Filter{Start: placement.NoEnd - 1, End: placement.NoEnd}
	ended := map[int32][]placement.SegmentID{}
	for s := range shown.Select(open) {
		if s.Growing && !t.base.Has(&s) {
			ended[s.Partition] = append(ended[s.Partition], s.ID)
		}
	}
	for s := range t.base.Select(open) {
		if s.Growing && ended[s.Partition] != nil && !shown.Has(&s) {
			d.slot(history.Ref{Table: t.name, Name: s.Name}).succeeds = ended[s.Partition]
		}
	}
}

// stream is the growing segments of one partition, of which each is taken to succeed the last.
type stream struct {
	table     *table
	partition int32
}

// replacedGrowing returns the growing segments that the change drops or gives new content, by whichever ops.
func (d *Draft) replacedGrowing() map[stream][]placement.SegmentID {
	replaced := map[stream][]placement.SegmentID{}
	for _, s := range d.slots {
		if s.existed && s.before.Growing && (!s.exists || !s.sameContent()) {
			key := stream{s.table, s.before.Partition}
			replaced[key] = append(replaced[key], s.before.ID)
		}
	}
	return replaced
}

// standsFor returns the [Load.StandsFor] of a slot's loads.
func (d *Draft) standsFor(s *slot, replaced func() map[stream][]placement.SegmentID) []placement.SegmentID {
	switch {
	case s.succeeds != nil:
		return s.succeeds
	case d.givesUpGrowing(s):
		return []placement.SegmentID{s.now.ID}
	case s.now.Growing && s.exists && !s.sameContent() && !d.change.Force:
		return replaced()[stream{s.table, s.now.Partition}]
	}
	return nil
}
