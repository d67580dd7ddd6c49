package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// unlike has 640 segments of very unlike sizes on five of six servers, half of them in partition 0.
func unlike(t *testing.T) *world {
	w, rng := newWorld(t, plain(6)...), rand.New(rand.NewPCG(1, 2))
	w.fill("t", 640, ring(5, 2))
	w.resize("t", func(i int, s *placement.Segment) {
		s.Bytes = []int64{1e3, 1e6, 1e9, 1e10}[rng.IntN(4)]
		s.Partition = int32(max(0, i%16-7))
	})
	w.set("t", "replicas=2")
	return w
}

// takeTurns has each planner see the other's last step before it sees its own. As in a
// real run, there are several rounds for each second of heat.
func (w *world) takeTurns(d demand, seconds int, planners ...*Planner) {
	w.t.Helper()
	for round := range seconds * roundsASecond {
		w.heat = nil
		if round%roundsASecond == 0 {
			w.heat = func() heat.Second { return w.reports(d) }
		}
		for _, p := range planners {
			w.round(500, p)
		}
	}
}

// overfills has some balancers fill the empty server, and reports whether they copied too much, did not stop or left it uneven.
func overfills(t *testing.T, balancers int, d demand) bool {
	const share, budget = 1280 / 6, 1280 / 20 // Replicas: the empty server's, and extra ones.
	w, planners := unlike(t), []*Planner{newPlanner(), newPlanner()}[:balancers]
	w.takeTurns(d, 10, planners...)
	first := w.added
	w.takeTurns(d, 10, planners...)
	sizes := w.sum("t", func(s *placement.Segment) int64 { return s.Bytes })
	uneven := 4*slices.Min(sizes) < 3*slices.Max(sizes)
	most := share*5/4 + budget*ifSo(d.workers > 1)
	t.Logf("%d replicas were copied, and later %d more; want at most %d, and no more; the servers have %v bytes", first, w.added-first, most, sizes)
	return first > most || w.added > first || uneven
}

func TestFillingAServerCopiesLittleMoreThanItsShareAndThenStops(t *testing.T) {
	for _, d := range []demand{{0, 0}, {1, 320}, {12, 16}, {12, 320}} {
		t.Run(fmt.Sprint(1, d), func(t *testing.T) {
			if overfills(t, 1, d) {
				t.Error("one balancer filled it badly")
			}
		})
		// Two leave it uneven in about one run of 2,000, so twice in three runs is another bug.
		t.Run(fmt.Sprint(2, d), func(t *testing.T) {
			over := 0
			for range 3 {
				over += ifSo(overfills(t, 2, d))
			}
			if over > 1 {
				t.Fatalf("two balancers filled it badly in %d runs of 3", over)
			}
			testkit.IntermittentBug(t, "two balancers now and then leave the servers uneven", over == 1)
		})
	}
}

// Another balancer can undo a step before this one has seen it done, as when it wants a hot
// copy on the server that this one is emptying.
func TestAStepThatIsUndoneUnseenIsNotMadeAgain(t *testing.T) {
	for name, undoes := range map[string]func(Step) bool{
		"additions": func(s Step) bool { return len(s.Add) > 0 },
		"removals":  func(s Step) bool { return len(s.Add) == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			w, p := unlike(t), newPlanner()
			p.Observe(w.head, 0)
			p.Feel(w.reports(demand{12, 16}))
			made := map[string]bool{}
			for range roundsASecond {
				for _, step := range p.Next(500) {
					p.Made(step)
					s, _ := w.head.Table("t").Lookup(step.Segment)
					if s.Partition != 0 || !undoes(step) {
						w.apply(step, s)
					} else if text := fmt.Sprint(step); made[text] {
						t.Fatalf("it makes %+v again", step)
					} else {
						made[text] = true
					}
				}
				w.finishLoads()
				p.Observe(w.head, 0)
			}
			if len(made) == 0 {
				t.Fatal("no step was undone")
			}
		})
	}
}
