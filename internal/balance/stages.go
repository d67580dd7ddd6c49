package balance

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Under age_tiers the planner sees a table once for each stage. Those views share all that is counted,
// and differ in their rules, so each stage has its own count, tier and shards:
//
//	Planner.tables ─▶ table{hot, 3} ─┬─▶ contents
//	                  table{cold, 2} ┘
//
// As the date moves on, a segment is taken off one view's counts and put on the next one's.

// dates are what segments are aged by.
type dates struct {
	// safe is retention's date, which no clock can put ahead. latest is the most that any clock says.
	safe, latest time.Time
}

// SetDates gives the dates for the next [Planner.Observe].
func (p *Planner) SetDates(safe, latest time.Time) { p.dates = dates{safe, latest} }

// newTable returns the view of a table's first stage, which is the only one without age_tiers.
func newTable(now *placement.Table, date time.Time) *table {
	first := &table{rules: rulesOf(now), contents: &contents{
		sizer: sizerOf(now), now: now, date: date,
		replicasOn: map[serverID]int{}, shardsOn: map[serverID]int{}, shards: map[int32]*shard{}, warm: map[int32]*partition{},
	}}
	first.views = []*table{first}
	if first.tier == "" {
		return first
	}
	first.stages, _ = plan.ReadStages(now.Settings()) // The rules have a tier only if these are valid.
	for i, stage := range first.stages[1:] {
		view := *first
		view.stage, view.tier, view.Replicas = i+1, stage.Tier, stage.Replicas
		first.views = append(first.views, &view)
	}
	return first
}

// viewOf returns the view for the segments with an end.
func (t *table) viewOf(end int64) *table { return t.views[retention.StageOf(t.stages, end, t.date)] }

// cutAtStage ends a run before its first segment of another stage, and returns the view of its own.
func (r *run) cutAtStage(t *table) *table {
	if len(t.views) == 1 {
		return t
	}
	_, end := r.batch.Span(r.from)
	view := t.viewOf(end)
	for i := r.from + 1; i < r.to; i++ {
		if _, end := r.batch.Span(i); t.viewOf(end) != view {
			r.to = i
		}
	}
	return view
}

// age brings a table to the planner's date, and adds the segments that change their stage to edits. It reads only those near a cutoff.
func (p *Planner) age(t *table, edits []edit) []edit {
	was, is := t.date, p.dates.safe
	if len(t.views) == 1 || was.Equal(is) {
		return edits
	}
	var crossed []*placement.Segment
	for i, stage := range t.stages[:len(t.stages)-1] {
		from, to := retention.StageCutoff(stage, was), retention.StageCutoff(stage, is)
		for s := range t.now.Select(placement.Filter{Start: min(from, to) - 1, End: max(from, to) + 1}) {
			// One that passes several cutoffs is taken at the first.
			if before, after := retention.StageOf(t.stages, s.End, was), retention.StageOf(t.stages, s.End, is); before != after && min(before, after) == i {
				crossed = append(crossed, &s)
			}
		}
	}
	for _, s := range crossed {
		p.countSegment(t, s, -1)
	}
	t.date = is
	for _, s := range crossed {
		p.countSegment(t, s, +1)
		r := ref{t.now.Name(), s.Name}
		p.worklist.forget(r)
		delete(p.orders, r)
		delete(p.shifts, r)
		edits = append(edits, edit{t, s})
	}
	return edits
}

// inStageTier reports whether a site is in the tier that the rules ask for, if any.
func (r *rules) inStageTier(at site) bool { return r.tier == "" || at.tier == r.tier }

// namesTier reports whether any of the table's stages is in a tier.
func (t *table) namesTier(tier string) bool {
	return slices.ContainsFunc(t.stages, func(s plan.Stage) bool { return s.Tier == tier })
}

// allInTier reports whether some servers are all in the tier of a view's stage.
func (f *fleet) allInTier(t *table, ids []serverID) bool {
	return t.tier == "" || f.inTier(ids, t.tier) == len(ids)
}

// servesFirstStage reports whether a server's work on a table may be for segments that can have extra replicas.
func (p *Planner) servesFirstStage(t *table, server string) bool {
	if t.tier == "" {
		return true
	}
	listing, _ := p.snapshot.ServerByName(server)
	return listing.Attrs["tier"] == t.tier
}

// placeBy returns the view by which a segment is placed, and its shard unless it is placed alone.
func (p *Planner) placeBy(t *table, s *placement.Segment) (*table, *shard) {
	t = t.viewOf(s.End)
	sh := t.shards[t.shardNumber(s.Partition, s.Start, s.Name)]
	if t.tier == "" {
		return t, sh
	}
	f, l := &p.fleet, listingOf(s)
	// A date that is behind, as after a restore, would otherwise bring all the old data back to the first tier.
	if f.inTier(l.all(), t.tier) == 0 {
		for stage := retention.StageOf(t.stages, s.End, p.dates.latest); stage > t.stage; stage-- {
			if f.inTier(l.all(), t.views[stage].tier) > 0 {
				return t.views[stage], nil
			}
		}
	}
	if sh == nil {
		return t, nil
	}
	if sh.target == nil {
		p.planShard(sh)
	}
	// It joins its shard only in the right tier, and where there is room.
	if !f.allInTier(t, sh.target) || slices.ContainsFunc(sh.target, func(id serverID) bool { return f.servers[id].lowDisk && !l.has(id) }) {
		return t, nil
	}
	return t, sh
}

// tellDates reads the store's date once a minute, if some table has stages. Until it has one, no segment changes its tier by age.
func (r *runner) tellDates(ctx context.Context, snapshot *placement.Snapshot) error {
	if time.Since(r.dated) < upkeepEvery || !hasStages(snapshot) {
		return nil
	}
	r.dated = time.Now()
	safe, _, err := r.date(ctx)
	if err != nil && !r.Watch {
		return err
	} else if err != nil {
		slog.Warn("balance: moves by age are put off", "error", err)
		safe = r.planner.dates.safe
	}
	// The store picks by its own date, which runs on until the next reading.
	r.planner.SetDates(safe, time.Now().Add(max(0, r.storeAhead)+upkeepEvery))
	return nil
}

func hasStages(snapshot *placement.Snapshot) bool {
	for t := range snapshot.Tables() {
		if t.Settings()[plan.SettingAgeTiers] != "" {
			return true
		}
	}
	return false
}
