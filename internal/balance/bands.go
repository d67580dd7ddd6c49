package balance

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// cutAtBand ends a run before its first segment of another band, and returns a time in the run's own.
func (r *run) cutAtBand(bands plan.Bands) int64 {
	if bands.Length == 0 {
		return placement.NoStart
	}
	first, _ := r.batch.Span(r.from)
	for i := r.from + 1; i < r.to; i++ {
		if start, _ := r.batch.Span(i); bands.Of(start) != bands.Of(first) {
			r.to = i
		}
	}
	return first
}

// In a warm partition a replica outside the target passes for an extra one. Those that a segment leaves behind as it
// moves to its band's shard would then spend the budget for heat. So the table remembers them, and they go when the move ends.

// noteMove remembers what a segment of a table with bands leaves behind, if these additions are for its shard.
func (t *table) noteMove(s *placement.Segment, sh *shard, v projection) {
	if t.Bands.Length == 0 || t.stage > 0 || sh == nil || len(without(v.add, sh.target)) == len(v.add) || t.vacated[s.Name] != nil {
		return
	}
	listed := listingOf(s).all()
	left := without(listed, sh.target)
	if len(listed) > t.Replicas {
		// Some are for heat. A segment that was placed without bands came from its partition's first shard.
		first := t.shardNumber(s.Partition, placement.NoStart, s.Name)
		left = slices.DeleteFunc(left, func(id serverID) bool { return !t.isTarget(first, id) })
	}
	if len(left) == 0 {
		return
	}
	if t.vacated == nil {
		t.vacated = map[string][]serverID{}
	}
	t.vacated[s.Name] = left
}

// forgetMove ends a move once the segment is gone, which makes after nil, or has left its old servers.
func (t *table) forgetMove(name string, after *placement.Segment) {
	if after == nil || !slices.ContainsFunc(t.vacated[name], listingOf(after).has) {
		delete(t.vacated, name)
	}
}

// isVacating reports whether segments may be leaving a server for their bands' shards. What it still has is then no sign of heat.
func (pt *partition) isVacating(id serverID) bool {
	t := pt.table
	return len(t.vacated) > 0 && t.isTarget(t.shardNumber(pt.number, placement.NoStart, ""), id)
}

// ownsBand reports whether a server has a stretch for its band's shard. That gives it no claim on the newer ones.
func (pt *partition) ownsBand(at int, id serverID) bool {
	t := pt.table
	return t.Bands.Length > 0 && t.isTarget(t.shardNumber(pt.number, pt.stretches[at].from.Start, ""), id)
}
