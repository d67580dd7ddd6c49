package copies

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// SplitBy is [Fleet.Splits] and [Fleet.SplitsAllowed] for a table that takes its next
// generation. It returns a partition that would no longer be whole on any server that may be asked.
func (f Fleet) SplitBy(settings placement.Attrs, before, after *placement.Table) (partition int32, found bool) {
	if !NeedsWholePartitions(settings) {
		return 0, false
	}
	partition = placement.NoPartition
	after.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			if g.Partition == partition || g.Partition == placement.NoPartition {
				continue
			}
			partition = g.Partition
			had, has := before.Holders(partition, nil), after.Holders(partition, nil)
			if len(has) == 0 {
				has = holdersOfTheRest(before, after, partition, had)
			}
			if found = f.AnyUsable(had) && !f.AnyUsable(has) || f.Bars(f, settings, had, has); found {
				return false
			}
		}
		return true
	})
	return partition, found
}

// holdersOfTheRest returns the servers that have all of a partition of after, but for the new segments
// whose every replica a writer has set offline. If it has no others, it returns those that had it.
func holdersOfTheRest(before, after *placement.Table, partition int32, had []placement.ServerID) []placement.ServerID {
	ids, first := had, true
	for s := range after.Select(placement.Filter{Partitions: []int32{partition}}) {
		_, existed := before.Lookup(s.Name)
		switch {
		case s.Partition != partition, !existed && len(s.Online) == 0 && len(s.Disabled) == len(s.Offline):
		case first:
			ids, first = slices.Clone(s.Online), false
		default:
			ids = placement.Intersect(ids, s.Online)
		}
		if !first && len(ids) == 0 {
			break
		}
	}
	return ids
}
