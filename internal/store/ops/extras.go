package ops

import (
	"iter"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Each query that reads a segment needs one of its servers. Among hot segments a writer's few would be full before a
// balancer could copy it. So in a partition that a balancer relieves, new data inherits its neighbours' extra replicas,
// and a segment that a writer moves keeps its own. They join the delta last: the change is judged, and waits, as if it had none.

const (
	// mostHeirs is the most segments that a change may touch for them to inherit. More are a bulk load.
	mostHeirs = 64
	// neighbours is how many earlier segments are searched for extra replicas. The nearest may itself have none yet.
	neighbours = 4
)

// findExtras is the last step of a draft. One that is made again finds no others than the first did, so none is paid for twice.
func (d *Draft) findExtras() {
	c := d.change
	// A job gives exact listings. An op on a server may drain or retire one that has the neighbours.
	if c.Allowance == nil || c.OfJob || c.Stage != nil || len(d.slots) > mostHeirs || c.namesServers() {
		return
	}
	for _, s := range d.slots {
		target := d.heirsTarget(s)
		if target == 0 {
			continue
		}
		ref := history.Ref{Table: s.table.name, Name: s.now.Name}
		if s.sameContent() {
			s.extras = d.fitExtras(s, s.before.Online, len(s.before.Online))
			continue
		}
		if earlier, known := c.inherited[ref]; known {
			s.extras = d.fitExtras(s, earlier, placement.MaxReplicas)
			continue
		}
		model := s.fullestNeighbour()
		s.extras = d.fitExtras(s, model, len(model))
		// What takes the place of a segment with as many extra replicas adds none to the fleet.
		free := min(len(s.extras), s.takeFreed(target))
		s.extras = s.extras[:free+c.Allowance.Take(len(s.extras)-free)]
		if c.inherited == nil {
			c.inherited = map[history.Ref][]placement.ServerID{}
		}
		c.inherited[ref] = s.extras
	}
}

// heirsTarget returns the table's target if a slot may have extra replicas, and otherwise 0.
func (d *Draft) heirsTarget(s *slot) int {
	t := s.table
	if !s.exists || s.picked || s.now.Growing || len(s.now.Offline) > 0 || t.dropped || t.base == nil || !d.change.Allowance.Covers(t.name, s.now.Partition) {
		return 0
	}
	if s.sameContent() {
		// A listing that only removes one server is meant exactly. So is one from a writer who has seen the last, as a balancer has.
		moves := slices.ContainsFunc(s.now.Online, func(id placement.ServerID) bool { return !lists(&s.before, id) })
		if !moves && len(s.before.Online) <= len(s.now.Online)+1 || d.change.IfVersion != nil {
			return 0
		}
	}
	targets, _ := plan.ReadTargets(t.settings) // The draft has checked them.
	// Under strict_groups a writer that names servers decides which have the whole partition.
	if targets.Everywhere || copies.NeedsWholePartitions(t.settings) || len(s.now.Online) != targets.Replicas || d.hasAged(s) {
		return 0
	}
	return targets.Replicas
}

// serving returns the servers that have a segment or are loading it.
func serving(s *placement.Segment) []placement.ServerID {
	return slices.DeleteFunc(slices.Concat(s.Online, s.Offline), func(id placement.ServerID) bool { return slices.Contains(s.Disabled, id) })
}

// replaced yields the slots whose data the change takes out of the partition of s.
func (s *slot) replaced() iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for _, other := range s.table.slots {
			if other.existed && (!other.exists || !other.sameContent()) && other.before.Partition == s.now.Partition && !yield(other) {
				return
			}
		}
	}
}

// fullestNeighbour returns the servers of the segment that has most, among those just before s and those that it replaces.
func (s *slot) fullestNeighbour() (ids []placement.ServerID) {
	var model placement.SegmentID
	consider := func(other *placement.Segment) {
		// The id breaks a tie, since slots come in no order.
		if on := serving(other); !other.Growing && (len(on) > len(ids) || len(on) == len(ids) && other.ID > model) {
			ids, model = on, other.ID
		}
	}
	for other := range s.replaced() {
		consider(&other.before)
	}
	start, left := s.now.Start, neighbours
	if start == placement.NoStart {
		start = placement.NoEnd
	}
	for older := range s.table.base.Backward(s.now.Partition, start) {
		consider(&older)
		if left--; left == 0 {
			break
		}
	}
	return ids
}

// takeFreed returns the extra replicas of the fullest segment that s replaces. Each counts for one successor.
func (s *slot) takeFreed(target int) int {
	var fullest *slot
	for other := range s.replaced() {
		if !other.freed && (fullest == nil || len(serving(&other.before)) > len(serving(&fullest.before))) {
			fullest = other
		}
	}
	if fullest == nil {
		return 0
	}
	fullest.freed = true
	return max(0, len(serving(&fullest.before))-target)
}

// fitExtras returns those of some servers that s may have besides its own, up to so many in all. They are in
// the tiers that the writer chose. If the table requires a zone they are in its zones too, so no router comes to depend on one.
func (d *Draft) fitExtras(s *slot, from []placement.ServerID, most int) (ids []placement.ServerID) {
	room := most - len(s.now.Online)
	if room <= 0 || len(from) == 0 {
		return nil
	}
	anyZone := plan.RequirementOf(s.table.settings).Zone == ""
	for _, id := range from {
		server, known := d.head.Server(id)
		beside := func(own placement.ServerID) bool {
			named := d.serverByID(own)
			return !named.External && named.Attrs["tier"] == server.Attrs["tier"] && (anyZone || named.Attrs["zone"] == server.Attrs["zone"])
		}
		if known && server.State() == placement.Up && !server.External && !lists(&s.now, id) && slices.ContainsFunc(s.now.Online, beside) {
			ids = append(ids, id)
		}
	}
	if !s.sameContent() {
		ids = slices.DeleteFunc(ids, d.change.Allowance.PassesOver)
	}
	return ids[:min(len(ids), room)]
}

// ExtraLoads yields the inherited replicas. Nothing waits for them, so it only saves time to order them early.
func (d *Draft) ExtraLoads() iter.Seq[Load] {
	return func(yield func(Load) bool) {
		handover := sync.OnceValue(d.handover)
		for _, s := range d.slots {
			for _, id := range s.extras {
				if !s.sameContent() && !yield(Load{Server: id, Table: s.table.name, Segment: &s.now, Settings: s.table.settings, Ended: s.mayCommit(handover)}) {
					return
				}
			}
		}
	}
}

// addExtras lists a slot's extra replicas in its outcome. A new one is online only if it plainly has the
// same data as the writer's. The roster puts any other online, once it has loaded and been checked.
func (d *Draft) addExtras(s *slot, next *placement.Segment) {
	for _, id := range s.extras {
		online := s.sameContent()
		if !online && d.ExtraReports != nil && s.table.settings[bounds.Setting] == "" {
			report, loaded := d.ExtraReports(id, next.ID)
			online = loaded && report.DataDigest == next.DataDigest
		}
		if online {
			next.Online = with(next.Online, id)
		} else {
			next.Offline = with(next.Offline, id)
		}
	}
}
