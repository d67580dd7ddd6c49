package balance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestANewHotSegmentIsCopiedFirstAndInAChangeOfItsOwn(t *testing.T) {
	limits := Defaults.Limits
	limits.Extra = 0.2
	w, p := grouped(t, "", plain(12)...), NewPlanner(limits)
	steady := demand{workers: 16, newest: 16}
	w.endure(steady, 30, p)
	// A rise in another partition orders more than a round may send.
	p.Observe(w.head, time.Second)
	second := w.reports(steady)
	w.hot = 1
	second.Reports = append(second.Reports, w.reports(demand{workers: 30, newest: 60}).Reports...)
	p.Feel(second)
	p.Next(10)
	w.put("t", placement.Segment{Name: "new", Start: 2000, End: 2001, Online: []serverID{0, 4}})
	p.Observe(w.head, tick)
	changes := p.Divide(p.Next(10))
	if len(changes) != 2 || len(changes[0]) != 1 || changes[0][0].Segment != "new" || len(changes[1]) != 9 {
		t.Errorf("the changes are %+v", changes)
	}
}

func TestRepairsAndCopiesOfHotDataShareTheRate(t *testing.T) {
	w := newWorklist()
	for i := range 10 {
		w.push(ref{"t", fmt.Sprint("short", i)}, short)
		w.push(ref{"t", fmt.Sprint("hot", i)}, hot)
	}
	w.push(ref{"t", "last"}, endangered)
	var got []urgency
	for range 5 {
		_, u, _ := w.pop()
		got = append(got, u)
	}
	if !slices.Equal(got, []urgency{endangered, short, hot, short, hot}) {
		t.Errorf("the order is %v", got)
	}
}

// A plan that the rate cannot carry out makes its round long, and so the next round's budget large.
func TestAPlanAfterALongRoundIsStillForOneSecond(t *testing.T) {
	planned := func(lastRound time.Duration, budget int) int {
		limits := Defaults.Limits
		limits.Extra = 1
		w, p := grouped(t, "", plain(24)...), NewPlanner(limits)
		p.Observe(w.head, lastRound)
		p.Feel(w.reports(demand{workers: 60, newest: 400}))
		p.Next(budget)
		return len(p.orders)
	}
	if usual, long, most := planned(tick, 2), planned(time.Second, 20), planned(tick, 20); usual < 20 || long != usual || most <= usual {
		t.Errorf("at 20 a second it plans for %d segments, and after a long round %d; at 200, for %d", usual, long, most)
	}
}

// A writer that is quicker than the balancer would otherwise hand copies on for ever, from each segment to the next.
func TestSegmentsMayInheritOnlyWhileTheCopiesAreOfUse(t *testing.T) {
	w, p := grouped(t, "", plain(12)...), newPlanner()
	w.endure(demand{}, 5, p)
	before := p.Copies().Relieved
	w.endure(demand{workers: 16, newest: 16}, 30, p)
	hot := p.Copies().Relieved
	w.endure(demand{}, 20, p)
	if after := p.Copies().Relieved; len(before) > 0 || fmt.Sprint(hot) != "map[t:[0]]" || len(after) > 0 || w.extra() == 0 {
		t.Errorf("it relieves %v, under heat %v, and then %v with %d extra replicas left", before, hot, after, w.extra())
	}
}

func TestAHotPartitionIsRelievedThoughNoOneOfItsManyCopiesIsNeeded(t *testing.T) {
	limits := Defaults.Limits
	limits.Extra = 100
	w, p := newWorld(t, plain(40)...), NewPlanner(limits)
	w.fill("t", 64, ring(40, 40))
	w.set("t", "replicas=2")
	p.Observe(w.head, time.Second)
	for range 10 {
		p.Feel(w.reports(demand{workers: 3, newest: 16}))
		p.Next(0)
	}
	if got := fmt.Sprint(p.Copies().Relieved); got != "map[t:[0]]" {
		t.Errorf("it relieves %s", got)
	}
}
