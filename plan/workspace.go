package plan

import (
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/protocol/idlist"
	"github.com/tidemark/tidemark/internal/query/cover"
	"github.com/tidemark/tidemark/internal/query/rowset"
	"github.com/tidemark/tidemark/placement"
)

// workspace is the memory of a Plan, and its state while it is being made.
type workspace struct {
	snapshot *placement.Snapshot
	table    *placement.Table
	health   Health
	settings
	required  Requirement
	from      string          // the planner's zone
	zonePrice float32         // zero if the preferred zone is a rank alone
	prefer    placement.Attrs // the query's
	labelled  bool            // servers' labels matter
	stable    bool            // the query has an affinity key
	key       uint64          // its hash
	source    source
	spill     float32
	again     bool // only some ids are planned
	packs     bool // ids may be left packed

	batch   placement.Batch // every match, in the table's order
	servers []server        // by id; zero but for those in met
	met     []placement.ServerID
	recipe
	ids       []placement.SegmentID // every assigned id, by server
	assigned  int                   // how many of ids
	stretches []idlist.Stretch      // of ids that have not been written out
	unsorted  []ownStretch
	loose     []placement.SegmentID            // of one span, on their way
	rows      [rowset.Size]placement.SegmentID // of one homed group, by row
	origins   []int32                          // for each of ids, its place in batch; made on demand
	search    cover.Search
	terms     []cover.Terms
	strays    []stray
	// strayReplicas has the replicas of the strays of homed groups.
	strayReplicas []placement.ServerID
	seed          uint64
	self          *workspace // differs if the Plan has been moved
	willing       func(placement.ServerID) bool
	modest        int // plans in a row that needed little of this memory

	// The partition being read under StrictGroups.
	partition int32
	firstSpan int
	pending   int32 // segments
	common    []placement.ServerID
	bound     []boundMatches // of the partitions that have been assigned
}

func (w *workspace) begin(p *Planner, s *placement.Snapshot, q *Query, table *placement.Table, exclude []placement.ServerID) {
	set := readSettings(table.Settings())
	if set.zone == LocalZone {
		set.zone = p.Zone
	}
	w.snapshot, w.table, w.health, w.settings = s, table, p.Health, set
	w.source, w.spill = source{s.Version(), table.Name(), table.Digest()}, float32(max(p.Share, DefaultShare))
	w.required, w.from, w.prefer = RequirementOf(table.Settings()), p.Zone, q.Prefer
	w.labelled = set.zone != "" || set.tiers != "" || w.required != Requirement{} || len(q.Prefer) > 0
	w.stable = q.Affinity != ""
	w.zonePrice = p.ZonePrice
	if w.stable {
		w.key, w.zonePrice = xxh3.HashString(q.Affinity), 0 // The key replaces the choice by load.
	}
	w.batch.Keep, w.batch.Deferred, w.batch.Mixed = true, true, !set.strict && !w.stable
	w.batch.TakeHomes()
	if w.self != w { // a method value allocates, so it is made once
		w.self, w.willing = w, w.isFirstRank
	}
	// The choices that Willing leads to are kept in the table for every query, so one
	// that has a taste of its own must neither use them nor replace them.
	w.batch.Willing = w.willing
	if set.strict || set.balanced || w.stable || len(q.Prefer) > 0 {
		w.batch.Willing = nil
	}
	for _, id := range w.met {
		w.servers[id] = server{}
	}
	w.met, w.spans, w.owners, w.origins, w.pending = w.met[:0], w.spans[:0], w.owners[:0], w.origins[:0], 0
	w.subsets, w.bound = w.subsets[:0], w.bound[:0]
	if n := int(s.NextServerID()); n > len(w.servers) {
		w.servers = make([]server, n+n/8)
	}
	if w.seed == 0 {
		w.seed = rand.Uint64()
	}
	for _, id := range exclude {
		if s.ServerState(id) != placement.Down {
			w.met, w.servers[id].price = append(w.met, id), unusable|price(id)
		}
	}
}

func (w *workspace) end() { w.snapshot, w.table, w.health, w.prefer = nil, nil, nil, nil }

// reset empties the plan. After a run of modest plans it lets go of the memory
// of a huge one, which would otherwise stay with every pooled Plan that has
// ever made one.
func (p *Plan) reset() {
	const huge, mostIdle = 1 << 15, 64
	w := &p.work
	// A half's plan would go on holding its snapshot's leaves, and its memory, while unused.
	if p.halves != nil {
		p.halves.idle++
		if p.halves.idle > mostIdle {
			p.halves = nil
		}
	}
	p.Halves = p.Halves[:0]
	if w.modest++; cap(w.ids) < huge || w.batch.Len() > cap(w.ids)/16 {
		w.modest = 0
	}
	if w.modest > mostIdle {
		*p = Plan{work: workspace{seed: w.seed}}
	}
	clear(w.stretches)
	w.stretches, w.assigned = w.stretches[:0], 0
	clear(p.Assignments)
	p.Assignments, p.Missing, p.Matched, p.Strict = p.Assignments[:0], p.Missing[:0], 0, false
	p.RuledOut = 0
}

func (w *workspace) random() uint32 { return cover.Random(&w.seed) }
