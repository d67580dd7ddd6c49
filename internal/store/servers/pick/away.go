package pick

import (
	"slices"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// A server that is stopped or unheard is away. It can confirm nothing, so it never takes a running
// server's place. But it is listed as well wherever no pick makes up for it. It then loads the
// segment on its return, before it is ready, and so before a rolling restart stops the next server.

// keepPlaces adds to ids, the running servers that are picked for s, those that they do not make up for.
func (p *Picker) keepPlaces(ids []placement.ServerID, s *placement.Segment, earlier []placement.ServerID) []placement.ServerID {
	shard := p.shard(s)
	var newest *placement.Segment
	if shard != copies.NoShard {
		newest = p.ofShard(s.Partition, shard)
	}
	topsUp := func(c *candidate) bool { return c.stopped() && len(ids) < p.targets.Replicas }
	if newest != nil {
		// A shard's servers are known by what they list, since one that is back may have yet to load what it missed.
		for _, id := range copies.Of(newest).Loaded() {
			c := p.byID[id]
			if c == nil || slices.Contains(ids, id) || !p.mayList(s, ids, c) {
				continue
			}
			if p.ownsPartition(id, s.Partition) || c.up && (topsUp(c) || p.opensZone(ids, c)) {
				ids = append(ids, id)
			}
		}
	}
	// A running server's zone may be left out too, if s has inherited from a segment that it has yet to load.
	wanted := func(c *candidate) bool {
		return p.mayList(s, ids, c) && (topsUp(c) || newest == nil && (c.away || !c.failing) && p.opensZone(ids, c))
	}
	for _, id := range slices.Concat(p.shards[shard], earlier) {
		if c := p.byID[id]; c != nil && c.up && wanted(c) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	for slices.ContainsFunc(p.open, wanted) {
		id, found := p.lightest(ids, false, wanted)
		if !found {
			break
		}
		ids = append(ids, id)
	}
	return ids[:min(len(ids), placement.MaxReplicas)]
}

// stopped tells a server that may be restarting from an unheard one, which still runs.
func (c *candidate) stopped() bool { return c.away && !c.unheard }

// mayList reports whether s may be listed on c, beside ids. While a growing replica's server is away, a commit must
// read up to the present, which a stream that lags never does. Only an unheard zone, whose routers still run, is worth that.
// Any other server [Picker.Rejoins] when it returns.
func (p *Picker) mayList(s *placement.Segment, ids []placement.ServerID, c *candidate) bool {
	return !s.Growing || !c.away || c.unheard && p.opensZone(ids, c)
}

// ownsPartition tells a strict partition's own server from one that only stood in for it, or that is giving it up.
// Neither of those lists its oldest segment, which the balancer takes first. A growing one sorts before that, and
// is no guide, since it leaves out a server that has stopped.
func (p *Picker) ownsPartition(id placement.ServerID, partition int32) bool {
	if !p.strict || partition == placement.NoPartition {
		return false
	}
	owners, known := p.owners[partition]
	if !known {
		for s := range p.Segments.Select(placement.Filter{Partitions: []int32{partition}}) {
			if s.Partition != partition {
				continue
			}
			owners = copies.Of(&s).Loaded()
			if !s.Growing {
				break
			}
		}
		p.owners[partition] = owners
	}
	return slices.Contains(owners, id)
}

// opensZone reports whether c's routers may ask none of ids, though the table has a replica to spare for their zone.
func (p *Picker) opensZone(ids []placement.ServerID, c *candidate) bool {
	if !p.eachZone {
		return false
	}
	zones := map[string]bool{}
	for _, id := range ids {
		if listed := p.byID[id]; listed != nil {
			zones[listed.zone] = true
		}
	}
	return !zones[c.zone] && len(zones) < p.targets.Replicas
}
