package balance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/testkit"
)

// glimpse has a planner hear of a demand from only its strained servers, between two seconds.
func (w *world) glimpse(d demand, p *Planner) {
	w.hear(slices.DeleteFunc(w.reports(d).Reports, func(r heat.Report) bool { return !r.Strained() }), p)
}

// hear runs a round between two seconds, with some reports of the open one.
func (w *world) hear(reports []heat.Report, p *Planner) {
	p.Observe(w.head, tick)
	p.Glimpse(reports)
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

func TestHeatIsAnsweredWhileADrainKeepsEveryServerLoading(t *testing.T) {
	w, p := grouped(t, "", plain(8)...), newPlanner()
	w.endure(demand{}, 5, p)
	w.edit(drain, 1, 2, 3)
	// Each server loads ten segments in a second, in the order in which it got them.
	queues := map[serverID][]string{}
	second := func(d demand) {
		for id, queue := range queues {
			for _, name := range queue[:min(10, len(queue))] {
				s, _ := w.head.Table("t").Lookup(name)
				s.Online, s.Offline = append(slices.Clone(s.Online), id), without(s.Offline, []serverID{id})
				slices.Sort(s.Online)
				w.put("t", s)
			}
			queues[id] = queue[min(10, len(queue)):]
		}
		p.Observe(w.head, time.Second)
		p.Feel(w.reports(d))
		for _, step := range p.Next(500) {
			s, _ := w.head.Table("t").Lookup(step.Segment)
			w.apply(step, s)
			p.Made(step)
			for _, name := range step.Add {
				server, _ := w.head.ServerByName(name)
				queues[server.ID] = append(queues[server.ID], step.Segment)
			}
		}
	}
	for range 5 {
		second(demand{})
	}
	for range 4 {
		second(demand{workers: 16, newest: 4})
	}
	if w.fewest(4) < 4 || w.removed < 200 {
		t.Errorf("a hot segment has %d replicas, and the drain has moved %d", w.fewest(4), w.removed)
	}
}

func TestARiseOnManySegmentsIsLoadedSideBySide(t *testing.T) {
	w, limits := grouped(t, "", plain(24)...), Defaults.Limits
	limits.Extra = 0.5
	p := NewPlanner(limits)
	w.endure(demand{}, 5, p)
	w.endure(demand{workers: 30, newest: 128}, 1, p)
	most := slices.MaxFunc(p.fleet.servers, func(a, b server) int { return a.loading - b.loading }).loading
	w.endure(demand{workers: 30, newest: 128}, 1, p)
	if w.finishLoads(); most > 64 || w.fewest(128) < 3 {
		t.Errorf("one server loads %d segments, and a hot one has %d replicas", most, w.fewest(128))
	}
}

func TestARiseIsBelievedAfterCopiesForLastingHeatHaveMadeRoom(t *testing.T) {
	t.Parallel()
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.endure(demand{}, 10, p)
	w.endure(demand{workers: 35, newest: 200}, 30, p)
	w.hot = 1
	w.endure(demand{workers: 30, newest: 8}, 30, p)
	if w.removed == 0 || !p.fits(amount{count: 8}) {
		t.Fatalf("%d copies made room, and %d are extra", w.removed, w.extra())
	}
	w.hot, w.behind = 0, 399
	w.glimpse(demand{workers: 16, newest: 1}, p)
	if w.fewest(1) < 4 {
		t.Errorf("the hot segment has %d replicas", w.fewest(1))
	}
}

func TestARiseThatIsDoubtedIsBelievedOnceQueriesAreRefused(t *testing.T) {
	t.Parallel()
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.endure(demand{}, 10, p)
	w.endure(demand{workers: 35, newest: 200}, 3, p) // A spike, whose copies then make room.
	w.hot = 1
	w.endure(demand{workers: 30, newest: 200}, 20, p)
	w.hot, w.behind = 0, 399
	rise := demand{workers: 16, newest: 1}
	if w.glimpse(rise, p); w.fewest(1) != 2 {
		t.Fatalf("a second spike got %d replicas", w.fewest(1))
	}
	reports := slices.DeleteFunc(w.reports(rise).Reports, func(r heat.Report) bool { return !r.Strained() })
	reports[0].Samples = append(reports[0].Samples, heat.Sample{Table: "t", Place: reports[0].Samples[0].Place, Refused: true})
	if w.hear(reports, p); w.fewest(1) < 4 {
		t.Errorf("a segment that is refused has %d replicas", w.fewest(1))
	}
}

// A step comes late in a second, so the next two that the store closes may have nothing of it.
func TestTheCopiesOfARiseMakeNoRoomBeforeItsSecondsAreIn(t *testing.T) {
	t.Parallel()
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.endure(demand{}, 10, p)
	w.hot, w.behind = 1, 399
	w.glimpse(demand{workers: 16, newest: 1}, p)
	copies := w.fewest(1)
	for range 2 {
		// Another partition's copy is too large for the room that is left.
		p.turnedDown = copying{worth: 1, size: amount{count: 240}}
		w.endure(demand{}, 1, p)
	}
	if copies < 4 || w.fewest(1) < copies {
		t.Errorf("the hot segment had %d replicas, and has %d", copies, w.fewest(1))
	}
}

func TestPulsesNeitherKeepRoomFromLastingHeatNorAreCopiedOverAndOver(t *testing.T) {
	t.Parallel()
	for _, period := range []int{3, 4, 6, 12} {
		for _, refused := range []bool{false, true} {
			w, p := grouped(t, "", plain(12)...), newPlanner()
			w.endure(demand{}, 10, p)
			beside := func(lasting demand, seconds int) {
				for i := range seconds {
					w.hot = 1
					pulse := w.reports(demand{workers: 40, newest: 200 * ifSo(i%period == 0)})
					for j, r := range pulse.Reports {
						if refused && len(r.Samples) > 0 {
							pulse.Reports[j].Samples = append(r.Samples, heat.Sample{Table: "t", Place: r.Samples[0].Place, Refused: true})
						}
					}
					w.hot = 0
					w.heat = func() heat.Second { return heat.Second{Reports: append(w.reports(lasting).Reports, pulse.Reports...)} }
					w.round(500, p)
				}
			}
			lasting := demand{workers: 20, newest: 60}
			beside(demand{}, 24) // The pulses take the budget.
			beside(lasting, 48)
			before := w.added
			if beside(lasting, 48); w.fewest(60) < 4 || w.added > before {
				t.Errorf("each %d s, refused %v: a hot segment has %d replicas, and %d were copied late", period, refused, w.fewest(60), w.added-before)
			}
		}
	}
}

func TestHeatInEveryOtherSecondIsCopiedOnlyOnce(t *testing.T) {
	t.Parallel()
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.endure(demand{}, 10, p)
	pulse := func(seconds int) {
		for i := range seconds {
			w.heat = func() heat.Second { return w.reports(demand{workers: 40, newest: 200 * ifSo(i%2 == 0)}) }
			w.round(500, p)
		}
	}
	if pulse(30); w.added == 0 {
		t.Fatal("nothing was copied")
	}
	before := w.added
	pulse(30)
	testkit.KnownBug(t, fmt.Sprintf("%d replicas were copied late, after %d", w.added-before, before), w.added > before)
}
