package plan_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Rows with replicas of their own are decoded and chosen by loops that depend on
// how many replicas there are, on their states, and on the size of server ids.
func TestSegmentsWithReplicasOfTheirOwnObeyEveryRule(t *testing.T) {
	var out plan.Plan
	for seed := range uint64(24) {
		sc := &scene{Rand: rand.New(rand.NewPCG(seed, 9)), servers: upServers([]int{16_400, 40, 40, 40, 40, 40}[seed%6])}
		sc.settings = placement.Attrs{plan.SettingPolicy: []string{plan.FewestServers, plan.FewestServers, plan.Balanced}[sc.IntN(3)]}
		pool, most, ragged := sc.servers[len(sc.servers)-40:], 1+sc.IntN(5), sc.IntN(2)
		for i := range pool {
			pool[i].Declared = placement.State(max(0, sc.IntN(12)-9))
			if sc.IntN(8) == 0 {
				sc.health.unusable = append(sc.health.unusable, pool[i].ID)
			}
		}
		sc.segments = segments(3000, on(), func(_ int, s *placement.Segment) {
			for _, i := range sc.Perm(len(pool))[:most-ragged*sc.IntN(most)] {
				s.Online = append(s.Online, pool[i].ID)
			}
			slices.Sort(s.Online)
			cut := len(s.Online) - ragged*sc.IntN(len(s.Online))
			s.Online, s.Offline, s.Partition = s.Online[:cut], s.Online[cut:], int32(sc.IntN(3))
			s.End += int64(sc.IntN(3) * sc.IntN(900))
		})
		s := build(t, sc.servers, sc.settings, sc.segments)
		for _, length := range []int64{1, 100, 2500} {
			q := plan.Query{Table: "t", Start: sc.Int64N(3000)}
			q.End = q.Start + length
			if err := (&plan.Planner{Health: sc.health}).Plan(s, q, &out); err != nil {
				t.Fatal(err)
			}
			sc.check(t, &out, slices.DeleteFunc(slices.Clone(sc.segments), func(seg placement.Segment) bool {
				return seg.End <= q.Start || seg.Start >= q.End
			}))
		}
	}
}

// Each server that is asked must be the only one asked that has some segment.
func TestFewestServersAsksNoServerThatItCouldDoWithout(t *testing.T) {
	checkNoneNeedless(t, segments(500, spreadOver(90, rand.New(rand.NewPCG(4, 4)))), 2, 20, 63, 64, 65, 128, 300, 500)
}

func checkNoneNeedless(t *testing.T, all []placement.Segment, sizes ...int) {
	t.Helper()
	s := build(t, upServers(90), nil, all)
	var out plan.Plan
	for _, n := range sizes {
		if err := new(plan.Planner).Plan(s, plan.Query{Table: "t", End: int64(n)}, &out); err != nil {
			t.Fatal(err)
		}
		needed := map[serverID]bool{}
		for _, a := range out.Assignments {
			needed[a.Server] = false
		}
		for _, seg := range all[:n] {
			asked := slices.DeleteFunc(slices.Clone(seg.Online), func(id serverID) bool { _, ok := needed[id]; return !ok })
			needed[asked[0]] = needed[asked[0]] || len(asked) == 1
		}
		for id, is := range needed {
			if !is {
				t.Errorf("%d segments could have done without server %d", n, id)
			}
		}
	}
}

// Many sole replicas change the order of the search, which must not change that promise.
func TestSoleReplicasLeaveNoOtherServerNeedless(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 5))
	all := segments(500, func(int) (replicas []serverID) {
		for _, id := range r.Perm(90)[:1+r.IntN(7)] {
			replicas = append(replicas, serverID(id))
		}
		slices.Sort(replicas)
		return replicas
	})
	checkNoneNeedless(t, all, 20, 150, 300, 500)
}
