package plan_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/idlist"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestTheRestOfAStrictPartitionCountsTowardTheLimit(t *testing.T) {
	table := placement.TableDelta{Name: "t", Settings: placement.Attrs{plan.SettingPolicy: plan.StrictGroups}}
	for i := range int64(20_000) {
		table.Put = append(table.Put, placement.Segment{
			ID: uint64(i + 1), Name: fmt.Sprint(i), Partition: int32(i % 2), Start: i, End: i + 1, Online: []placement.ServerID{0},
		})
	}
	snapshot := testkit.Must(placement.Empty(0).Seal(&placement.Delta{
		Servers: []placement.Server{{Name: "a", Alive: true}}, Tables: []placement.TableDelta{table},
	}))
	for limit, want := range map[int]error{0: nil, 10: plan.ErrTooLarge, 9_999: plan.ErrTooLarge, 10_000: nil} {
		q := plan.Query{Table: "t", Start: 4, End: 5, Limit: limit}
		testkit.Check(new(plan.Planner).Plan(snapshot, q, new(plan.Plan)))
		q.LimitNeeds = true
		if err := new(plan.Planner).Plan(snapshot, q, new(plan.Plan)); !errors.Is(err, want) {
			t.Errorf("a limit of %d gave %v, want %v", limit, err, want)
		}
	}
}

// BenchmarkNeeds is a router's work for a narrow query of a large strict partition, up to the bytes of its request.
func BenchmarkNeeds(b *testing.B) {
	all := segments(200_000, func(int) []serverID { return []serverID{0, 1, 2} }, func(_ int, s *placement.Segment) { s.Partition = 7 })
	snapshot := build(b, upServers(3), placement.Attrs{plan.SettingPolicy: plan.StrictGroups}, all)
	q := plan.Query{Table: "t", Start: 199_000, End: 199_025, Partitions: []int32{7}, Limit: 1_000_000, LimitNeeds: true}
	var p plan.Plan
	var request []byte
	for b.Loop() {
		testkit.Check(new(plan.Planner).Plan(snapshot, q, &p))
		request = idlist.Append(request[:0], p.Needs(snapshot.Table("t")).Of(p.Assignments[0].IDs))
	}
	b.ReportMetric(float64(len(request)), "bytes")
}
