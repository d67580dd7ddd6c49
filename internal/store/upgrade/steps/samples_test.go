package steps

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAKeyedTableIsListedUntilItHasSamples(t *testing.T) {
	delta := &placement.Delta{Version: 1, Tables: []placement.TableDelta{
		{Name: "counted", Settings: placement.Attrs{"partition_count": "4"}},
		{Name: "keyed", Settings: placement.Attrs{"partition_count": "4", "partition_function": "crc32"}},
		{Name: "sampled", Settings: placement.Attrs{"partition_count": "4", "partition_function": "crc32", "partition_checked": "crc32/4"}},
	}}
	if err := upgrade.CheckDelta(placement.Empty(0), delta); err != nil {
		t.Errorf("samples must wait for the finish: %v", err)
	}
	if listed := samplesStep.check(State{Head: testkit.Must(placement.Empty(0).Seal(delta))}); len(listed) != 1 || listed[0].Name != "keyed" {
		t.Errorf("listed %+v", listed)
	}
}
