package balance

import (
	"cmp"
	"maps"
	"slices"
)

// This file adds extra replicas. A copy is made when it lowers the cost by
// more than the price of its space, and that price rises as the budget fills.
//
// Nothing records which replicas are extra. Each plan starts from the placement and the
// heat, so a new balancer takes over another's copies, and those made by hand.

// journal/following-load.md has what each of these gains.
const (
	// basePrice is that of the whole budget while it is unused, for each worker in the fleet.
	basePrice = 0.0002
	// busyPrice weighs how busy a server is against how full, for data that is hot.
	busyPrice = 10
	// unread is the work, in workers, under which no copy begins at a stretch.
	unread = 1e-4
	// mostAtOnce bounds the segments of one copy, unless one stretch has more. mostInARise does so while the heat rises sharply.
	mostAtOnce, mostInARise = 320, 40
	// mostOwnShares bounds one server's extra replicas, as a multiple of its share of the budget.
	mostOwnShares = 5
)

// order is what the last plan wants of one segment, beyond its table's target.
type order struct{ add, remove []serverID }

// copying is some neighbouring stretches of a partition, for one more server.
type copying struct {
	partition *partition
	from, to  int
	server    serverID
	relieves  serverID // The one that does most of the work now.
	size      amount
	worth     float64 // Its gain, for its share of the budget.
}

// budget is how many extra replicas there may be.
func (p *Planner) budget() amount {
	share := p.fleet.extraShare()
	return amount{int(share * float64(p.replicas.count-p.extra.count)), int64(share * float64(p.replicas.bytes-p.extra.bytes))}
}

// shareOf returns the part of the budget that some replicas take, by count or by size.
func (p *Planner) shareOf(a amount) float64 {
	budget := p.budget()
	return max(float64(a.count)/max(0.5, float64(budget.count)), float64(a.bytes)/max(0.5, float64(budget.bytes)))
}

func (p *Planner) fits(more amount) bool {
	ceiling := p.ceiling
	if p.extra.count == 0 {
		// Any one copy may be the first. Two balancers want the same one, and the second is refused.
		ceiling = 1
	}
	more.add(p.extra)
	return p.shareOf(more) <= ceiling
}

func (p *Planner) leastPrice() float64 { return basePrice * max(1, p.fleet.workers) }

// spacePrice is what a copy must be worth to be made.
func (p *Planner) spacePrice() float64 {
	if p.fleet.windingDown() {
		return p.windDownPrice()
	}
	left := max(1-p.shareOf(p.extra), 0.01)
	return p.leastPrice() / (left * left)
}

// followLoad plans the next second's extra replicas. Orders that the last plan left
// undone are dropped: if they still make sense, they are made again.
func (p *Planner) followLoad(mostSegments int) {
	p.planDue = false
	clear(p.orders)
	due := p.takeTurns()
	p.shareOut(due)
	for _, pt := range due {
		p.goOnCopying(pt)
	}
	// A plan takes half of the room that is left, since another balancer may take as much at once.
	p.ceiling = min(1, (1+p.shareOf(p.extra))/2)
	p.giveBack(due, mostSegments)
	for _, pt := range due {
		for i := range pt.stretches {
			p.keepWhole(pt, i)
		}
	}
	// Those that were due may have been cut again, and have just been seen to.
	maps.DeleteFunc(p.edited, func(s stretchRef, _ struct{}) bool { return s.partition.turn.waited == 0 })
	p.keepEditedWhole()
	p.copying = slices.DeleteFunc(p.copying, func(c copying) bool { return c.partition.loading == 0 })
	if !p.fleet.Once {
		p.addCopies(due, mostSegments)
	}
}

// addCopies makes the worthiest copy of some partitions, over and over.
func (p *Planner) addCopies(of []*partition, mostSegments int) {
	takers := p.fleet.takers()
	var offers []copying // The worthiest last.
	offer := func(c copying) {
		if p.affords(c) {
			at, _ := slices.BinarySearchFunc(offers, c, func(a, b copying) int { return cmp.Compare(a.worth, b.worth) })
			offers = slices.Insert(offers, at, c)
		}
	}
	for _, pt := range of {
		offer(p.bestCopy(pt, takers))
	}
	for len(offers) > 0 && len(p.orders) < mostSegments {
		pt := offers[len(offers)-1].partition
		offers = offers[:len(offers)-1]
		// Copies made since have changed the servers, so the offer is worked out again.
		p.fleet.shareOutPartition(pt)
		c := p.bestCopy(pt, takers)
		if p.affords(c) && (len(offers) == 0 || c.worth >= 0.8*offers[len(offers)-1].worth) {
			c.relieves = slices.MaxFunc(pt.stretches[c.to-1].holds, func(a, b hold) int { return cmp.Compare(a.flow, b.flow) }).server
			for i := c.from; i < c.to; i++ {
				p.copyStretch(pt, i, c.server)
			}
			pt.idle = 0
			p.copying = append(p.copying[max(0, len(p.copying)-1000):], c)
			takers.remove(c.server)
			p.fleet.shareOutPartition(pt)
		}
		offer(c)
	}
}

// affords reports whether a copy is to be made. It remembers the best that is not.
func (p *Planner) affords(c copying) bool {
	if c.worth > p.spacePrice() && p.fits(c.size) {
		return true
	}
	// A rise that may be a spike pushes no copy out.
	if c.worth > p.turnedDown.worth && !c.partition.rising {
		p.turnedDown = c
	}
	return false
}

// bestCopy tries the cheapest server, and those that could go further back than they do.
func (p *Planner) bestCopy(pt *partition, takers *takers) (best copying) {
	f, t := &p.fleet, pt.table
	if pt.heat < warmHeat {
		return best
	}
	sites, holders := pt.sites(f), pt.holders()
	for _, id := range holders {
		if takers.may[id] && slices.Contains(sites, f.servers[id].site) {
			best = p.bestCopyOn(pt, id, best)
		}
	}
	if id, found := takers.cheapest(t, sites, holders); found {
		best = p.bestCopyOn(pt, id, best)
	}
	return best
}

// holders returns the servers that have most of some stretch. It need not be the newest, which
// may be little read, or be replaced faster than it is copied.
func (pt *partition) holders() (ids []serverID) {
	for i := range pt.stretches {
		for _, h := range pt.stretches[i].holds {
			if 2*int(h.planned) > pt.stretches[i].count && !slices.Contains(ids, h.server) {
				ids = append(ids, h.server)
			}
		}
	}
	return ids
}

// bestCopyOn returns the worthiest copy to one server, if that beats the best so far.
func (p *Planner) bestCopyOn(pt *partition, id serverID, best copying) copying {
	// A server loads one segment after another. So a rise gets short copies of any stretch, which load side by side.
	most := mostAtOnce
	if pt.rising {
		most = mostInARise
	}
	for from := range pt.stretches {
		if pt.stretches[from].read < unread || !pt.rising && pt.readWithNewer(from) && !pt.stretches[from-1].isMostlyOn(id) {
			continue
		}
		c, server, gain := copying{partition: pt, from: from, server: id}, p.fleet.servers[id], 0.0
		for c.to = from + 1; c.to <= len(pt.stretches); c.to++ {
			s := &pt.stretches[c.to-1]
			lacking := s.lacking(id)
			if lacking <= 0 || c.size.count > 0 && c.size.count+lacking > most {
				break
			}
			more, takes := s.gain(server, lacking)
			gain += more
			server.work += takes
			c.size.add(s.unlisted(id, lacking))
			// Each copy is charged as if it were somewhat longer, so that it takes whole requests.
			charged := c.size
			charged.add(s.part(pt.firstLength))
			if c.worth = gain / p.shareOf(charged); c.worth > best.worth && p.shareOf(c.size) <= 1 {
				best = c
			}
		}
	}
	return best
}

// readWithNewer reports whether queries read a stretch together with the next newer one, as they
// do if that is about as hot. A copy of it alone is then of little use.
func (pt *partition) readWithNewer(at int) bool {
	return at > 0 && 2*pt.stretches[at-1].density() > pt.stretches[at].density()
}

// copyStretch orders what a server lacks of a stretch.
func (p *Planner) copyStretch(pt *partition, at int, id serverID) {
	s := &pt.stretches[at]
	p.extra.add(s.unlisted(id, s.lacking(id)))
	s.holdOf(id).planned = int32(s.count)
	lacking := pt.segmentsOf(at, func(r run) bool { return !r.has(id) })
	if s.indivisible {
		// Orders that the server has no room for before the next plan would only crowd out other copies.
		lacking = lacking[:min(len(lacking), max(0, p.fleet.room(id, hot))+int(p.fleet.servers[id].pace)+pacedLoads)]
	}
	for _, r := range lacking {
		if o := p.orders[r]; !slices.Contains(o.add, id) {
			p.orders[r] = order{append(o.add, id), o.remove}
			p.worklist.hurry(r, p.heatUrgency(r))
		}
	}
}

func (p *Planner) keepEditedWhole() {
	for s := range p.edited {
		p.keepWhole(s.partition, s.at)
	}
}

// keepWhole gives a stretch's useful servers the segments that they lack. So one that
// arrives, or replaces another, inherits the copies of its place.
func (p *Planner) keepWhole(pt *partition, at int) {
	// They also get a short newer stretch that is read with it. Its work is credited to this one,
	// so it earns no copy by itself. A long one does, and must wait its turn.
	from := at - ifSo(pt.readWithNewer(at) && pt.stretches[at-1].count < longestRequest)
	for _, h := range pt.stretches[at].holds {
		server := &p.fleet.servers[h.server]
		if !h.useful || 2*int(h.listed) < pt.stretches[at].count || server.role != open || server.lastResort() || p.fleet.Once {
			continue
		}
		for i := from; i <= at; i++ {
			s := &pt.stretches[i]
			lacking := s.count - int(s.holdOf(h.server).listed)
			if lacking > 0 && p.fits(s.unlisted(h.server, lacking)) && slices.Contains(pt.tiers(&p.fleet), server.tier) {
				p.copyStretch(pt, i, h.server)
			}
		}
	}
}
