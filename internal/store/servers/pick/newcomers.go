package pick

import "slices"

// A newcomer is a server that has far less than its share, as one has that just joined. It wins any
// comparison of fills, and the newest segments are the ones that queries read most. So newcomers are
// compared with nobody: they get a little more than an even share, and the balancer fills them with old data.

const (
	// A server is behind with less than this much of its share. When a fleet
	// triples, that lasts for as long as the old servers are heavy.
	behindUnder = 1 - (heavyOver-1)/2
	// smallGap is a number of replicas that a server may make up at once.
	smallGap = 8
	// newcomerOdds is a newcomer's chance of a replica, over that of another server of its capacity.
	newcomerOdds = 1.5
)

func (c *candidate) behind(usual float64) bool {
	return float64(c.replicas+smallGap) < behindUnder*usual*c.capacity
}

// turnOfNewcomer draws lots among the candidates, and returns the winner if that is a newcomer.
// Those that do not suit the table take part only if it has no room on the others.
func (p *Picker) turnOfNewcomer(candidates []*candidate, usual float64, suits func(*candidate) bool) *candidate {
	if slices.ContainsFunc(candidates, func(c *candidate) bool { return suits(c) && !c.behind(usual) && !c.heavy(usual) }) {
		candidates = only(candidates, suits)
	}
	lots := func(c *candidate) float64 {
		if c.behind(usual) {
			return newcomerOdds * c.capacity
		}
		return c.capacity
	}
	var total float64
	for _, c := range candidates {
		total += lots(c)
	}
	drawn := total * p.random.Float64()
	for _, c := range candidates {
		if drawn -= lots(c); drawn < 0 {
			if c.behind(usual) {
				return c
			}
			break
		}
	}
	return nil
}
