package schema

import (
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

func TestATableIsPrunedByItsKeyOnlyUnderAPartitionFunction(t *testing.T) {
	for _, want := range []string{"", "k"} {
		settings := testkit.Must((&Table{Columns: []duck.Column{{Name: "k", Type: "BIGINT"}}, Key: "k"}).Settings())
		if want != "" {
			settings[partition.SettingFunction], settings[partition.SettingCount] = "modulo", "8"
		}
		snapshot := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Version: 1, Tables: []placement.TableDelta{{Name: "t", Settings: settings}}}))
		if got, err := In(snapshot, snapshot.Table("t")); err != nil || got.Key != want {
			t.Errorf("got the key %q, %v; want %q", got.Key, err, want)
		}
	}
}
