package balance

import "slices"

// faults is what counts against a server before its price does, the weightiest first.
// Lower is better.
type faults [faultKinds]int

const (
	offTier         = iota // It is not in the tier for the data's age, or cannot take it there.
	outsideLocality        // The table's locality is owed a replica, and it is not there.
	otherTier              // It has no replica in this tier.
	suspected
	zoneMates // How many of those chosen so far share its zone.
	newcomer  // So nothing moves unless one of the above gains.
	idle      // It has the data, but does not serve it now.
	unwanted  // A move is to take the data from it.
	tierMates // A replacement goes to the tier that has lost one.
	faultKinds
)

// holder is a server that has what is being placed, or enough of it to keep it.
type holder struct {
	id serverID
	// stalled says that it is suspect, and has yet to load it.
	stalled        bool
	idle, unwanted int
}

// choice is the question of where a segment, or a shard, belongs.
type choice struct {
	table   *table
	listed  []serverID // Wherever it is now. These set the tiers that it stays in.
	holders []holder
	// price is that of a server that would have to load it. If nil, none is considered.
	price func(serverID) float64
}

// choose returns up to the table's number of replicas, in ascending order. It picks one
// at a time: the cheapest of the servers with the fewest [faults].
func (f *fleet) choose(c choice) (chosen []serverID) {
	for len(chosen) < c.table.Replicas {
		var best pick
		for _, h := range c.holders {
			s := &f.servers[h.id]
			if slices.Contains(chosen, h.id) || !c.table.locality.allows(s.site) {
				continue
			}
			faults := f.faultsAt(c, chosen, s.site)
			faults[suspected], faults[idle], faults[unwanted] = ifSo(h.stalled), h.idle, h.unwanted
			faults[offTier] = ifSo(c.table.tier != "" && (h.stalled || s.tier != c.table.tier))
			faults[tierMates] = f.inTier(c.listed, s.tier)
			best.consider(h.id, faults, s.fullness(0))
		}
		if c.price != nil {
			f.considerNewcomers(c, chosen, &best)
		}
		if !best.found {
			break
		}
		if c.price != nil {
			f.considerAbsent(c, chosen, &best)
		}
		chosen = append(chosen, best.id)
	}
	slices.Sort(chosen)
	return chosen
}

func (f *fleet) faultsAt(c choice, chosen []serverID, at site) faults {
	return faults{
		offTier:         ifSo(!c.table.inStageTier(at)),
		outsideLocality: ifSo(f.neglectsLocality(c, chosen, at)),
		otherTier:       ifSo(f.inTier(c.listed, at.tier) == 0 && !c.table.namesTier(at.tier)),
		zoneMates:       f.inZone(chosen, at.zone),
	}
}

func (f *fleet) considerNewcomers(c choice, chosen []serverID, best *pick) {
	for at, ids := range f.sites {
		faults := f.faultsAt(c, chosen, at)
		faults[newcomer] = 1
		if !c.table.locality.allows(at) || best.found && slices.Compare(faults[:], best.faults[:]) > 0 {
			continue // As a rule a holder wins, and no server is looked at.
		}
		faults[tierMates] = f.inTier(chosen, at.tier) - f.inTier(c.listed, at.tier)
		for _, id := range ids {
			if slices.Contains(chosen, id) || slices.ContainsFunc(c.holders, func(h holder) bool { return h.id == id }) {
				continue
			}
			faults[suspected] = ifSo(f.servers[id].lastResort())
			faults[offTier] = ifSo(c.table.tier != "" && (f.servers[id].lastResort() || at.tier != c.table.tier))
			best.consider(id, faults, c.price(id))
		}
	}
}

// considerAbsent takes a server that may be back over one that would cost the segment its locality,
// or take it to another tier. Both are read from the listing, so no later step would undo that.
func (f *fleet) considerAbsent(c choice, chosen []serverID, best *pick) {
	// A site's servers are alike, so only its first is looked at: a lost zone may have thousands.
	var absent pick
	for at, ids := range f.expected {
		faults := f.faultsAt(c, chosen, at)
		if slices.Compare(faults[:suspected], best.faults[:suspected]) >= 0 || !c.table.locality.allows(at) {
			continue
		}
		if i := slices.IndexFunc(ids, func(id serverID) bool { return !slices.Contains(chosen, id) }); i >= 0 {
			clear(faults[suspected:])
			absent.consider(ids[i], faults, 0)
		}
	}
	if absent.found {
		*best = absent
	}
}

// pick is the best server so far. Ties go to the lowest id, so that two balancers agree.
type pick struct {
	found  bool
	id     serverID
	faults faults
	price  float64
}

func (p *pick) consider(id serverID, f faults, price float64) {
	order := slices.Compare(f[:], p.faults[:])
	if !p.found || order < 0 || order == 0 && (price < p.price || price == p.price && id < p.id) {
		*p = pick{true, id, f, price}
	}
}

func ifSo(b bool) int {
	if b {
		return 1
	}
	return 0
}

// crowded reports whether some zone has two replicas more than one that could take another.
func (f *fleet) crowded(ids []serverID) bool {
	most := 0
	for _, id := range ids {
		most = max(most, f.inZone(ids, f.servers[id].zone))
	}
	if most < 2 {
		return false
	}
	for at := range f.sites {
		if f.inZone(ids, at.zone)+2 <= most && f.inTier(ids, at.tier) > 0 {
			return true
		}
	}
	return false
}

// canSwap reports whether one of ids can give way to another server without crowding
// a zone more, or taking from a locality what it must keep.
func (f *fleet) canSwap(h locality, ids []serverID, from, to serverID) bool {
	return !slices.Contains(ids, to) && f.canMove(h, ids, from, f.servers[to].site)
}

// canMove is [fleet.canSwap] for any server of a site that is not among ids.
func (f *fleet) canMove(h locality, ids []serverID, from serverID, to site) bool {
	at := f.servers[from].site
	return !f.leavesLocality(h, ids, at, to) && (at.zone == to.zone || f.inZone(ids, to.zone) < f.inZone(ids, at.zone))
}

// targetOf returns where a segment belongs that is placed by itself.
func (f *fleet) targetOf(t *table, l listing, size int64, unwanted []serverID) []serverID {
	c := choice{table: t, listed: l.all()}
	for _, id := range c.listed {
		if s := &f.servers[id]; !s.role.leaving() {
			idle := 2*ifSo(l.awaits(id)) + ifSo(!f.countsAsOpen(s) || slices.Contains(l.disabled, id))
			c.holders = append(c.holders, holder{id, s.suspect && l.awaits(id), idle, ifSo(slices.Contains(unwanted, id))})
		}
	}
	// A move to another tier is paced, so a server whose loads hang would stay the lightest, and hold up every one.
	changesTier := !f.allInTier(t, c.listed)
	c.price = func(id serverID) float64 {
		queued := f.room(id, short) <= 0 || changesTier && f.servers[id].stalled > failingAfter && f.room(id, optional) <= 0
		return f.price(t, id, size) + queuePrice*float64(ifSo(queued))
	}
	return f.choose(c)
}
