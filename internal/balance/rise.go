package balance

import (
	"slices"
	"time"
)

// This file believes a sharp rise in heat after one second. The median would wait five, while
// queries are refused. A spike looks the same, so until the median agrees, a rise takes only room
// that is free. If its copies then have to make room themselves, the next rise is not believed.

// A rise is sharp if it is to so many times the heat, and by such a share of one server's workers.
const sharpRise, leastRise = 1.5, 0.5

// believeRise takes one second for the heat, if that is a sharp rise on servers with so many workers.
func (pt *partition) believeRise(second, workers int) {
	total := 0.0
	for i := range pt.stretches {
		total += float64(pt.stretches[i].seconds[second])
	}
	sharp := total > sharpRise*pt.heat && total > pt.heat+leastRise*float64(workers)
	pt.doubted = max(0, pt.doubted-time.Second)
	if sharp && pt.doubted > 0 {
		pt.doubted = keepFor
	}
	pt.rising = sharp && pt.doubted == 0
	if !pt.rising {
		return
	}
	pt.heat = total
	for i := range pt.stretches {
		pt.stretches[i].read = float64(pt.stretches[i].seconds[second])
	}
}

// awayFromRises drops the partitions that share a server with one that is rising.
// Their copies there look useless, but perhaps only for a moment.
func (p *Planner) awayFromRises(all []*partition) []*partition {
	strained := make([]bool, len(p.fleet.servers))
	for _, pt := range p.warm {
		if !pt.rising {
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
