package placement

import (
	"github.com/tidemark/tidemark/internal/query/rowset"
)

// A planner trades detail for speed with three fields of a Batch:
//
//   - Deferred leaves IDs empty. A caller that is going to reorder the ids can then have
//     CopyIDs put each straight in its place. Such a scan also keeps the groups of any
//     branch that it takes whole, for the next.
//   - Mixed allows a group whose segments have different replicas, where there would
//     otherwise be a group for nearly every segment.
//   - Willing, if set, says that any replica for which it is true will do. A scan may then
//     take a branch of a few thousand matches that have many different replicas, pick one
//     for each, and order the branch by server. Such a group lists that server alone, and
//     NoPartition. The choice is kept until the branch changes, or Willing answers otherwise.

// TakeHomes lets scans that have Willing give homed groups.
//
// Internal use only.
func (b *Batch) TakeHomes() { b.homes = true }

// Homed reports whether the group is given by [Batch.Homes] alone.
//
// Internal use only.
func (g Group) Homed() bool { return g.replicas.offline() == homedRows }

// Homes returns the servers that have most of a homed group, and the rows of its leaf that
// each has online. The group starts at row first. Ignore what holds says of rows outside it.
//
// Internal use only.
func (b *Batch) Homes(g Group) (servers []ServerID, holds *[mostHomes]rowset.Set, first int) {
	r := &b.homed[g.replicas.at()]
	return r.homes.servers[r.part&1][:r.homes.count[r.part&1]], &r.homes.holds, int(r.first)
}

// AppendOnline appends the online replicas of one row of a homed group's leaf.
//
// Internal use only.
func (b *Batch) AppendOnline(dst []ServerID, g Group, row int) []ServerID {
	l := b.homed[g.replicas.at()].leaf
	width := int(l.slotWidth)
	for i := row * int(l.stride); i < (row+1)*int(l.stride); i++ {
		if v := slot(load(l.replicas, i*width) & maskOf(width)); v.isOnline() {
			dst = append(dst, v.server())
		}
	}
	return dst
}

// Remember makes the batch a record of where another's matches are, for [Batch.Retake].
// With nil it lets go of them.
//
// Internal use only.
func (b *Batch) Remember(other *Batch) {
	b.reset()
	if other != nil {
		b.runs, b.count, b.origins = append(b.runs, other.runs...), other.count, other.origins
	}
}

// Retake is like a scan that finds just the matches at these places of an earlier one.
// It searches for nothing, so its cost follows the places.
//
// Internal use only.
func (b *Batch) Retake(earlier *Batch, places []int32, each func(*Batch) bool) {
	b.reset()
	b.origins = earlier.origins
	s := scan{Batch: b}
	for len(places) > 0 {
		l, row, most := earlier.locate(int(places[0]))
		n, partition := 1, l.value(colPartition, row)
		for n < min(most, len(places)) && places[n] == places[0]+int32(n) {
			n++
		}
		if n > 1 && l.value(colPartition, row+n-1) != partition {
			n = l.column(colPartition).search(row, row+n, int64(partition)+1) - row
		}
		b.add(l, int32(partition), row, row+n)
		places = places[n:]
		if !s.step(n, each) {
			return
		}
	}
	if len(b.Groups) > 0 {
		each(b.fill())
	}
}
