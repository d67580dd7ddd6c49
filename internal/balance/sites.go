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

// tiers returns the tier that has the most replicas of the newest segments, or all that tie for that.
// So a segment that a writer has sent to another tier draws no copies of its neighbours there.
func (pt *partition) tiers(f *fleet) (tiers []string) {
	suits := pt.table.suitsCopies(f, pt.stretches[0].servers())
	replicas, most := map[string]int32{}, int32(0)
	// A short partition's first stretch may be that one segment, so more are counted.
	for at, segments := 0, 0; at < len(pt.stretches) && segments < firstStretch; at++ {
		segments += pt.stretches[at].count
		for _, h := range pt.stretches[at].holds {
			if server := &f.servers[h.server]; h.listed > 0 && suits(server.site) {
				replicas[server.tier] += h.listed
				most = max(most, replicas[server.tier])
			}
		}
	}
	for tier, n := range replicas {
		if n == most {
			tiers = append(tiers, tier)
		}
	}
	return tiers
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
