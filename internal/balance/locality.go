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
	where    plan.Requirement // Never the local zone.
	required bool
	// eachZone says that routers may read only from their own zone, so each zone is a locality.
	eachZone bool
}

func localityOf(settings placement.Attrs) locality {
	where := plan.RequirementOf(settings)
	h := locality{eachZone: where.Zone == plan.LocalZone}
	if h.eachZone {
		where.Zone = ""
	}
	h.required = where != plan.Requirement{}
	if !h.required {
		where.Tiers, _, _ = strings.Cut(settings[plan.SettingPreferTier], ",")
		// Spreading over zones serves routers that prefer their own.
		if zone := settings[plan.SettingPreferZone]; zone != plan.LocalZone {
			where.Zone = zone
		}
	}
	h.where = where
	return h
}

func (h locality) has(at site) bool {
	return h.where == plan.Requirement{} || h.where.Allows(placement.Attrs{"zone": at.zone, "tier": at.tier}, "")
}

func (h locality) allows(at site) bool { return !h.required || h.has(at) }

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
	return h.has(from) && !h.has(to) && (h.required || f.inLocality(h, ids) == 1)
}
