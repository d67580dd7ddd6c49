package pick

import (
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

const (
	// sampled segments show which servers and tiers a table is on.
	sampled = 256
	// The lightest of a few is taken, and not of all. Otherwise one server would get
	// many new segments in a row, and those are the ones that queries read most.
	rivals = 3
	// A server is heavy with this much over its share.
	heavyOver = 1.1
)

// candidate is a server that the table's queries may be sent to.
type candidate struct {
	id         placement.ServerID
	zone, tier string
	up         bool // As an operator has declared it.
	away       bool // Stopped or unheard.
	unheard    bool
	preferred  bool
	offTier    bool // It is outside the tier of the picker's stage.
	hasTable   bool
	failing    bool
	overdue    bool
	lowDisk    bool
	replicas   int
	capacity   float64
}

func (c *candidate) fill() float64 { return float64(c.replicas) / c.capacity }

func (c *candidate) heavy(usual float64) bool {
	return float64(c.replicas) > heavyOver*usual*c.capacity+1
}

func (p *Picker) enlist() {
	required := plan.RequirementOf(p.Settings)
	tier, _, _ := strings.Cut(p.Settings[plan.SettingPreferTier], ",")
	if p.stages != nil {
		tier = "" // Age alone says which tier.
	}
	preferred := plan.Requirement{Zone: p.Settings[plan.SettingPreferZone], Tiers: tier}
	p.eachZone = required.Zone == plan.LocalZone
	for _, s := range p.Servers {
		// Nothing would load a replica on an external server, and one that is declared down is not expected back.
		if s.External || s.Declared == placement.Down || !required.AllowsSome(s.Attrs) {
			continue
		}
		c := &candidate{id: s.ID, zone: s.Attrs["zone"], tier: s.Attrs["tier"], up: s.Declared == placement.Up, away: !s.Heard(), unheard: s.Unheard()}
		c.preferred = preferred != plan.Requirement{} && preferred.AllowsSome(s.Attrs)
		c.offTier = p.stages != nil && c.tier != p.stages[p.stage].Tier
		if label := s.Attrs["capacity"]; label != "" {
			bytes, _ := humanize.ParseBytes(label) // With an error it is zero, as with no label.
			c.capacity = float64(bytes)
		}
		if int(s.ID) < len(p.Fills) {
			fill := p.Fills[s.ID]
			c.replicas, c.failing, c.overdue = fill.Replicas, fill.Failing, fill.Overdue
			c.lowDisk = fill.LowDisk
		}
		p.byID[s.ID] = c
		if c.up {
			p.open = append(p.open, c)
			p.anyRoom = p.anyRoom || !c.away && !c.lowDisk
		}
	}
}

func (p *Picker) takes(id placement.ServerID) bool {
	c := p.byID[id]
	return c != nil && c.up && !c.away
}

// spares reports whether a server should not inherit a replica, for want of disk. Where queries need whole partitions it must.
func (p *Picker) spares(id placement.ServerID) bool {
	return p.byID[id].lowDisk && p.anyRoom && !p.strict
}

// survey keeps to the tiers that the table is in, since tiers keep tenants apart.
func (p *Picker) survey() {
	p.surveyed = true
	has, tiers := p.Segments.SomeServers(p.random, sampled), map[string]bool{}
	for _, s := range p.Servers {
		if _, found := slices.BinarySearch(has, s.ID); found {
			tiers[s.Attrs["tier"]] = true
			if c := p.byID[s.ID]; c != nil {
				c.hasTable = true
			}
		}
	}
	for _, stage := range p.stages {
		tiers[stage.Tier] = true
	}
	if len(tiers) > 0 && p.Settings[plan.SettingRequireTier] == "" {
		prefersTier := p.Settings[plan.SettingPreferTier] != "" && p.stages == nil
		p.open = slices.DeleteFunc(p.open, func(c *candidate) bool { return !tiers[c.tier] && (!prefersTier || !c.preferred) })
	}
	// A server with no capacity counts as the mean of those that have one.
	var sum, labelled float64
	for _, c := range p.open {
		sum, labelled = sum+c.capacity, labelled+min(c.capacity, 1)
	}
	for _, c := range p.open {
		if c.capacity == 0 {
			c.capacity = max(sum, 1) / max(labelled, 1)
		}
	}
}

// lightest returns an eligible server to go beside those chosen. A shard's first segment
// goes where the table is not, and any other where it is, so that queries reach no more servers.
func (p *Picker) lightest(chosen []placement.ServerID, newShard bool, eligible func(*candidate) bool) (_ placement.ServerID, found bool) {
	if !p.surveyed {
		p.survey()
	}
	p.scratch = append(p.scratch[:0], p.open...)
	all := only(p.scratch, eligible)
	usual := meanFill(all)
	best := p.safest(all, chosen)
	if len(best) == 0 {
		return 0, false
	}
	suits := func(c *candidate) bool { return c.hasTable != newShard }
	caughtUp := func(c *candidate) bool { return !c.behind(usual) }
	if others := only(best, caughtUp); 0 < len(others) && len(others) < len(best) {
		if c := p.turnOfNewcomer(best, usual, suits); c != nil {
			return c.id, true
		}
		// Beside empty servers, every other would be heavy.
		best = only(best, caughtUp)
		usual = meanFill(best)
	}
	best = preferring(best, func(c *candidate) bool { return !c.heavy(usual) })
	best = preferring(best, suits)
	var winner *candidate
	for i := range min(rivals, len(best)) {
		drawn := i + p.random.IntN(len(best)-i)
		best[i], best[drawn] = best[drawn], best[i]
		if winner == nil || best[i].fill() < winner.fill() {
			winner = best[i]
		}
	}
	return winner.id, true
}

// safest returns those of candidates that are best beside the chosen servers, however full they are. It overwrites candidates.
func (p *Picker) safest(candidates []*candidate, chosen []placement.ServerID) []*candidate {
	best := candidates[:0]
	beside := make([]*candidate, len(chosen))
	for i, id := range chosen {
		beside[i] = p.byID[id]
	}
	wantsPreferred := !slices.ContainsFunc(beside, func(c *candidate) bool { return c.preferred })
	var bestRank [6]int
	for _, c := range candidates {
		if slices.Contains(beside, c) {
			continue
		}
		inZone := 0
		for _, other := range beside {
			inZone += oneIf(other.zone == c.zone)
		}
		rank := [...]int{oneIf(c.failing), oneIf(c.lowDisk), oneIf(c.offTier), oneIf(wantsPreferred && !c.preferred), inZone, oneIf(c.overdue)}
		switch order := slices.Compare(rank[:], bestRank[:]); {
		case len(best) == 0 || order < 0:
			best, bestRank = append(best[:0], c), rank
		case order == 0:
			best = append(best, c)
		}
	}
	return best
}

func meanFill(candidates []*candidate) float64 {
	var replicas, capacity float64
	for _, c := range candidates {
		replicas, capacity = replicas+float64(c.replicas), capacity+c.capacity
	}
	return replicas / capacity
}

// only moves the candidates that are wanted to the front, and returns those. An import picks for
// every replica among every server, so it allocates nothing.
func only(candidates []*candidate, wanted func(*candidate) bool) []*candidate {
	n := 0
	for i, c := range candidates {
		if wanted(c) {
			candidates[n], candidates[i] = c, candidates[n]
			n++
		}
	}
	return candidates[:n]
}

// preferring returns the candidates that are wanted, or all if none is.
func preferring(candidates []*candidate, wanted func(*candidate) bool) []*candidate {
	if some := only(candidates, wanted); len(some) > 0 {
		return some
	}
	return candidates
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
