package balance

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

// This file turns servers' samples into the heat of each stretch.

const (
	// FirstHeat is how many seconds of reports a planner should have before its first step.
	// With fewer it would give back copies that are in use.
	FirstHeat = 3 * time.Second
	// A partition becomes warm with so many samples in a second, and so many workers' work.
	warmSamples, warmHeat = 3, 0.02
	// mostWarm bounds the warm partitions, and mostCut the segments that are tallied in a second.
	mostWarm, mostCut = 8192, 4_000_000
	// mostWanted bounds what a report may claim, as a multiple of its server's workers.
	mostWanted = 20
)

// partitionRef names a partition.
type partitionRef struct {
	table  *table
	number int32
}

// Feel takes in one more second of servers' reports. Call it after [Planner.Observe].
func (p *Planner) Feel(second heat.Second) {
	if p.fleet.Extra == 0 {
		return
	}
	p.warmUp(second.Reports)
	slot := p.felt % heat.Kept
	p.felt++
	p.planDue = true
	for _, pt := range p.warm {
		for i := range pt.stretches {
			pt.stretches[i].seconds[slot] = 0
		}
	}

	other := make([]float64, len(p.fleet.servers))
	clear(p.reports)
	deeds := make([]deed, 0, len(second.Reports)*heat.MaxSamples)
	for _, report := range second.Reports {
		id, known := p.keepReport(report)
		if !known {
			continue
		}
		each := eachOf(report)
		for _, sample := range report.Samples {
			if pt := p.warmFor(report.Server, sample); pt != nil {
				pt.stretches[pt.index(sample.Place)].seconds[slot] += float32(each)
				deeds = append(deeds, deed{id, pt, each})
			} else {
				other[id] += each
			}
		}
	}
	p.correct(deeds)
	for i := range p.fleet.servers {
		s := &p.fleet.servers[i]
		s.other += (other[i] - s.other) / float64(min(p.felt, heat.Kept))
	}
	p.fleet.usualWorkers = p.fleet.medianWorkers()
	for _, pt := range p.warm {
		pt.estimate(min(p.felt, heat.Kept))
		p.weighSecond(pt, slot)
		p.findSpots(pt)
		p.coolDown(pt)
	}
	p.pruneWarm()
}

// keepReport notes a report as its server's last.
func (p *Planner) keepReport(report heat.Report) (_ serverID, known bool) {
	listing, known := p.snapshot.ServerByName(report.Server)
	if known {
		p.fleet.servers[listing.ID].reported = report.Workers
		p.reports[listing.ID] = report
	}
	return listing.ID, known
}

// warmFor returns the warm partition that a sample counts for, or nil.
func (p *Planner) warmFor(server string, sample heat.Sample) *partition {
	if t := p.tables[sample.Table]; t != nil && t.canRelieve(sample) && p.servesFirstStage(t, server) {
		return t.warm[sample.Partition]
	}
	return nil
}

// canRelieve reports whether a copy could take some of a sample's work. A growing segment has
// no start, so its work would otherwise be put down to its partition's oldest data.
func (t *table) canRelieve(s heat.Sample) bool {
	return t.followsHeat(s.Start == placement.NoStart && t.now.HasGrowing())
}

// eachOf returns the workers that each sample of a report stands for.
func eachOf(r heat.Report) float64 {
	return max(0, min(r.Each.Seconds(), mostWanted*float64(r.Workers)/float64(max(1, len(r.Samples)))))
}

// warmUp starts to tally the partitions that have become warm, the hottest first.
func (p *Planner) warmUp(reports []heat.Report) {
	type seen struct {
		samples int
		heat    float64
	}
	found := map[partitionRef]seen{}
	for _, report := range reports {
		for _, sample := range report.Samples {
			if t := p.tables[sample.Table]; t != nil && t.Replicas > 0 && !t.Everywhere && t.canRelieve(sample) && t.warm[sample.Partition] == nil && p.servesFirstStage(t, report.Server) {
				at := partitionRef{t, sample.Partition}
				found[at] = seen{found[at].samples + 1, found[at].heat + eachOf(report)}
			}
		}
	}
	maps.DeleteFunc(found, func(_ partitionRef, s seen) bool { return s.samples < warmSamples || s.heat < warmHeat })
	cut := 0
	for _, at := range slices.SortedFunc(maps.Keys(found), func(a, b partitionRef) int { return cmp.Compare(found[b].heat, found[a].heat) }) {
		if len(p.warm) >= mostWarm || cut > mostCut {
			break
		}
		pt := &partition{table: at.table, number: at.number, turn: turn{number: p.warmed}}
		p.warmed++
		pt.cut()
		cut += pt.cutLength
		at.table.warm[at.number] = pt
		i, _ := slices.BinarySearchFunc(p.warm, pt, comparePartitions)
		p.warm = slices.Insert(p.warm, i, pt)
	}
}

func comparePartitions(a, b *partition) int {
	return cmp.Or(cmp.Compare(a.table.now.Name(), b.table.now.Name()), cmp.Compare(a.number, b.number))
}

// pruneWarm drops the partitions that have cooled, or whose table is gone.
func (p *Planner) pruneWarm() {
	p.warm = slices.DeleteFunc(p.warm, func(pt *partition) bool { return pt.table.warm[pt.number] != pt })
}

// coolDown forgets a partition that has been cold for long. Any extra replicas go with it.
func (p *Planner) coolDown(pt *partition) {
	pt.cold += time.Second
	if pt.heat > warmHeat/4 {
		pt.cold = 0
	}
	// In an outage some may have to stay, and only those of a warm partition count against the budget.
	pinned := p.fleet.outage && slices.ContainsFunc(pt.stretches, func(s stretch) bool { return s.extra.count > 0 })
	if pt.cold > keepFor && !pinned {
		delete(pt.table.warm, pt.number)
		for i := range pt.stretches {
			if pt.stretches[i].extra.count == 0 {
				continue
			}
			for _, r := range pt.segmentsOf(i, func(r run) bool { return len(r.all()) > pt.table.Replicas }) {
				p.worklist.push(r, freeing)
			}
		}
	}
}

// estimate works out the heat from the last so many seconds. No second counts for much more
// or less than the partition's median one, so a spike that is shorter than half of them
// leaves no trace. The median alone would not do for a stretch, which may be read rarely.
func (pt *partition) estimate(seconds int) {
	const (
		band = 1.5
		// A change of under a third is followed slowly, since it may be noise.
		noise, slowly = 0.3, 1.0 / 16
	)
	var totals, weights [heat.Kept]float64
	for i := range pt.stretches {
		for second, work := range pt.stretches[i].seconds {
			totals[second] += float64(work)
		}
	}
	sorted := totals
	slices.Sort(sorted[:seconds])
	median, seen, counted := sorted[(seconds-1)/2], 0.0, 0.0
	for second, total := range totals[:seconds] {
		bounded := min(max(total, median/band), median*band+warmHeat)
		seen += bounded / float64(seconds)
		if total > 0 {
			weights[second] = min(1, bounded/total)
			counted += weights[second] * total
		}
	}
	follow := slowly
	if change := seen - pt.heat; max(change, -change) > noise*pt.heat {
		follow = 1
	}
	pt.heat += (seen - pt.heat) * follow
	for i := range pt.stretches {
		s, work := &pt.stretches[i], 0.0
		for second, weight := range weights {
			work += weight * float64(s.seconds[second])
		}
		s.read += (seen*work/max(counted, 1e-9) - s.read) * follow
	}
}
