package plan_test

import (
	"errors"
	"fmt"
	"testing"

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
