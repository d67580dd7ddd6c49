package balance

import (
	"cmp"
	"slices"
)

// Under strict_groups only a whole copy of a partition takes any work, and a server is given only so many loads at
// once. So a long copy takes many plans. Each finds it by what the server has, and goes on with it before it begins another.

// leastBegun is how many of a partition's segments make a begun copy. Fewer may have been moved there one by one.
const leastBegun = 64

// goOnCopying continues the copies of a strict partition that are under half done, and still worth it. Past that they are kept whole as any other.
func (p *Planner) goOnCopying(pt *partition) {
	if !pt.table.strict || p.fleet.Once {
		return
	}
	s := &pt.stretches[0]
	begun := slices.DeleteFunc(slices.Clone(s.holds), func(h hold) bool {
		server := &p.fleet.servers[h.server]
		return int(h.spare) < min(leastBegun, p.fleet.MaxLoading) || s.isMostlyOn(h.server) || server.role != open || server.lastResort()
	})
	slices.SortStableFunc(begun, func(a, b hold) int { return cmp.Compare(b.listed, a.listed) })
	for _, h := range begun {
		c := p.bestCopyOn(pt, h.server, copying{})
		after := c.size
		after.add(p.extra)
		if c.worth > keepShare*p.leastPrice() && p.shareOf(after) <= 1 && slices.Contains(pt.sites(&p.fleet), p.fleet.servers[h.server].site) {
			p.copyStretch(pt, 0, h.server)
			p.fleet.shareOutPartition(pt)
		}
	}
}
