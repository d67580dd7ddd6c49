package bulk

import (
	"context"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/write/intake"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/partition"
)

func TestARevertOfAColumnAllowsForASegmentThatOvertakesIt(t *testing.T) {
	m := newRowModel(t.TempDir())
	m.apply(putOn("x", "t", "a", "1"), setting("t", map[string]string{partition.SettingFunction: "murmur2", partition.SettingCount: "4", ops.SettingColumn: "customer"}))
	m.apply(setting("t", map[string]string{ops.SettingColumn: "region"}))
	changed := m.History.Extent().Head
	overtake := sync.OnceFunc(func() { m.apply(putOn("x", "t", "by-region", "2")) })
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
