package balance

import (
	"slices"

	"github.com/tidemark/tidemark/internal/heat"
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
	// A spot has at least such a share of its stretch's work, and each of its segments so many times the others'.
	spotShare, spotContrast = 2.0 / 3, 15
)

// spot is the places from one up to, but not with, another.
type spot struct{ from, to heat.Place }

// findSpots cuts a spot out of a busy stretch that has most of its work in a few neighbouring segments.
func (p *Planner) findSpots(pt *partition) {
	// The first stretch is short, or is a partition that must stay whole.
	for at := 1; at < len(pt.stretches); at++ {
		s := &pt.stretches[at]
		if s.count < longStretch || s.read < p.fleet.muchWork() || pt.readWithNewer(at) && !pt.stretches[at-1].inSpot {
			continue
		}
		places := pt.placesOf(at)
		// Samples count by their work. A calm server's report has as many as a strained one's.
		work, samples := make([]float64, len(places)), 0
		for sample, each := range p.lastSamples(pt) {
			if pt.index(sample.Place) == at {
				i, _ := slices.BinarySearchFunc(places, sample.Place, comparePlaces)
				work[min(i, len(work)-1)] += each
				samples++
			}
		}
		if first, last, isSpot := densest(work); isSpot && samples >= spotSamples {
			found := spot{places[first], places[last]}
			found.to.ID++
			p.cutOut(pt, at, found)
			return // The stretches have moved. Any other spot is found in the next second.
		}
	}
}

// densest finds the neighbours whose work is furthest above the mean, in sum, and says whether they make a spot.
// A stray sample joins them only if it outweighs the idle segments on the way to it.
func densest(work []float64) (first, last int, isSpot bool) {
	total := 0.0
	for _, w := range work {
		total += w
	}
	mean := total / float64(len(work))
	most, excess, from := 0.0, 0.0, 0
	for i, w := range work {
		if excess <= 0 {
			excess, from = 0, i
		}
		if excess += w - mean; excess > most {
			most, first, last = excess, from, i
		}
	}
	inside, outside := float64(last+1-first), float64(len(work)-(last+1-first))
	own := most + mean*inside
	return first, last, most > 0 && inside <= outside && own >= spotShare*total && own/inside >= spotContrast*(total-own)/outside
}

func (s spot) has(at heat.Place) bool {
	return comparePlaces(s.from, at) <= 0 && comparePlaces(at, s.to) < 0
}

func (pt *partition) inSpot(at heat.Place) bool {
	return slices.ContainsFunc(pt.spots, func(s spot) bool { return s.has(at) })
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
