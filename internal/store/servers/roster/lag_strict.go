package roster

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// keepsPartitionWhole reports whether a laggard must be online because, under strict_groups,
// its server is the last resort for the segment's whole partition.
func (r *Roster) keepsPartitionWhole(s *server, g *growth, rules lagRules) bool {
	if rules.strict == nil || g.partition == placement.NoPartition {
		return false
	}
	holders := r.wholeContenders(g, rules)
	at := indexOf(holders, s)
	if at < 0 {
		return false
	}
	c := holders[at]
	if c.isLastResort(holders, rules.required) {
		return true
	}
	// A better server may come online over several versions. This one stays until it has.
	holders = slices.DeleteFunc(holders, func(other contender) bool { return other.from != online })
	return c.from == online && c.isLastResort(holders, rules.required)
}

// wholeContenders returns the servers that would have all of g's partition but for lag. Each stands as
// its worst growing replica there does, so that all the partition's growing segments choose the same one.
func (r *Roster) wholeContenders(g *growth, rules lagRules) []contender {
	holders, shown := r.contenders(g, rules, nil), false
	rules.strict.Scan(placement.Filter{Partitions: []int32{g.partition}}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, group := range b.Groups {
			// Segments with no partition match every filter, and bind no server.
			if group.Partition != g.partition {
				continue
			}
			sealed := false
			for _, id := range b.IDs[group.From:group.To] {
				shown = shown || id == g.id
				if other := r.growing[id]; other != nil {
					holders = worseOf(holders, r.contenders(other, rules, nil))
					// A change that is not yet applied may have taken this one from a server.
					holders = slices.DeleteFunc(holders, func(c contender) bool { return c.from == online && !slices.Contains(b.Online(group), c.record.ID) })
				} else {
					sealed = true
				}
			}
			holders = slices.DeleteFunc(holders, func(c contender) bool { return sealed && !slices.Contains(b.Online(group), c.record.ID) })
		}
		return len(holders) > 0
	})
	if !shown {
		return nil // It is staged, so no router reads it with these.
	}
	return holders
}

// worseOf narrows holders, in place, to the servers that are among others too, and gives each the worse of its two standings.
func worseOf(holders, others []contender) []contender {
	kept := holders[:0]
	for _, c := range holders {
		at := indexOf(others, c.server)
		if at < 0 {
			continue
		}
		c.rank = min(c.rank, others[at].rank)
		if others[at].from != online {
			c.from = awaited
		}
		kept = append(kept, c)
	}
	return kept
}

func indexOf(all []contender, s *server) int {
	return slices.IndexFunc(all, func(c contender) bool { return c.server == s })
}
