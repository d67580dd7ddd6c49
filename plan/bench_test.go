package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// benchTable has 400,000 segments in 32 partitions, in replica groups, in their bands of 24, or in none.
func benchTable(b *testing.B, layout string) *placement.Snapshot {
	const partitions = 32
	all := segments(400_000, func(i int) []serverID {
		if layout != "spread" {
			shard := serverID(i % partitions)
			if layout == "bands" {
				shard = (shard + serverID(i/partitions/24)) % partitions
			}
			return []serverID{shard, 32 + shard, 64 + shard}
		}
		return []serverID{rand.N[serverID](32), 32 + rand.N[serverID](32), 64 + rand.N[serverID](32)}
	}, func(i int, s *placement.Segment) { s.Partition = int32(i % partitions) })
	return build(b, upServers(96), nil, all)
}

// BenchmarkPlan is for profiling. experiments/snapshots has the comparisons.
func BenchmarkPlan(b *testing.B) {
	for _, layout := range []string{"groups", "bands", "spread"} {
		s := benchTable(b, layout)
		for _, q := range []plan.Query{
			{Table: "t", Start: 399_200, End: 400_000, Partitions: []int32{7}},
			{Table: "t", Start: 387_200, End: 400_000, Partitions: []int32{7}},
			{Table: "t", Start: 399_600, End: 400_000},
			wholeTable,
		} {
			var p plan.Planner
			var out plan.Plan
			if err := p.Plan(s, q, &out); err != nil {
				b.Fatal(err)
			}
			b.Run(fmt.Sprintf("%s/matches=%d/partitions=%d", layout, out.Matched, len(q.Partitions)), func(b *testing.B) {
				for b.Loop() {
					_ = p.Plan(s, q, &out)
				}
			})
		}
	}
}

// BenchmarkReplan plans 100 of a query's ids again: by searching its matches, from a
// Kept for the first time, and from a Kept once more. Each figure is the best round's.
func BenchmarkReplan(b *testing.B) {
	for _, layout := range []string{"groups", "bands", "spread"} {
		s := benchTable(b, layout)
		for _, matches := range []int64{4000, 12_000, 400_000} {
			b.Run(fmt.Sprintf("%s/matches=%d", layout, matches), func(b *testing.B) {
				q, p := plan.Query{Table: "t", Start: 400_000 - matches, End: 400_000}, plan.Planner{Kept: new(plan.Kept), Yield: func() {}}
				var out plan.Plan
				best := [3]time.Duration{time.Hour, time.Hour, time.Hour}
				for b.Loop() {
					p.Kept.Reset()
					testkit.Check(p.Plan(s, q, &out))
					ids, exclude := p.Kept.Add(&out)[matches-100:], []serverID{out.Assignments[len(out.Assignments)-1].Server}
					for i, ids := range [][]segmentID{slices.Clone(ids), ids, ids} {
						began := time.Now()
						testkit.Check(p.Replan(s, q, ids, exclude, &out))
						best[i] = min(best[i], time.Since(began))
					}
				}
				b.ReportMetric(0, "ns/op")
				for i, name := range []string{"searched", "first", "later"} {
					b.ReportMetric(best[i].Seconds()*1e6, name+"-µs")
				}
			})
		}
	}
}
