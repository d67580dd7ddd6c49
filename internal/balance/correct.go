package balance

// The model of flow.go errs: it does not know which servers are slow, nor that routers would rather send one
// request than several. It can have a fleet level while a quarter of it is full. So each server's predicted
// work is corrected by how far its reports have differed from it. See journal/correcting-the-model.md.

const (
	// correctionGain is over one, since the model answers a correction by sending that much work elsewhere.
	correctionGain = 3
	// correctionPace is the weight of the last second. Its product with one more than the gain must be under two, or it swings.
	correctionPace = 0.3
	// mostSeen bounds the work that is compared, as a multiple of a server's workers. Refused work is counted many times over.
	mostSeen = 1.1
)

// deed is some work that a server did for a warm partition.
type deed struct {
	server    serverID
	partition *partition
	work      float64
}

// correct compares a second's deeds with the last plan's prediction. They count as shares of the heat that
// the plan took each partition to have, so that a spike, or any other change of heat, is not taken for an error.
func (p *Planner) correct(deeds []deed) {
	totals := make(map[*partition]float64, len(p.warm))
	for _, d := range deeds {
		totals[d.partition] += d.work
	}
	seen := make([]float64, len(p.fleet.servers))
	for _, d := range deeds {
		seen[d.server] += d.partition.heat * d.work / max(totals[d.partition], 1e-9)
	}
	for i := range p.fleet.servers {
		s := &p.fleet.servers[i]
		if _, reported := p.reports[serverID(i)]; !reported {
			s.correction = 0
			continue
		}
		most := mostSeen * s.workers
		miss := min(s.other+seen[i], most) - min(s.work, most)
		s.correction += correctionPace * (correctionGain*miss - s.correction)
	}
}
