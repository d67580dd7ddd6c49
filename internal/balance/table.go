package balance

import (
	"iter"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// table is what the planner keeps of one table, under the rules for one stage of its segments' life. See stages.go.
type table struct {
	rules
	*contents
}

// contents is what all of a table's stages share.
type contents struct {
	sizer
	// views has the table once for each of stages, or just once. Its segments are counted as of date.
	views  []*table
	stages plan.Stages
	date   time.Time
	now    *placement.Table
	// replicasOn counts its replicas by server, and shardsOn the shards that are meant for each.
	replicasOn, shardsOn map[serverID]int
	shards               map[int32]*shard
	warm                 map[int32]*partition
	expiry               expiry
	// vacated has, by segment, the servers that it is leaving for its shard's.
	vacated map[string][]serverID
}

// rules is what a table's settings ask of the balancer.
type rules struct {
	plan.Targets
	strict   bool
	locality locality
	// ageTiers is that setting. stage is one of its stages, and tier is empty without it.
	ageTiers, tier string
	stage          int
}

func rulesOf(t *placement.Table) rules {
	targets, _ := plan.ReadTargets(t.Settings()) // With an error there are none, and the table is left alone.
	r := rules{Targets: targets, strict: copies.NeedsWholePartitions(t.Settings()), locality: localityOf(t.Settings())}
	if stages, _ := plan.ReadStages(t.Settings()); stages != nil && targets.Replicas > 0 {
		r.ageTiers, r.tier = t.Settings()[plan.SettingAgeTiers], stages[0].Tier
		r.locality.preferred.Tiers = "" // Age alone says which tier.
	}
	return r
}

// listing is the replicas of a segment.
type listing struct{ online, offline, disabled []serverID }

func listingOf(s *placement.Segment) listing { return listing{s.Online, s.Offline, s.Disabled} }

func (l listing) all() []serverID { return slices.Concat(l.online, l.offline) }

func (l listing) has(id serverID) bool {
	return slices.Contains(l.online, id) || slices.Contains(l.offline, id)
}

// awaits reports whether a server should have the segment, and has not reported it.
func (l listing) awaits(id serverID) bool {
	return slices.Contains(l.offline, id) && !slices.Contains(l.disabled, id)
}

// alone is the shard number of a segment that is placed by itself.
const alone = copies.NoShard

// shardNumber says which segments this one must share its servers with.
func (r rules) shardNumber(partition int32, start int64, name string) int32 {
	if r.Replicas == 0 {
		return alone
	}
	return copies.Shard(r.Targets, r.strict, partition, start, name) + int32(r.stage*r.GroupSize)
}

func (r rules) shardsByName(partition int32) bool {
	return r.GroupSize > 0 && partition == placement.NoPartition
}

// followsHeat reports whether a segment may get extra replicas. A growing one may not, as each
// would read the stream again for a short life, unless a copy is of no use without it. Nor may one past its first stage.
func (r rules) followsHeat(growing bool) bool { return r.stage == 0 && (!growing || r.strict) }

// warmOf returns the warm partition in which a segment is tallied, or nil.
func (t *table) warmOf(partition int32, growing bool) *partition {
	if !t.followsHeat(growing) {
		return nil
	}
	return t.warm[partition]
}

// run is some neighbouring segments that have the same replicas, stage and shard, or one that is growing.
// It lasts only until the next is yielded.
type run struct {
	listing
	table            *table // The view of their stage.
	shard, partition int32
	growing          bool
	batch            *placement.Batch
	from, to         int
}

// amountOf reads each segment's size, which is most of the cost of a scan.
func (t *table) amountOf(r run) amount {
	a := amount{count: r.to - r.from}
	for i := r.from; i < r.to; i++ {
		a.bytes += t.size(r.batch.Size(i))
	}
	return a
}

// runsOf yields the segments of one partition that are in a range of time, and follow the heat.
func (t *table) runsOf(partition int32, within placement.Filter) iter.Seq[run] {
	// Segments with no partition match any filter, so for those any number will do.
	within.Partitions = []int32{max(0, partition)}
	return func(yield func(run) bool) {
		for r := range t.runs(within) {
			if r.partition == partition && r.table.followsHeat(r.growing) && !yield(r) {
				return
			}
		}
	}
}

// runs yields the segments that match, and decodes no name unless the shard depends on it.
func (t *table) runs(f placement.Filter) iter.Seq[run] {
	return func(yield func(run) bool) {
		var disabled []serverID
		t.now.Scan(f, new(placement.Batch), func(b *placement.Batch) bool {
			for _, g := range b.Groups {
				disabled = b.Disabled(disabled[:0], g)
				r := run{listing: listing{b.Online(g), b.Offline(g), disabled}, partition: g.Partition, batch: b}
				for r.from = int(g.From); r.from < int(g.To); r.from = r.to {
					name := ""
					r.to = int(g.To)
					if t.shardsByName(g.Partition) {
						name = b.Name(r.from)
						r.to = r.from + 1
					}
					if t.now.HasGrowing() {
						r.cutAtGrowing()
					}
					r.table = r.cutAtStage(t)
					r.shard = r.table.shardNumber(g.Partition, r.cutAtBand(t.Bands), name)
					if !yield(r) {
						return false
					}
				}
			}
			return true
		})
	}
}

// cutAtGrowing ends a run after its first segment if that is growing, or else before the first that is.
func (r *run) cutAtGrowing() {
	r.growing = r.batch.Growing(r.from)
	end := r.from + 1
	for !r.growing && end < r.to && !r.batch.Growing(end) {
		end++
	}
	r.to = end
}
