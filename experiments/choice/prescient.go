package main

import (
	"math"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/internal/balance"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/plan"
)

// prescient is the product's planner, told of the heat that is coming. To the servers' true
// reports it adds, for each partition, the work by which a multiple of its coming peak exceeds the present.
type prescient struct {
	*balance.Planner
	trial *trial
	ahead time.Duration
	// margin is the multiple of a coming peak that it prepares for.
	margin float64
	// sights has the present, and then each moment up to ahead.
	sights []map[partitionKey]*sight
	seen   time.Duration // The time of the next sight.
}

// sight is the work that a partition will have at one moment.
type sight struct {
	work, variance float64 // Workers.
	places         []heat.Place
	upTo           []float64 // By place: its work, with that of those before it.
}

// sightEvery is short enough to catch a spike.
const sightEvery = 2 * time.Second

func newPrescient(t *trial, parameters *pflag.FlagSet) func() placer {
	ahead := parameters.Duration("ahead", time.Minute, "")
	margin := parameters.Float64("margin", 2, "")
	return func() placer {
		return &prescient{Planner: balance.NewPlanner(balance.Defaults.Limits), trial: t, ahead: *ahead, margin: *margin}
	}
}

func (p *prescient) Feel(second heat.Second) {
	t := p.trial
	for ; p.seen <= t.elapsed+p.ahead; p.seen += sightEvery {
		p.sights = append(p.sights, p.look(p.seen))
	}
	p.sights = p.sights[max(0, len(p.sights)-1-int(p.ahead/sightEvery)):]

	peaks := map[partitionKey]*sight{}
	var keys []partitionKey
	for _, sights := range p.sights {
		for key, s := range sights {
			if peaks[key] == nil {
				keys = append(keys, key)
			}
			if peaks[key] == nil || s.surely() > peaks[key].surely() {
				peaks[key] = s
			}
		}
	}
	slices.SortFunc(keys, partitionKey.compare)
	// The planner doubts a report of far more than a server can do, so each server tells a little.
	const each = 20 * time.Millisecond
	var samples []heat.Sample
	for _, key := range keys {
		peak, now := peaks[key], 0.0
		if s := p.sights[0][key]; s != nil {
			now = s.work
		}
		for left := p.margin*peak.surely() - now; left > 0; left -= each.Seconds() {
			at, _ := slices.BinarySearch(peak.upTo, t.random.Float64()*peak.work)
			samples = append(samples, heat.Sample{Table: key.table, Place: peak.places[at]})
		}
	}
	servers := len(second.Reports)
	for i, some := range slices.Collect(slices.Chunk(samples, 1+len(samples)/servers)) {
		second.Reports = append(second.Reports, heat.Report{Server: second.Reports[i].Server, Workers: t.model.Workers, Each: each, Samples: some})
	}
	p.Planner.Feel(second)
}

// surely is the work that is not owed to the luck of a few large queries.
func (s *sight) surely() float64 { return s.work - 3*math.Sqrt(s.variance) }

func (p *prescient) look(at time.Duration) map[partitionKey]*sight {
	t, sights := p.trial, map[partitionKey]*sight{}
	t.foresee(at, 20_000, uint64(at/sightEvery), func(table string, a plan.Assignment, work time.Duration) {
		place, _ := t.locate(table, a.IDs[t.random.IntN(len(a.IDs))])
		key := partitionKey{table, place.Partition}
		if sights[key] == nil {
			sights[key] = new(sight)
		}
		s := sights[key]
		s.work += work.Seconds()
		s.variance += work.Seconds() * work.Seconds()
		s.places, s.upTo = append(s.places, place), append(s.upTo, s.work)
	})
	return sights
}
