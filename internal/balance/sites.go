package balance

import "slices"

// sites returns where a partition's copies may go: to its tiers, where its queries go, and
// where routers would not come to depend on them.
func (pt *partition) sites(f *fleet) (sites []site) {
	tiers, ids := pt.tiers(f), pt.stretches[0].servers()
	suits := pt.table.suitsCopies(f, ids)
	for at := range f.sites {
		if slices.Contains(tiers, at.tier) && suits(at) && (!pt.table.locality.eachZone || f.inZone(ids, at.zone) > 0) {
			sites = append(sites, at)
		}
	}
	return sites
}

// tiers returns the tiers that have over half of the newest segments, or else those that have the most.
// So a segment that a writer has sent to another tier draws no copies of its neighbours there.
func (pt *partition) tiers(f *fleet) (tiers []string) {
	suits := pt.table.suitsCopies(f, pt.stretches[0].servers())
	// A short partition's first stretch may be that one segment, so more are counted.
	stretches, segments := 0, 0
	for ; stretches < len(pt.stretches) && segments < firstStretch; stretches++ {
		segments += pt.stretches[stretches].count
		for _, h := range pt.stretches[stretches].holds {
			if at := f.servers[h.server].site; h.listed > 0 && !slices.Contains(tiers, at.tier) && suits(at) {
				tiers = append(tiers, at.tier)
			}
		}
	}
	if len(tiers) < 2 {
		return tiers
	}
	has, most := map[string]int{}, 0
	for _, tier := range tiers {
		for at := range stretches {
			has[tier] += len(pt.segmentsOf(at, func(r run) bool { return f.inTier(r.all(), tier) > 0 }))
		}
		most = max(most, has[tier])
	}
	return slices.DeleteFunc(tiers, func(tier string) bool { return has[tier] < most && 2*has[tier] <= segments })
}

// suitsCopies returns the test of a site by the table's settings, for data that is on some servers.
func (t *table) suitsCopies(f *fleet, ids []serverID) func(site) bool {
	anyInLocality := f.inLocality(t.locality, ids) > 0
	return func(at site) bool {
		return t.inStageTier(at) && t.locality.allows(at) && (t.locality.has(at) || !anyInLocality)
	}
}

func (s *stretch) servers() (ids []serverID) {
	for _, h := range s.holds {
		ids = append(ids, h.server)
	}
	return ids
}
