package balance

import (
	"slices"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/placement"
)

// Old stretches are long, so a few hot segments in one would be copied with hundreds that nobody
// reads, and be loaded last. Those few make a *spot*, which is cut out as a stretch of its own:
//
//	newest │ … │      256      │ 90 │2│    164    │ … │ oldest
//	                                 ▲
//
// A spot stays with its segments, while the other stretches move on as new ones arrive.

const (
	// A stretch of so many segments, with so many samples, may have a spot.
	longStretch, spotSamples = 16, 16
	// mostSpots bounds those of a partition. The oldest makes way.
	mostSpots = 8
	// One sample in strays, at each end, may lie outside a spot.
	strays = 32
)

// spot is the places from one up to, but not with, another.
type spot struct{ from, to heat.Place }

// findSpots cuts a spot out of each busy stretch that has nearly all its work in half of its segments or fewer.
func (p *Planner) findSpots(pt *partition) {
	// The first stretch is short, or is a partition that must stay whole.
	for at := 1; at < len(pt.stretches); at++ {
		s := &pt.stretches[at]
		if s.count < longStretch || s.read < p.fleet.muchWork() || pt.readWithNewer(at) && !pt.stretches[at-1].inSpot {
			continue
		}
		var places []heat.Place
		for place := range p.lastSamples(pt) {
			if pt.index(place) == at {
				places = append(places, place)
			}
		}
		if len(places) < spotSamples {
			continue
		}
		slices.SortFunc(places, comparePlaces)
		found := spot{places[len(places)/strays], places[len(places)-1-len(places)/strays]}
		found.to.ID++
		if n := pt.countIn(found); n > 0 && 2*n <= s.count {
			p.cutOut(pt, at, found)
			return // The stretches have moved. Any other spot is found in the next second.
		}
	}
}

func (s spot) has(at heat.Place) bool {
	return comparePlaces(s.from, at) <= 0 && comparePlaces(at, s.to) < 0
}

func (pt *partition) inSpot(at heat.Place) bool {
	return slices.ContainsFunc(pt.spots, func(s spot) bool { return s.has(at) })
}

func (pt *partition) countIn(s spot) (n int) {
	for r := range pt.table.runsOf(pt.number, placement.Filter{Start: s.from.Start, End: min(s.to.Start, placement.NoEnd-1) + 1}) {
		for i := r.from; i < r.to; i++ {
			n += ifSo(s.has(r.place(i)))
		}
	}
	return n
}

// cutOut makes a spot of part of a stretch, and gives it all of the stretch's heat.
func (p *Planner) cutOut(pt *partition, at int, found spot) {
	was := pt.stretches[at].warmth
	pt.stretches[at].warmth = warmth{}
	// The flows are lost with the stretches, and are poured again.
	for i := range pt.stretches {
		for _, h := range pt.stretches[i].holds {
			p.fleet.servers[h.server].work -= float64(h.flow)
		}
		delete(p.edited, stretchRef{pt, i})
	}
	pt.spots = append(pt.spots[max(0, len(pt.spots)+1-mostSpots):], found)
	pt.cut()
	pt.stretches[pt.index(found.from)].warmth = was
}

// edgeBetween reports whether a spot begins or ends between two neighbouring segments, and at which place.
func (pt *partition) edgeBetween(older, newer heat.Place) (edge heat.Place, found bool) {
	for _, s := range pt.spots {
		for _, at := range [...]heat.Place{s.from, s.to} {
			if comparePlaces(older, at) < 0 && comparePlaces(at, newer) <= 0 && (!found || comparePlaces(at, edge) < 0) {
				edge, found = at, true
			}
		}
	}
	return edge, found
}
