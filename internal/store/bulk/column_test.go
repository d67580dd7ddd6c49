package bulk

import (
	"context"
	"encoding/json"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/write/intake"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/partition"
)

var (
	byCustomer = setting("t", map[string]string{partition.SettingFunction: "murmur2", partition.SettingCount: "4", ops.SettingColumn: "customer"})
	byRegion   = setting("t", map[string]string{ops.SettingColumn: "region"})
)

func TestARevertOfAColumnAllowsForASegmentThatOvertakesIt(t *testing.T) {
	m := newRowModel(t.TempDir())
	m.apply(putOn("x", "t", "a", "1"), byCustomer)
	m.apply(byRegion)
	m.revertsColumnUnpruned(t, m.History.Extent().Head, func() { m.apply(putOn("x", "t", "by-region", "2")) })
}

// revertsColumnUnpruned reverts the version that changed the column, and expects keys to read every partition then.
func (m *rowModel) revertsColumnUnpruned(t *testing.T, changed uint64, meanwhile func()) {
	t.Helper()
	overtake := sync.OnceFunc(meanwhile)
	m.Write = func(ctx context.Context, part intake.Part) (uint64, error) {
		overtake()
		change := testkit.Must(part.Parse())
		if err := new(premise.Readings).NewGuard(change, change.IfVersion, part.Job).Check(m.History, nil); err != nil {
			return 0, err
		}
		return m.write(ctx, part)
	}
	testkit.Must(m.Revert(t.Context(), client.Revert{From: changed, To: changed, Force: true}))
	_, head := m.History.Head()
	if got := head.Table("t").Settings(); got[ops.SettingColumn] != "customer" || got[partition.SettingFormer] != "/4" {
		t.Errorf("the settings are %v", got)
	}
}

func TestARevertOfAColumnAllowsForSegmentsThatCameAheadOfIt(t *testing.T) {
	for _, overtakes := range []bool{false, true} {
		m := newRowModel(t.TempDir())
		m.apply(putOn("x", "t", "a", "1"), byCustomer)
		m.apply(setting("t", map[string]string{partition.SettingFormer: "/4"}))
		m.apply(putOn("x", "t", "a", "2")) // It is now numbered by region.
		m.apply(byRegion)
		changed := m.History.Extent().Head
		clearFormer := func() {
			cleared := client.Change{Force: true, Ops: []client.Op{setting("t", map[string]string{partition.SettingFormer: ""})}}
			testkit.Must(m.write(t.Context(), intake.Part{Body: testkit.Must(json.Marshal(cleared))}))
		}
		if !overtakes {
			clearFormer()
			clearFormer = func() {}
		}
		m.revertsColumnUnpruned(t, changed, clearFormer)
	}
}

func TestARevertOfAColumnAllowsForAGrowingSegment(t *testing.T) {
	m := newRowModel(t.TempDir())
	growing := putOn("x", "t", "a", "1")
	growing.Growing, growing.Start, growing.End = true, nil, nil
	m.apply(growing, byCustomer)
	m.apply(byRegion)
	m.revertsColumnUnpruned(t, m.History.Extent().Head, func() {})
}
