package balance

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/heat"
)

// glimpse has a planner hear of a demand from only its strained servers, between two seconds.
func (w *world) glimpse(d demand, p *Planner) {
	p.Observe(w.head, tick)
	p.Glimpse(slices.DeleteFunc(w.reports(d).Reports, func(r heat.Report) bool { return !r.Strained() }))
	for _, step := range p.Next(500) {
		s, _ := w.head.Table(step.Table).Lookup(step.Segment)
		w.apply(step, s)
		p.Made(step)
	}
	w.finishLoads()
}

func TestARiseIsCopiedBeforeItsSecondHasEnded(t *testing.T) {
	for _, before := range []demand{{}, {workers: 0.5, newest: 16}} {
		w, p := grouped(t, "", plain(12)...), newPlanner()
		w.endure(before, 15, p)
		hot := demand{workers: 16, newest: 16}
		w.glimpse(hot, p)
		if w.fewest(16) < 5 || w.extra() > 120 {
			t.Errorf("after %+v a hot segment has %d replicas, of %d extra", before, w.fewest(16), w.extra())
		}
		added := w.added
		if w.glimpse(hot, p); w.added != added {
			t.Errorf("the same reports again copied %d more", w.added-added)
		}
		if w.endure(hot, 30, p); w.removed > 0 || w.extra() > 240 {
			t.Errorf("the plans that followed removed %d, and left %d extra", w.removed, w.extra())
		}
	}
}
