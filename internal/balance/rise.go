package balance

import (
	"iter"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
)

// This file believes a sharp rise in heat as soon as a server reports it. The median would wait five seconds, while
// queries are refused. A spike looks the same, so until the median agrees, a rise takes only room
// that is free. If the median never agrees, and its copies then have to make room themselves, the next rise is believed
// only once a query is refused, and that once in keepFor.

// A rise is sharp if it is to so many times the heat, and by such a share of one server's workers.
const sharpRise, leastRise = 1.5, 0.5

// reportLag is how long after an early report a whole second must show the rise. Its server's second has to end, and then the store's.
const reportLag = 3 * time.Second

// leastLull is how long after one rise that has not lasted the next may keep its copies for reportLag.
// Otherwise quick pulses would keep theirs, and those of their servers' other partitions, for ever.
const leastLull = 10 * time.Second

// believeRise takes some work on each stretch for the heat, if that is a sharp rise.
func (p *Planner) believeRise(pt *partition, workOn func(stretch int) float64) (believed bool) {
	total := 0.0
	for i := range pt.stretches {
		total += workOn(i)
	}
	if !p.fleet.isSharpRise(pt.heat, total) {
		return false
	}
	if pt.doubted > 0 {
		if pt.excused > 0 || !p.isRefused(pt) {
			pt.doubted = keepFor
			return false
		}
		pt.doubted, pt.excused = 0, keepFor
	}
	if keepFor-pt.unproved >= leastLull {
		pt.risen = reportLag
	}
	if pt.unproved == 0 {
		pt.calm = pt.heat
	}
	pt.heat, pt.rising, pt.unproved = total, true, keepFor
	for i := range pt.stretches {
		pt.stretches[i].read = workOn(i)
	}
	return true
}

func (f *fleet) isSharpRise(from, to float64) bool {
	return to > sharpRise*from && to > from+f.muchWork()
}

// muchWork is the least that makes a rise, in workers.
func (f *fleet) muchWork() float64 { return leastRise * float64(f.usualWorkers) }

// weighSecond looks for a rise in a second that has just been counted.
func (p *Planner) weighSecond(pt *partition, slot int) {
	pt.doubted = max(0, pt.doubted-time.Second)
	pt.excused = max(0, pt.excused-time.Second)
	pt.risen = max(0, pt.risen-time.Second)
	pt.unproved = max(0, pt.unproved-time.Second)
	if p.fleet.isSharpRise(pt.calm, pt.heat) { // The heat is the median's by now.
		pt.unproved = 0
	}
	pt.rising = false
	p.believeRise(pt, func(i int) float64 { return float64(pt.stretches[i].seconds[slot]) })
}

// Glimpse takes in reports of strained servers from the second that has yet to end. They only hasten
// the copies for a rise, and count towards the heat when [Planner.Feel] is given them again.
func (p *Planner) Glimpse(reports []heat.Report) {
	if p.felt == 0 || p.fleet.Once {
		return
	}
	p.warmUp(reports)
	var straining []*partition
	for _, report := range reports {
		if _, known := p.keepReport(report); !known {
			continue
		}
		work := map[*partition]float64{}
		for _, sample := range report.Samples {
			if pt := p.warmFor(report.Server, sample); pt != nil {
				if work[pt] += eachOf(report); work[pt] > p.fleet.muchWork() && !slices.Contains(straining, pt) {
					straining = append(straining, pt)
				}
			}
		}
	}
	for _, pt := range straining {
		work := make([]float64, len(pt.stretches))
		for sample, each := range p.lastSamples(pt) {
			work[pt.index(sample.Place)] += each
		}
		if p.believeRise(pt, func(i int) float64 { return work[i] }) {
			p.findSpots(pt)
			p.glimpsed = append(p.glimpsed, pt)
		}
	}
}

// isRefused reports whether some server has just been too full for a request of a partition.
func (p *Planner) isRefused(pt *partition) bool {
	for sample := range p.lastSamples(pt) {
		if sample.Refused {
			return true
		}
	}
	return false
}

// lastSamples yields a partition's samples in the last report of each of its servers, with the work of each.
func (p *Planner) lastSamples(pt *partition) iter.Seq2[heat.Sample, float64] {
	var ids []serverID
	for i := range pt.stretches {
		for _, h := range pt.stretches[i].holds {
			ids = append(ids, h.server)
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	return func(yield func(heat.Sample, float64) bool) {
		for _, id := range ids {
			report := p.reports[id]
			for _, sample := range report.Samples {
				if sample.Partition == pt.number && p.warmFor(report.Server, sample) == pt && !yield(sample, eachOf(report)) {
					return
				}
			}
		}
	}
}

// followGlimpses adds to the last plan the copies for rises that have been glimpsed since.
func (p *Planner) followGlimpses(mostSegments int) {
	for _, pt := range p.glimpsed {
		pt.bindRequests()
		for i := range pt.stretches {
			for j := range pt.stretches[i].holds {
				if h := &pt.stretches[i].holds[j]; !h.released {
					h.planned = max(h.planned, h.listed)
				}
			}
		}
		for range sweeps {
			p.fleet.shareOutPartition(pt)
		}
	}
	p.addCopies(p.glimpsed, len(p.orders)+mostSegments)
}

// awayFromRises drops the partitions that share a server with one that has just risen.
// Their copies there look useless, but perhaps only for a moment.
func (p *Planner) awayFromRises(all []*partition) []*partition {
	strained := make([]bool, len(p.fleet.servers))
	for _, pt := range p.warm {
		if !pt.rising && pt.risen == 0 {
			continue
		}
		for _, id := range pt.holders() {
			strained[id] = true
		}
	}
	return slices.DeleteFunc(all, func(pt *partition) bool {
		return slices.ContainsFunc(pt.holders(), func(id serverID) bool { return strained[id] })
	})
}
