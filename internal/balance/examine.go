package balance

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// This file finds the segments that need a decision. It must be quick and miss
// none, and may raise a false alarm.

// survey examines every segment of some tables.
func (p *Planner) survey(tables []*table) {
	slices.SortFunc(tables, func(a, b *table) int { return cmp.Compare(a.now.Name(), b.now.Name()) })
	for _, t := range slices.CompactFunc(tables, func(a, b *table) bool { return a.contents == b.contents }) {
		if t.Replicas == 0 {
			continue
		}
		for r := range t.runs(placement.Filter{}) {
			if p.settled(r.table, r.shard, r.table.warmOf(r.partition, r.growing), r.listing) {
				continue
			}
			u := p.urgencyOf(r.table, r.listing)
			for i := r.from; i < r.to; i++ {
				p.worklist.push(ref{t.now.Name(), r.batch.Name(i)}, u)
			}
		}
	}
}

func (p *Planner) examine(t *table, s *placement.Segment) {
	t = t.viewOf(s.End)
	r, l := ref{t.now.Name(), s.Name}, listingOf(s)
	_, shifting := p.shifts[r]
	_, ordered := p.orders[r]
	switch {
	case t.expiry.covers(s):
		p.worklist.push(r, freeing)
	case shifting || t.vacated[s.Name] != nil || t.Replicas > 0 && !p.settled(t, t.shardNumber(s.Partition, s.Start, s.Name), t.warmOf(s.Partition, s.Growing), l):
		p.worklist.push(r, p.urgencyOf(t, l))
	}
	if ordered {
		p.worklist.hurry(r, p.heatUrgency(r))
	}
}

func (p *Planner) settled(t *table, number int32, warm *partition, l listing) bool {
	if t.Everywhere {
		return len(l.offline) == 0 && slices.Equal(l.online, p.fleet.everywhere(t, l))
	}
	if len(l.online) < t.Replicas || len(l.online) > t.Replicas && warm == nil || len(l.offline) > 0 {
		return false
	}
	if sh := t.shards[number]; sh != nil && (len(sh.target) < t.Replicas || slices.ContainsFunc(sh.target, func(id serverID) bool { return !l.has(id) })) {
		return false
	}
	misplaced := func(id serverID) bool {
		return p.fleet.servers[id].role.leaving() || !t.locality.allows(p.fleet.servers[id].site)
	}
	return !slices.ContainsFunc(l.online, misplaced) && p.fleet.allInTier(t, l.online) && (number != alone || !p.fleet.crowded(l.online))
}

func (p *Planner) urgencyOf(t *table, l listing) urgency {
	all := l.all()
	left := count(all, func(id serverID) bool {
		s := &p.fleet.servers[id]
		return s.role != lost && t.locality.allows(s.site) && (!s.suspect || !l.awaits(id))
	})
	switch {
	case left < t.Replicas && left <= 1:
		return endangered
	case left < t.Replicas:
		return short
	case len(all) > t.Replicas && (t.tier == "" || p.fleet.inTier(all, t.tier) >= t.Replicas): // A move to its tier is paced.
		return freeing
	case slices.ContainsFunc(all, func(id serverID) bool { return p.fleet.servers[id].role.leaving() }):
		return emptying
	}
	return optional
}

// triedInARound is how many of the segments that await any server are tried again. A try may price every server.
const triedInARound = 200

// cleared says how many of the segments that wait for a cause may go on. A change to the
// segment or to the servers wakes a segment anyway, so most causes need no test here.
func (p *Planner) cleared(c cause) int {
	switch c.reason {
	case awaitsRoom:
		return max(0, p.fleet.room(c.server, short))
	case awaitsTurn:
		return max(0, p.fleet.room(c.server, optional))
	case awaitsAny:
		return triedInARound
	case awaitsFirst:
		return everyOne * ifSo(c.shard.online[c.server] < c.shard.count)
	case notWhole:
		return everyOne * ifSo(c.shard.whole())
	}
	return 0
}
