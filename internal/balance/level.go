package balance

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// Levelling moves replicas from full servers to empty ones. It starts only when a server
// is over a tenth away from its due, and then brings that one to its due, so ordinary
// ingestion sets nothing moving.

// mostShifts bounds the moves that are chosen at once, and so the time for which heat goes unanswered.
const mostShifts = 30_000

// pool is some open servers that should be equally full.
type pool struct {
	fleet *fleet
	// due is each member's part of what they all hold, by id. It is zero for other servers.
	due []float64
	// outlier marks the members that were far from their due, and have not reached it.
	outlier  []bool
	outliers int
	// light has those that were under their due, by site and the emptiest first. They are sorted again after some moves.
	light    [][]taker
	unsorted int
	// total is the sum of due, and shardsOf how many replicas of each table's shards the members have, once that is needed.
	total    float64
	shardsOf map[*table]int
}

// eachUnevenPool visits each tier that has an outlier, and then each such zone of a
// tier. Zones of unequal size can keep a tier uneven, and are then levelled within.
func (f *fleet) eachUnevenPool(visit func(*pool)) {
	var groups [][]serverID
	for _, tier := range slices.Sorted(maps.Keys(f.tiers)) {
		groups = append(groups, f.tiers[tier])
	}
	if len(f.sites) > len(f.tiers) {
		groups = append(groups, slices.SortedFunc(maps.Values(f.sites), slices.Compare)...)
	}
	for _, ids := range groups {
		if p := f.newPool(ids); p.outliers > 0 {
			visit(p)
		}
	}
}

func (f *fleet) newPool(ids []serverID) *pool {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id serverID) bool { return f.servers[id].lastResort() })
	p := &pool{fleet: f, due: make([]float64, len(f.servers)), outlier: make([]bool, len(f.servers)), shardsOf: map[*table]int{}}
	light := map[site][]taker{}
	var weight, due float64
	for _, id := range ids {
		weight += float64(f.servers[id].weight - f.servers[id].extra)
		due += f.servers[id].due
	}
	for _, id := range ids {
		p.due[id] = weight * f.servers[id].due / max(1, due)
		p.total += p.due[id]
		if over := p.over(id); max(over, -over) > p.due[id]/10 {
			p.outlier[id] = true
			p.outliers++
		}
		if at := f.servers[id].site; p.over(id) < 0 {
			light[at] = append(light[at], taker{id: id})
		}
	}
	p.light = slices.Collect(maps.Values(light))
	p.sortLight()
	return p
}

func (p *pool) sortLight() {
	for _, some := range p.light {
		for i := range some {
			some[i].price = p.fleet.servers[some[i].id].fullness(0)
		}
		slices.SortFunc(some, compareTakers)
	}
	p.unsorted = 0
}

// over is how far a server is above its due. Nothing says which of a segment's replicas are
// the extra ones, so a server that may only be over for those is not. Otherwise each copy of
// hot data would set cold data moving.
func (p *pool) over(id serverID) float64 {
	s := &p.fleet.servers[id]
	over := float64(s.weight) - p.due[id]
	return max(min(over, 0), over-float64(s.spare))
}

// shift is a move from one server to another.
type shift struct {
	from, to       serverID
	fromDue, toDue float64
	started        bool // Its new replica has been listed.
}

// gains reports whether the shift is worth its copying. One that would do little more
// than swap the two servers' places is not.
func (s shift) gains(f *fleet, size int64) bool {
	over, under := float64(f.servers[s.from].weight)-s.fromDue, s.toDue-float64(f.servers[s.to].weight)
	return over > 0 && under > 0 && over+under >= 1.5*float64(size)
}

// gathers reports whether moving a shard would put its table on fewer servers than need be. A server
// with its part of the table's shards takes one more only from a server that has more still.
func (p *pool) gathers(t *table, from, to serverID) bool {
	if t.shardsOn[to] < t.shardsOn[from] {
		return false
	}
	if _, counted := p.shardsOf[t]; !counted {
		for id, n := range t.shardsOn {
			p.shardsOf[t] += n * ifSo(p.due[id] > 0)
		}
	}
	return float64(t.shardsOn[to]) >= float64(p.shardsOf[t])*p.due[to]/p.total
}

// find looks for the cheapest server to take a shard or a segment that is on ids from one of them.
func (p *pool) find(t *table, ids []serverID, from serverID, size int64, isShard bool) (_ shift, found bool) {
	f := p.fleet
	if p.due[from] == 0 {
		return shift{}, false
	}
	var best pick
	try := func(to serverID) {
		s := shift{from: from, to: to, fromDue: p.due[from], toDue: p.due[to]}
		if !p.outlier[from] && !p.outlier[to] || best.found && f.servers[to].fullness(size) > best.price {
			return
		}
		if s.gains(f, size) && f.canSwap(t.locality, ids, from, to) && (!isShard || !p.gathers(t, from, to)) {
			best.consider(to, faults{}, f.price(t, to, size))
		}
	}
	// Once a table's own few servers have been tried, the rest are known to pay for a new table.
	premium := 0.0
	if len(t.replicasOn) < len(f.servers)/8 {
		premium = newTablePrice
		for id := range t.replicasOn {
			try(id)
		}
	}
	for _, some := range p.light {
		if !f.canMove(t.locality, ids, from, f.servers[some[0].id].site) {
			continue
		}
		for _, to := range some {
			// A light server only fills, so its price has not fallen since they were sorted.
			if best.found && to.price+premium*min(1, to.price) > best.price {
				break
			}
			try(to.id)
		}
	}
	return shift{from: from, to: best.id, fromDue: p.due[from], toDue: p.due[best.id]}, best.found
}

// moved is told of a shift, once the weights include it.
func (p *pool) moved(s shift) {
	if p.unsorted++; p.unsorted > len(p.due)/8 {
		p.sortLight()
	}
	for id, reached := range map[serverID]bool{s.from: p.over(s.from) <= 0, s.to: p.over(s.to) >= 0} {
		if reached && p.outlier[id] {
			p.outlier[id] = false
			p.outliers--
		}
	}
}

// levelShards moves whole shards, as part of a replan. The tables take turns, so that a
// new server gets a part of each.
func (p *Planner) levelShards(all []*shard) {
	p.fleet.eachUnevenPool(func(pool *pool) {
		for moved := true; moved && pool.outliers > 0; {
			gave := map[*table]bool{}
			for _, sh := range all {
				if pool.outliers == 0 || gave[sh.table] {
					continue
				}
				fullestFirst := slices.SortedFunc(slices.Values(sh.target), func(a, b serverID) int { return cmp.Compare(pool.over(b), pool.over(a)) })
				for _, from := range fullestFirst {
					if s, found := pool.find(sh.table, sh.target, from, sh.bytes, true); found {
						p.aim(sh, slices.Sorted(slices.Values(append(without(sh.target, []serverID{from}), s.to))))
						pool.moved(s)
						gave[sh.table] = true
						break
					}
				}
			}
			moved = len(gave) > 0
		}
	})
}

// level chooses moves of single segments, and reports whether it found any. It may
// read every table, so it waits until a hundredth of the replicas have changed.
func (p *Planner) level() bool {
	f := &p.fleet
	if !p.levelDue && p.churn <= p.replicas.count/100 || len(p.shifts) > 0 || len(f.absent) > 0 {
		return false
	}
	before := slices.Clone(f.servers)
	f.eachUnevenPool(func(pool *pool) {
		// Giving a part of everything can fail where segments are few or very unlike.
		for _, rates := range [][]float64{pool.rates(p.replicas), slices.Repeat([]float64{1}, len(f.servers))} {
			credits, found := make([]credit, len(f.servers)), len(p.shifts)
			for now := range p.snapshot.Tables() {
				p.levelTable(p.tables[now.Name()], pool, rates, credits)
			}
			if len(p.shifts) > found {
				break
			}
		}
	})
	// The weights had to include each shift while the next was chosen. From here on
	// they will do so as its step is issued.
	copy(f.servers, before)
	p.churn = 0
	p.levelDue = len(p.shifts) > 0 // A segment moves one replica at a time, so there may be more.
	return p.levelDue
}

// rates returns the part of its single segments that each server is to give. An outlier
// gives all that it has over its due, and the others what light outliers need beyond that.
func (p *pool) rates(all amount) []float64 {
	var needed, given, spare float64
	for id, due := range p.due {
		switch over := p.over(serverID(id)); {
		case due == 0:
		case !p.outlier[id]:
			spare += max(0, over)
		case over < 0:
			needed -= over
		default:
			given += over
		}
	}
	now := min(1, mostShifts*float64(all.bytes)/float64(max(1, all.count))/max(1, needed, given))
	rates := make([]float64, len(p.due))
	for id, due := range p.due {
		if due > 0 {
			rates[id] = now * max(0, p.over(serverID(id))) / float64(max(1, p.fleet.servers[id].single))
		}
		if !p.outlier[id] {
			rates[id] *= min(1, max(0, needed-given)/max(1, spare))
		}
	}
	return rates
}

// credit is what a server has yet to give of the segments that a scan has passed.
type credit struct{ count, bytes float64 }

func (c *credit) add(a amount, rate float64) {
	c.count += rate * float64(a.count)
	c.bytes += rate * float64(a.bytes)
}

// covers reports whether a segment's turn has come. By bytes alone, what is saved up for one
// large segment would pay for every small one on the way.
func (c credit) covers(size, meanSize int64) bool {
	return c.bytes >= float64(size)/2 && (size >= meanSize || c.count >= 0.5)
}

// levelTable has each server give the same part of every table and every period, so that
// the taker gets a part of whatever queries read together. A server earns credit for each
// byte that it has, and gives a segment when that covers half of it.
func (p *Planner) levelTable(t *table, pool *pool, rates []float64, credits []credit) {
	if t.Replicas == 0 || t.GroupSize > 0 {
		return
	}
	f, given := &p.fleet, map[serverID]float64{}
	meanSize := p.replicas.bytes / int64(max(1, p.replicas.count))
	notOpen := func(id serverID) bool { return f.servers[id].role != open }
	mayGive := func(id serverID) bool { return rates[id] > 0 && pool.over(id) > 0 }
	for r := range t.runs(placement.Filter{}) {
		if pool.outliers == 0 || len(p.shifts) >= mostShifts {
			return
		}
		// A growing segment is left to finish: the store gives its successor to light servers.
		if r.growing || r.shard != alone || len(r.offline) > 0 || len(r.online) != r.table.Replicas || !f.allInTier(r.table, r.online) || slices.ContainsFunc(r.online, notOpen) {
			continue
		}
		if !slices.ContainsFunc(r.online, mayGive) {
			continue
		}
		// Taking every so many from a partition that is whole on its servers would make
		// each of its queries need one more. So there a server gives its part in one piece.
		var started []serverID
		partitioned := r.partition != placement.NoPartition
		whole := t.amountOf(r)
		for _, id := range r.online {
			credits[id].add(whole, rates[id]*float64(ifSo(partitioned)))
		}
		for i := r.from; i < r.to; i++ {
			size, taken := t.size(r.batch.Size(i)), false
			for _, from := range r.online {
				credits[from].add(amount{1, size}, rates[from]*float64(ifSo(!partitioned)))
				goesOn := slices.Contains(started, from) && given[from]+1 < rates[from]*float64(t.replicasOn[from])
				if taken || !goesOn && !credits[from].covers(size, meanSize) {
					continue
				}
				if taken = p.shiftFrom(from, pool, t, r, i); taken {
					credits[from].add(amount{1, size}, -1)
					given[from]++
					if partitioned && !goesOn {
						started = append(started, from)
					}
				}
			}
		}
	}
}

// shiftFrom queues a move of a run's i'th segment from a server, if there is one worth making.
func (p *Planner) shiftFrom(from serverID, pool *pool, t *table, r run, i int) bool {
	size := t.size(r.batch.Size(i))
	if pool.over(from) <= 0 {
		return false
	}
	// A stretch that has extra replicas is placed by its heat.
	if pt := r.table.warmOf(r.partition, r.growing); pt != nil && pt.stretches[pt.index(r.place(i))].extra.count > 0 {
		return false
	}
	s, found := pool.find(t, r.online, from, size, false)
	if !found {
		return false
	}
	segment := ref{t.now.Name(), r.batch.Name(i)}
	if _, issued := p.issued[segment]; issued || p.worklist.has(segment) {
		return false
	}
	p.fleet.servers[s.from].weight -= size
	p.fleet.servers[s.to].weight += size
	pool.moved(s)
	p.shifts[segment] = s
	p.worklist.push(segment, optional)
	return true
}
