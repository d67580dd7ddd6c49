package plan_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func spreadOver(servers int, r *rand.Rand) func(int) []serverID {
	return func(int) []serverID {
		first := r.IntN(servers)
		return []serverID{serverID(first), serverID((first + 1 + r.IntN(servers-1)) % servers)}
	}
}

// Large plans reuse choices made for earlier ones, on other versions and under
// other health. They must still obey every rule.
func TestRememberedChoicesFollowMovesAndHealth(t *testing.T) {
	sc := &scene{Rand: rand.New(rand.NewPCG(7, 7)), servers: upServers(30)}
	sc.segments = segments(24_000, spreadOver(30, sc.Rand), func(i int, s *placement.Segment) { s.Partition = int32(i % 3) })
	s, before := build(t, sc.servers, nil, sc.segments), placement.ReadStats()
	var out plan.Plan
	for round := range 40 {
		moved, server := &sc.segments[sc.IntN(len(sc.segments))], &sc.servers[0]
		moved.Online = sc.some(10)
		server.Declared = placement.State(round / 4 % 3)
		var err error
		if s, err = s.Seal(&placement.Delta{Servers: sc.servers[:1], Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{*moved}}}}); err != nil {
			t.Fatal(err)
		}
		if round%3 == 0 {
			sc.health.unusable, sc.exclude = sc.some(60), sc.some(60)
		}
		q := plan.Query{Table: "t", Start: placement.NoStart, End: placement.NoEnd, Partitions: []int32{1}[:round%2]}
		if sc.IntN(2) == 0 {
			q.Start, q.End = int64(sc.IntN(8000)), int64(16_000+sc.IntN(8000))
		}
		if err := (&plan.Planner{Health: sc.health}).Replan(s, q, nil, sc.exclude, &out); err != nil {
			t.Fatal(err)
		}
		sc.check(t, &out, slices.DeleteFunc(slices.Clone(sc.segments), func(seg placement.Segment) bool {
			return seg.End <= q.Start || seg.Start >= q.End || len(q.Partitions) > 0 && seg.Partition != 1
		}))
	}
	if placement.ReadStats().Fragments == before.Fragments {
		t.Error("no choice was remembered")
	}
}

func TestALargePlanRedoesOnlyWhatChangedAndTakesBackAServerThatReturns(t *testing.T) {
	all := segments(30_000, spreadOver(20, rand.New(rand.NewPCG(8, 8))))
	s := build(t, upServers(20), nil, all)
	if total, _ := loads(t, plan.Planner{Health: health{unusable: []serverID{4}}}, s, 1); total[4] > 0 {
		t.Errorf("the unusable server got %d segments", total[4])
	}
	total, _ := loads(t, plan.Planner{}, s, 1)
	for id := range serverID(20) {
		if total[id] < 1200 || total[id] > 1800 {
			t.Errorf("server %d got %d segments, want about 1,500", id, total[id])
		}
	}
	all[9].Online = []serverID{3}
	s, err := s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: all[9:10]}}})
	if err != nil {
		t.Fatal(err)
	}
	before := placement.ReadStats().Fragments
	if loads(t, plan.Planner{}, s, 3); placement.ReadStats().Fragments != before+1 {
		t.Errorf("a move redid %d fragments", placement.ReadStats().Fragments-before)
	}
}

// With replica groups a large plan reuses the groups that an earlier one found.
func TestRememberedGroupsFollowChangesUnderEveryPolicy(t *testing.T) {
	for _, policy := range []string{plan.FewestServers, plan.Balanced, plan.StrictGroups} {
		sc := &scene{Rand: rand.New(rand.NewPCG(9, 9)), servers: upServers(30), settings: placement.Attrs{plan.SettingPolicy: policy}}
		sc.segments = segments(12_000, on(), func(i int, s *placement.Segment) {
			group := serverID(i % 100 % 10)
			s.Partition, s.Online = int32(i%100), []serverID{group, 10 + group, 20 + group}
		})
		s, before := build(t, sc.servers, sc.settings, sc.segments), placement.ReadStats().Fragments
		var out plan.Plan
		for round := range 12 {
			moved := &sc.segments[sc.IntN(len(sc.segments))]
			moved.Online, moved.Offline = moved.Online[:round%3], moved.Online[round%3:]
			var err error
			if s, err = s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{*moved}}}}); err != nil {
				t.Fatal(err)
			}
			sc.health.unusable = sc.some(60)
			if err := (&plan.Planner{Health: sc.health}).Plan(s, wholeTable, &out); err != nil {
				t.Fatal(err)
			}
			sc.check(t, &out, sc.segments)
			if round == 0 {
				if placement.ReadStats().Fragments == before {
					t.Errorf("%s: no groups were remembered", policy)
				}
				before = placement.ReadStats().Fragments
			}
		}
		if redone := placement.ReadStats().Fragments - before; redone != 11 {
			t.Errorf("%s: 11 changes redid %d fragments", policy, redone)
		}
	}
}

func TestALargePlanReportsSegmentsThatHaveAllLostTheirReplicas(t *testing.T) {
	sc := &scene{servers: upServers(6), segments: segments(1500, on(0, 1, 2, 3, 4, 5))}
	s := build(t, sc.servers, nil, sc.segments)
	for i := range sc.segments { // one at a time, so that the leaves keep their room for six
		sc.segments[i].Online = nil
		var err error
		if s, err = s.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "t", Put: sc.segments[i : i+1]}}}); err != nil {
			t.Fatal(err)
		}
	}
	var out plan.Plan
	for range 2 {
		if err := new(plan.Planner).Plan(s, wholeTable, &out); err != nil {
			t.Fatal(err)
		}
		sc.check(t, &out, sc.segments)
	}
}
