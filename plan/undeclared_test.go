package plan_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// These tables are as an earlier release joined them. Their boundary must be the one that its routers find.

// The tree has several levels, and open segments hide the ends of the others from its spans.
func TestAnUndeclaredBoundaryFollowsEachChangeAndPassesOverOpenSegments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	old := segments(20_000, on(0), func(_ int, s *placement.Segment) {
		s.Partition, s.End = random.Int32N(8), s.Start+1+random.Int64N(50_000)
		if random.IntN(100) == 0 {
			s.End = placement.NoEnd
		}
	})
	s := hybrid(t, nil, nil, nil, slices.Clone(old), nil)
	closed := slices.DeleteFunc(old, func(s placement.Segment) bool { return s.End == placement.NoEnd })
	slices.SortFunc(closed, func(a, b placement.Segment) int { return int(b.End - a.End) })
	for _, latest := range closed[:200] {
		got, err := plan.Boundary(s, "h")
		if err != nil || got != latest.End {
			t.Fatalf("got %d, %v; want %d", got, err, latest.End)
		}
		s, err = s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "old", Remove: []string{latest.Name}}}})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheLiveTablesStartFollowsEachChangeAndPassesOverTimelessSegments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	live := segments(20_000, on(0), func(_ int, s *placement.Segment) {
		if s.Partition = random.Int32N(8); random.IntN(100) == 0 {
			s.Start, s.End = placement.NoStart, placement.NoEnd
		}
	})
	s := hybrid(t, nil, nil, nil, segments(1000, on(0)), live)
	for _, first := range slices.DeleteFunc(live, func(s placement.Segment) bool { return s.End == placement.NoEnd })[:200] {
		got, err := plan.Boundary(s, "h")
		if err != nil || got != first.Start {
			t.Fatalf("got %d, %v; want %d", got, err, first.Start)
		}
		s, err = s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "new", Remove: []string{first.Name}}}})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheHistoryIsReadUntilTheLiveTableStarts(t *testing.T) {
	const none, endless = placement.NoStart, placement.NoEnd
	for name, c := range map[string]struct {
		live [][2]int64
		want string
	}{
		"before the lag":            {[][2]int64{{50, 200}}, "old[0,70)=1 new[70,999)=1 "},
		"within the lag":            {[][2]int64{{90, 200}, {80, 200}}, "old[0,80)=1 new[80,999)=2 "},
		"after the history":         {[][2]int64{{150, endless}}, "old[0,100)=1 new[100,999)=1 "},
		"not yet":                   {nil, "old[0,100)=1 new[100,999)=0 "},
		"beside a timeless segment": {[][2]int64{{none, endless}, {80, 200}}, "old[0,80)=1 new[80,999)=2 "},
		"at no known time":          {[][2]int64{{none, endless}}, "old[0,70)=1 new[70,999)=1 "},
		"with no lower bound":       {[][2]int64{{none, 80}, {80, 200}}, "old[0,70)=1 new[70,999)=2 "},
	} {
		old := segments(1, on(0), func(_ int, s *placement.Segment) { s.End = 100 })
		live := segments(len(c.live), on(0), func(i int, s *placement.Segment) { s.Start, s.End = c.live[i][0], c.live[i][1] })
		s := hybrid(t, placement.Attrs{"boundary_lag": "30ms"}, nil, nil, old, live)
		var p plan.Plan
		if err := new(plan.Planner).Plan(s, plan.Query{Table: "h", End: 999}, &p); err != nil || halves(&p) != c.want {
			t.Errorf("%s: got %s%v, want %s", name, halves(&p), err, c.want)
		}
	}
}

func TestAStreamThatHasJustBegunHidesNoneOfTheHistory(t *testing.T) {
	live := segments(2, on(0), func(_ int, s *placement.Segment) {
		s.Growing, s.Start, s.End = true, placement.NoStart, placement.NoEnd
	})
	s := hybrid(t, nil, nil, nil, segments(1000, on(0)), live)
	if got, err := plan.Boundary(s, "h"); err != nil || got != 1000 {
		t.Errorf("got %d, %v; want the history's end", got, err)
	}
}
