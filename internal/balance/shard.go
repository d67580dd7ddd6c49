package balance

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
)

// shard is some segments that belong on the same servers: a partition under
// strict_groups, or what one server of a replica group holds. Its servers are
// chosen from tallies, so a change to one segment never reads the others.
type shard struct {
	table  *table
	number int32
	amount
	listed, online map[serverID]int
	target         []serverID // Ascending. Nil until it has been planned.
}

// whole reports whether each server of the target has all of the shard online.
func (sh *shard) whole() bool {
	return !slices.ContainsFunc(sh.target, func(id serverID) bool { return sh.online[id] < sh.count })
}

// resizeShard counts more segments in a shard, and returns it. It returns nil for alone.
func (p *Planner) resizeShard(t *table, number int32, more amount) *shard {
	if number == alone {
		return nil
	}
	sh := t.shards[number]
	if sh == nil {
		sh = &shard{table: t, number: number, listed: map[serverID]int{}, online: map[serverID]int{}}
		t.shards[number] = sh
		p.shards++
	}
	sh.add(more)
	for _, id := range sh.target {
		p.fleet.servers[id].weight += more.bytes
	}
	if sh.count == 0 {
		p.aim(sh, nil)
		delete(t.shards, number)
		p.shards--
	}
	return sh
}

// aim sets a shard's target, and moves its weight there.
func (p *Planner) aim(sh *shard, target []serverID) {
	weigh := func(sign int) {
		for _, id := range sh.target {
			p.fleet.servers[id].weight += int64(sign) * sh.bytes
			addTo(sh.table.shardsOn, id, sign)
		}
	}
	weigh(-1)
	sh.target = target
	weigh(+1)
}

// replan chooses every shard's servers afresh, and returns the tables in which a
// target has changed. It goes by the placement alone, so that a balancer that has
// just started agrees with one that is half way through.
func (p *Planner) replan() (changed []*table) {
	var all []*shard
	for _, t := range p.tables {
		all = slices.AppendSeq(all, maps.Values(t.shards))
	}
	// Placing the largest first leaves the small ones to even things out.
	slices.SortFunc(all, func(a, b *shard) int {
		return cmp.Or(cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.table.now.Name(), b.table.now.Name()), cmp.Compare(a.number, b.number))
	})
	before := make([][]serverID, len(all))
	for i, sh := range all {
		before[i] = sh.target
		p.aim(sh, nil)
	}
	// What stays is weighed first. Otherwise its servers would look empty.
	for _, sh := range all {
		staying := p.choiceOf(sh)
		staying.price = nil
		p.aim(sh, p.fleet.choose(staying))
	}
	for _, sh := range all {
		p.planShard(sh)
	}
	p.levelShards(all)
	p.surprises, p.patience = 0, rand.IntN(32)

	for i, sh := range all {
		if !slices.Equal(before[i], sh.target) {
			changed = append(changed, sh.table)
		}
	}
	return changed
}

func (p *Planner) planShard(sh *shard) {
	p.aim(sh, nil)
	p.aim(sh, p.fleet.choose(p.choiceOf(sh)))
}

func (p *Planner) choiceOf(sh *shard) choice {
	f, t := &p.fleet, sh.table
	c := choice{table: t, price: func(id serverID) float64 { return f.price(t, id, sh.bytes) }}
	inTier := map[string]int{}
	for id, n := range sh.listed {
		inTier[f.servers[id].tier] += n
	}
	mostFirst := func(a, b serverID) int { return cmp.Or(sh.listed[b]-sh.listed[a], cmp.Compare(a, b)) }
	for _, id := range slices.SortedFunc(maps.Keys(sh.listed), mostFirst) {
		s := &f.servers[id]
		// Under half is no claim: in a scattered table every server has some of every shard.
		// Some of those still stand for the tiers and the locality that its segments are in.
		claims := 2*sh.listed[id] > sh.count
		standsForTier := (2*f.inTier(c.listed, s.tier)+1)*sh.count <= 2*inTier[s.tier]
		standsForLocality := t.locality.has(s.site) && f.inLocality(t.locality, c.listed) == 0 ||
			t.locality.allows(s.site) && !slices.ContainsFunc(c.listed, func(id serverID) bool { return t.locality.allows(f.servers[id].site) })
		if claims || standsForTier || standsForLocality {
			c.listed = append(c.listed, id)
		}
		if claims && (s.role == open || s.role == absent) {
			c.holders = append(c.holders, holder{id: id, stalled: s.suspect && 2*sh.online[id] <= sh.count, idle: sh.count - sh.listed[id]})
		}
	}
	return c
}
