package balance

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// locality is where a table's settings send its queries. A segment keeps a replica in a
// locality that is preferred, and has all of them in one that is required.
type locality struct {
	required, preferred plan.Requirement // Never the local zone. The zero value takes every server.
	// eachZone says that routers may read only from their own zone, so each zone is a locality.
	eachZone bool
}

func localityOf(settings placement.Attrs) locality {
	h := locality{required: plan.RequirementOf(settings)}
	if h.eachZone = h.required.Zone == plan.LocalZone; h.eachZone {
		h.required.Zone = ""
	}
	// A preference counts only where the requirement leaves a choice.
	for tier := range strings.SplitSeq(settings[plan.SettingPreferTier], ",") {
		if h.allows(site{tier: tier, zone: h.required.Zone}) {
			h.preferred.Tiers = tier
			break
		}
	}
	// Spreading over zones serves routers that prefer their own.
	if zone := settings[plan.SettingPreferZone]; zone != plan.LocalZone && h.required.Zone == "" {
		h.preferred.Zone = zone
	}
	return h
}

func (at site) meets(r plan.Requirement) bool {
	return r == plan.Requirement{} || r.Allows(placement.Attrs{"zone": at.zone, "tier": at.tier}, "")
}

// anywhere reports whether every site is as good as another.
func (h *locality) anywhere() bool {
	return h.required == plan.Requirement{} && h.preferred == plan.Requirement{}
}

// allows reports whether routers may read from a site, and has whether it is also their first choice.
func (h locality) allows(at site) bool { return at.meets(h.required) }
func (h locality) has(at site) bool    { return h.allows(at) && at.meets(h.preferred) }

// inLocality counts those of ids that are in a locality.
func (f *fleet) inLocality(h locality, ids []serverID) int {
	return count(ids, func(id serverID) bool { return h.has(f.servers[id].site) })
}

// neglectsLocality reports whether to choose a server at a site would pass over a locality
// that is still owed a replica.
func (f *fleet) neglectsLocality(c choice, chosen []serverID, at site) bool {
	locality := c.table.locality
	if !locality.has(at) && f.inLocality(locality, c.listed) > 0 && f.inLocality(locality, chosen) == 0 {
		return true
	}
	owedTo := func(zone string) bool { return f.inZone(c.listed, zone) > 0 && f.inZone(chosen, zone) == 0 }
	return locality.eachZone && !owedTo(at.zone) &&
		slices.ContainsFunc(c.listed, func(id serverID) bool { return owedTo(f.servers[id].zone) })
}

// leavesLocality reports whether moving one of ids would take from a locality what it must keep.
func (f *fleet) leavesLocality(h locality, ids []serverID, from, to site) bool {
	if h.eachZone && from.zone != to.zone && f.inZone(ids, from.zone) == 1 {
		return true
	}
	return !h.anywhere() && (h.allows(from) && !h.allows(to) || h.has(from) && !h.has(to) && f.inLocality(h, ids) == 1)
}
