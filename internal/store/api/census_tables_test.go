package api

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/api/standing"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestTablesAndSettingsAreTheHeadsWhileACountRests(t *testing.T) {
	one := func(id uint64) []placement.Segment { return []placement.Segment{{ID: id, Name: "s", End: 1}} }
	counted := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "dropped", Put: one(1)}, {Name: "kept", Put: one(2)},
	}}))
	head := testkit.Must(counted.Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "dropped", Drop: true}, {Name: "kept", Settings: placement.Attrs{"x_a": "b"}}, {Name: "new", Put: one(3)},
	}}))
	var c census
	c.of(counted, standing.Routed{})
	c.until = time.Now().Add(time.Hour)

	want := []client.Table{{Name: "kept", Segments: 1, Unavailable: 1, Short: 1, Settings: map[string]string{"x_a": "b"}}, {Name: "new", Segments: 1}}
	if diff := cmp.Diff(want, c.of(head, standing.Routed{}).tablesOf(head)); diff != "" {
		t.Error(diff)
	}
}

func TestAHybridTableIsInTheTroubleThatItsHalvesAreIn(t *testing.T) {
	head := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "both", Settings: placement.Attrs{"history_table": "old", "live_table": "new"}},
		{Name: "new", Put: []placement.Segment{{ID: 1, Name: "s", End: 1}}}, {Name: "old", Put: []placement.Segment{{ID: 2, Name: "s", End: 1}}},
	}}))
	count := countReplicas(head, standing.Routed{})
	if both := count.tablesOf(head)[0]; both.Unavailable != 2 || both.Short != 2 || count.unavailable.Count != 2 {
		t.Errorf("got %+v, and %d unavailable in all", both, count.unavailable.Count)
	}
}
