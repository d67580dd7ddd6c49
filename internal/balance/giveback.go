package balance

import (
	"math/rand/v2"
	"slices"
	"time"
)

// This file gives extra replicas back.

const (
	// A copy is kept until it is worth under this part of what it takes to make one.
	keepShare = 0.1
	// keepFor is how long a needless copy stays, in case the heat returns.
	keepFor = 3 * time.Minute
	// Past this share of the budget, a copy makes room at once for one that is worth far more.
	shortOfRoom = 0.9
	// mostSwapped is the share of the budget that may be freed for that in a second.
	mostSwapped = 0.05
)

// giveBack orders copies removed: those that have long been needless, those that stand in
// the way of a far better one, and any that are over the budget.
func (p *Planner) giveBack(due []*partition, mostSegments int) {
	// A removal may have to wait, so the room that it makes counts only from the next plan.
	listed := p.extra
	defer func() { p.extra = listed }()
	// Half of the rate is left for new copies.
	busy := func() bool { return len(p.orders) > mostSegments/2 }

	needless := keepShare * p.leastPrice()
	var settled []*partition
	for _, pt := range due {
		p.markUseful(pt, 2*needless)
		// Copies that a spike has just used would otherwise go between spikes, and be made again.
		if pt.rising || !p.hasNeedless(pt, needless) {
			pt.idle = 0
		}
		if pt.loading > 0 {
			continue // Its copies are not yet doing what the plan takes them to do.
		}
		settled = append(settled, pt)
		if pt.idle > keepFor || pt.idle > 0 && p.fleet.Once {
			p.releaseBelow([]*partition{pt}, needless, busy)
			if !busy() {
				pt.idle = 0
			}
		}
	}
	if p.fleet.windingDown() {
		p.windDown(settled, busy)
	}
	// This goes by the copy that was turned down, and not by the price of space. That swings
	// with each copy where the budget is small, and would undo one second what it did the last.
	if wanted := p.turnedDown; wanted.worth > p.leastPrice() && (p.shareOf(listed) > shortOfRoom || !p.fits(wanted.size)) {
		goal := p.shareOf(listed) - max(mostSwapped, 2*p.shareOf(wanted.size))
		settled = p.awayFromRises(settled)
		p.releaseBelow(settled, keepShare*wanted.worth, func() bool { return busy() || p.shareOf(p.extra) <= goal })
		for _, pt := range settled {
			if pt.unproved > 0 && slices.ContainsFunc(pt.stretches, func(s stretch) bool { return s.freed > 0 }) {
				pt.doubted = keepFor
			}
		}
	}
	p.turnedDown = copying{}
	within := func() bool { return busy() || p.shareOf(p.extra) <= 1 }
	for worth := needless; !within() && worth < 1e12*needless; worth *= 10 {
		p.releaseBelow(p.warm, worth, within)
	}
}

// releaseBelow gives back copies that are worth less than so much, until that is enough.
// The stretches take turns, since each copy that goes makes the others worth more.
func (p *Planner) releaseBelow(all []*partition, worth float64, enough func() bool) {
	for all = slices.Clone(all); len(all) > 0; {
		all = slices.DeleteFunc(all, func(pt *partition) (done bool) {
			done = true
			for at := len(pt.stretches) - 1; at >= 0 && !enough(); at-- {
				if id, found := p.worthLess(pt, at, worth); found {
					p.release(pt, at, id)
					p.fleet.pour(pt.table.locality, &pt.stretches[at])
					done = false
				}
			}
			return done
		})
	}
}

func (p *Planner) hasNeedless(pt *partition, worth float64) bool {
	for at := range pt.stretches {
		if _, found := p.worthLess(pt, at, worth); found {
			return true
		}
	}
	return false
}

func (p *Planner) worthOf(s *stretch, h *hold) float64 {
	return p.fleet.loss(s, h) / p.shareOf(s.part(int(h.spare)))
}

// needs reports whether a server keeps a stretch whatever it is worth: its shard belongs there, or the
// server also has the stretch before it in time. Where shards go by name neither can be told of a
// whole stretch, since each server of a group has a part of it.
func (pt *partition) needs(at int, id serverID) bool {
	t := pt.table
	goesOn := at+1 < len(pt.stretches) && pt.stretches[at+1].isMostlyOn(id) && !pt.ownsBand(at+1, id)
	return !t.shardsByName(pt.number) && (goesOn || t.isTarget(t.shardNumber(pt.number, pt.stretches[at].from.Start, ""), id))
}

func (p *Planner) markUseful(pt *partition, worth float64) {
	pt.relieved = false
	for i := range pt.stretches {
		s := &pt.stretches[i]
		for j := range s.holds {
			h := &s.holds[j]
			copied := 2*s.extra.count > s.count && h.spare > 0 && s.isMostlyOn(h.server) && !pt.isVacating(h.server)
			worthIt := copied && p.worthOf(s, h) > worth
			h.useful = worthIt || copied && pt.needs(i, h.server)
			// Among very many copies no one is worth much, though a segment with none would fill its servers.
			pt.relieved = pt.relieved || worthIt || copied && pt.heat > p.fleet.muchWork()
		}
	}
}

// worthLess finds a copy of a stretch that is worth less than so much. Of a server's copies only the oldest
// stretch can go, so that what is left is still read together. That also spares the servers
// that have the whole partition.
func (p *Planner) worthLess(pt *partition, at int, worth float64) (id serverID, found bool) {
	s, most := &pt.stretches[at], 0.0
	if s.freed >= s.extra.count {
		return 0, false
	}
	for i := range s.holds {
		h := &s.holds[i]
		// The largest goes first, since it is the likeliest to have been added. Chance keeps
		// one that cannot go, as for its zone, from standing in the way of the others.
		size := float64(h.spare) * (1 + rand.Float64())
		if size > most && !h.released && p.fleet.servers[h.server].role != absent && p.worthOf(s, h) < worth && !pt.needs(at, h.server) {
			id, found, most = h.server, true, size
		}
	}
	return id, found
}

// isTarget reports whether a shard belongs on a server.
func (t *table) isTarget(shard int32, id serverID) bool {
	return t.shards[shard] != nil && slices.Contains(t.shards[shard].target, id)
}

// release orders a server's spare segments of a stretch removed.
func (p *Planner) release(pt *partition, at int, id serverID) {
	t, s := pt.table, &pt.stretches[at]
	refs := pt.segmentsOf(at, func(r run) bool { return r.has(id) && len(r.all()) > t.Replicas && !t.isTarget(r.shard, id) })
	h := s.holdOf(id)
	h.planned -= int32(len(refs))
	h.useful, h.released = false, true
	s.freed += len(refs)
	p.extra.add(s.part(-len(refs)))
	for _, r := range refs {
		o := p.orders[r]
		p.orders[r] = order{o.add, append(o.remove, id)}
		p.worklist.hurry(r, freeing)
	}
}
