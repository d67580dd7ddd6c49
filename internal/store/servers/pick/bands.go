package pick

import (
	"iter"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// Under bands a partition's earlier segments are mostly of other shards. So a shard's servers
// are learned from the partitions that were in it during earlier bands.

// mostBands is how many are searched. That matters only to a table with fewer partitions than shards.
const mostBands = 64

func (p *Picker) banded(partition int32) bool {
	return p.targets.Bands.Length > 0 && partition != placement.NoPartition
}

// serversOfShard returns those that a shard's segments have in common. Extra copies drop out, as each partition has its own.
func (p *Picker) serversOfShard(partition, shard int32) (ids []placement.ServerID) {
	for s := range p.shardmates(partition, shard) {
		has := s.Online
		if s.Growing { // One that is offline only lags.
			has = slices.Sorted(slices.Values(slices.Concat(s.Online, s.Offline)))
		}
		if common := placement.Intersect(ids, has); len(ids) == 0 {
			ids = has
		} else if len(common) >= p.targets.Replicas {
			ids = common
		}
		if 0 < len(ids) && len(ids) <= p.targets.Replicas {
			break
		}
	}
	return ids
}

// extrasOf returns the servers that have s beyond its shard's own.
func (p *Picker) extrasOf(s *placement.Segment) []placement.ServerID {
	own := p.serversOfShard(s.Partition, p.shard(s))
	if len(own) > p.targets.Replicas {
		return s.Online[min(len(s.Online), p.targets.Replicas):] // They cannot be told apart, so as many are kept.
	}
	return slices.DeleteFunc(slices.Clone(s.Online), func(id placement.ServerID) bool { return slices.Contains(own, id) })
}

// shardmates yields a few segments of a shard, two from each band in which it finds any. It looks near a partition.
func (p *Picker) shardmates(partition, shard int32) iter.Seq[*placement.Segment] {
	size, bands := int32(p.targets.GroupSize), p.targets.Bands
	return func(yield func(*placement.Segment) bool) {
		// Partitions are mostly numbered from 0, or else one after another.
		for _, near := range slices.Compact([]int32{partition, max(0, partition-1), max(0, partition-size), partition % size, 0}) {
			for band := range p.bandsOf(near) {
				turn := (shard - int32(band%int64(size)) + size) % size
				for _, other := range slices.Compact([]int32{near - near%size + turn, turn}) {
					newest := newestBy(p.Segments, other, min(bands.Start(band+1)-1, p.latestStart()))
					if newest != nil && p.shard(newest) == shard && (!yield(newest) || !yield(p.oldestBeside(newest))) {
						return
					}
				}
			}
		}
	}
}

// oldestBeside returns the first of a partition's segments in the band of s. It is the last to get extra copies.
func (p *Picker) oldestBeside(s *placement.Segment) *placement.Segment {
	band := p.targets.Bands.Of(s.Start)
	for older := range p.Segments.Select(placement.Filter{Partitions: []int32{s.Partition}, Start: p.targets.Bands.Start(band), End: s.Start}) {
		if older.Partition == s.Partition && p.stageOf(&older) == p.stage && p.targets.Bands.Of(older.Start) == band {
			return &older
		}
	}
	return s
}

// bandsOf yields the bands in which a partition has segments, the newest first.
func (p *Picker) bandsOf(partition int32) iter.Seq[int64] {
	bands := p.targets.Bands
	return func(yield func(int64) bool) {
		by := p.latestStart()
		for range mostBands {
			s := newestBy(p.Segments, partition, by)
			if s == nil || !yield(bands.Of(s.Start)) || bands.Of(s.Start) == 0 {
				return
			}
			by = bands.Start(bands.Of(s.Start)) - 1
		}
	}
}

// newestBy returns the last segment of a partition that starts by then, or nil.
func newestBy(table *placement.Table, partition int32, start int64) *placement.Segment {
	for s := range table.Backward(partition, start) {
		return &s
	}
	return nil
}
