// Package pick chooses servers for a new segment whose writer named none.
//
//	what it replaces, or the segment before it ─▶ inherit   in a replica group, or with extra copies
//	the table's tiers ──────────────────────────▶ top up    to the table's replicas
//	the servers that are away ──────────────────▶ keep      the places that no other can take
//
// It reads a few of the table's segments, whatever their number. So a choice is good and
// not the best, and the balancer mends the rest.
package pick

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

const (
	// heirs is how many new segments of one partition inherit extra copies in one
	// change. More are a bulk load, which would spend the balancer's whole budget.
	heirs = 8
	// longestLine is how many segments in a row may have as many copies and still hand them on.
	// Only a balancer gives copies back, so with none running every later segment would get them.
	longestLine = 256
	// lookBack is how many of a shard's turns are searched for a segment of it.
	lookBack = 16
)

// Fill is how full a server is.
type Fill struct {
	// Replicas counts those that are listed or on their way.
	Replicas int
	// Failing says that it cannot load some of them.
	Failing bool
	// LowDisk says that it has less room than it wants left.
	LowDisk bool
	// Overdue says that it has lately been far slower to load than others, or has fallen quiet.
	Overdue bool
}

// Table is what a [Picker] works from.
type Table struct {
	// Segments may be nil.
	Segments *placement.Table
	Settings placement.Attrs
	// Servers is the whole fleet, and Fills is by their ids. It may be short.
	Servers []placement.Server
	Fills   []Fill
	// Seed makes the choices among equals.
	Seed uint64
	// Now is the date by which segments are aged.
	Now time.Time
}

// Picker chooses for the new segments that one change gives one table.
type Picker struct {
	Table
	targets  plan.Targets
	strict   bool
	eachZone bool // The table requires the local zone.
	random   *rand.Rand
	byID     map[placement.ServerID]*candidate
	// open has the servers that can take a replica, now or once they are back.
	open     []*candidate
	scratch  []*candidate // See lightest.
	surveyed bool
	anyRoom  bool                           // Some server that runs is not low on disk.
	shards   map[int32][]placement.ServerID // As this change has placed them.
	heirs    map[int32]int                  // By partition.
	owners   map[int32][]placement.ServerID // See ownsPartition.
	// stages is nil without age_tiers. The picker is for one of them, and the first has those of the later ones.
	stages plan.Stages
	stage  int
	later  []*Picker

	// Blind says that a choice holds only while no segment of the table changes.
	Blind bool
}

// New returns nil if the table has no replicas setting.
func New(t Table) *Picker { return newOfStage(t, 0) }

func newOfStage(t Table, stage int) *Picker {
	targets, _ := plan.ReadTargets(t.Settings) // The store has checked them.
	if targets.Replicas == 0 {
		return nil
	}
	p := &Picker{
		Table: t, targets: targets, strict: copies.NeedsWholePartitions(t.Settings), random: rand.New(rand.NewPCG(t.Seed, 0)),
		byID: map[placement.ServerID]*candidate{}, shards: map[int32][]placement.ServerID{}, heirs: map[int32]int{},
		owners: map[int32][]placement.ServerID{},
	}
	if p.stages, _ = plan.ReadStages(t.Settings); p.stages != nil {
		p.stage, p.targets.Replicas = stage, p.stages[stage].Replicas
	}
	p.enlist()
	p.keepToTier()
	return p
}

// For returns, ascending, the servers for s: fewer than the table asks for if no
// more qualify, and none unless one of them runs. It follows replaced, if that is not nil. Any that it must choose
// come first from earlier, so that a change that is worked out again loads nothing twice.
func (p *Picker) For(s, replaced *placement.Segment, earlier []placement.ServerID) []placement.ServerID {
	if p.targets.Everywhere {
		return p.allOpen(s)
	}
	if stage := p.stageOf(s); stage != p.stage {
		later := p.ofStage(stage)
		ids := later.For(s, replaced, earlier)
		p.Blind = p.Blind || later.Blind
		return ids
	}
	shard := p.shard(s)
	ids := p.inherit(s, replaced, shard)
	fresh := shard != copies.NoShard && len(ids) == 0
	// Another change may be giving the same shard its first segment, or moving it.
	p.Blind = p.Blind || fresh || p.strict
	for _, id := range earlier {
		if len(ids) < p.targets.Replicas && p.takes(id) && p.tierAllows(id) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	for len(ids) < p.targets.Replicas {
		id, found := p.lightest(ids, fresh, func(c *candidate) bool { return !c.away })
		if !found {
			break
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 {
		return nil
	}
	ids = p.keepPlaces(ids, s, earlier)
	if shard != copies.NoShard {
		p.shards[shard] = slices.Clone(ids)
	}
	for _, id := range ids {
		p.byID[id].replicas++
		p.byID[id].hasTable = true
	}
	slices.Sort(ids)
	return ids
}

func (p *Picker) allOpen(s *placement.Segment) (ids []placement.ServerID) {
	for _, c := range p.open {
		if !c.away {
			ids = append(ids, c.id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	for _, c := range p.open {
		if c.away && p.mayList(s, ids, c) && (c.stopped() || p.opensZone(ids, c)) {
			ids = append(ids, c.id)
		}
	}
	ids = ids[:min(len(ids), p.targets.Replicas)]
	slices.Sort(ids)
	return ids
}

func (p *Picker) shard(s *placement.Segment) int32 {
	if p.stageOf(s) != p.stage {
		return otherStage
	}
	return copies.Shard(p.targets, p.strict, s.Partition, s.Start, s.Name)
}

// inherit returns the servers that s takes over from other segments, the shard's own first.
func (p *Picker) inherit(s, replaced *placement.Segment, shard int32) (ids []placement.ServerID) {
	add := func(more []placement.ServerID, most int) {
		for _, id := range more {
			if len(ids) < most && p.takes(id) && !p.spares(id) && !p.byID[id].offTier && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	if p.strict && s.Partition != placement.NoPartition {
		// A server that lacked s would no longer have all of the partition, so even one that drains gets it.
		ids = slices.DeleteFunc(p.Segments.Holders(s.Partition, nil), func(id placement.ServerID) bool { return p.byID[id] == nil || p.byID[id].away })
	}
	model := replaced
	// A growing segment is no guide to a commit: it has no extra copies, and may be offline for its lag.
	if model == nil || p.shard(model) != shard || model.Growing && model.Name != s.Name {
		model = p.before(s.Partition, s.Start, shard)
	}
	extra := model != nil && p.stage == 0 && p.stageOf(model) == 0 && !s.Growing && len(model.Online)+len(model.Offline)-len(model.Disabled) > p.targets.Replicas
	// A segment that replaces another gives back as many copies as it takes.
	if extra && model != replaced {
		p.heirs[s.Partition]++
		extra = p.heirs[s.Partition] <= heirs && !p.endsLongLine(model)
	}
	if shard == copies.NoShard {
		if extra || model != nil && model.Name == s.Name {
			add(model.Online, placement.MaxReplicas)
		}
		return ids
	}
	add(p.shards[shard], p.targets.Replicas)
	if p.banded(s.Partition) {
		if len(ids) < p.targets.Replicas {
			add(p.serversOfShard(s.Partition, shard), p.targets.Replicas)
		}
		if extra {
			add(p.extrasOf(model), placement.MaxReplicas)
		}
		return ids
	}
	if model == nil {
		model = p.ofShard(s.Partition, shard)
	}
	if model != nil {
		if len(model.Online) > p.targets.Replicas && model.Partition != placement.NoPartition {
			add(p.Segments.Holders(model.Partition, nil), p.targets.Replicas)
		}
		add(model.Online, p.targets.Replicas)
		if model.Growing {
			add(model.Offline, p.targets.Replicas)
		} else if p.strict {
			// A server that is still loading will have the whole partition again, and a new one never would.
			add(slices.DeleteFunc(slices.Clone(model.Offline), func(id placement.ServerID) bool { return slices.Contains(model.Disabled, id) }), p.targets.Replicas)
		}
	}
	if extra {
		add(model.Online, placement.MaxReplicas)
	}
	return ids
}

// endsLongLine reports whether s is the last of longestLine segments that have at least its copies.
func (p *Picker) endsLongLine(s *placement.Segment) bool {
	left := longestLine
	for older := range p.Segments.Backward(s.Partition, s.Start) {
		if left--; left == 0 || len(older.Online) < len(s.Online) {
			break
		}
	}
	return left == 0
}

// before returns the shard's segment that a new one follows in its partition, or nil. For
// new data that is the newest. A segment with no start is taken for new data. Under
// bands it may be of another shard, since heat stays with the partition.
func (p *Picker) before(partition int32, start int64, shard int32) *placement.Segment {
	if start == placement.NoStart {
		start = placement.NoEnd
	}
	start = min(start, p.latestStart())
	left := lookBack * max(1, p.targets.GroupSize)
	for s := range p.Segments.Backward(partition, start) {
		if p.shard(&s) == shard || p.banded(partition) {
			return &s
		}
		if left--; left == 0 {
			break
		}
	}
	return nil
}

// ofShard returns any segment of a shard, for one that is the first of its partition, or nil.
func (p *Picker) ofShard(partition, shard int32) *placement.Segment {
	if p.banded(partition) {
		for s := range p.shardmates(partition, shard) {
			return s
		}
		return nil
	}
	found := p.before(partition, placement.NoEnd, shard)
	step := int32(p.targets.GroupSize)
	if step == 0 || partition == placement.NoPartition {
		return found
	}
	// Partitions are mostly numbered from 0, or else one after another.
	for i := int32(0); found == nil && i < lookBack; i++ {
		found = p.before(shard+i*step, placement.NoEnd, shard)
	}
	if found == nil && partition >= step {
		found = p.before(partition-step, placement.NoEnd, shard)
	}
	return found
}
