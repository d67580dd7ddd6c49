package steps

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// earlierHybrids has tables as the last release left them.
func earlierHybrids() *placement.Snapshot {
	during := func(id placement.SegmentID, start, end int64) []placement.Segment {
		return []placement.Segment{{ID: id, Name: "s", Start: start, End: end}}
	}
	joined := func(name, history, key, value string) placement.TableDelta {
		return placement.TableDelta{Name: name, Settings: placement.Attrs{"history_table": history, "live_table": "new", key: value}}
	}
	return testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "old", Put: during(1, 0, 100), Settings: placement.Attrs{"end_slack": "5ms"}},
		{Name: "new", Put: during(2, 20, 200), Settings: placement.Attrs{"x_pinot_unjoined": "true", "replicas": "2"}},
		{Name: "open", Put: during(3, 0, placement.NoEnd)},
		joined("lagged", "old", "boundary_lag", "30ms"), joined("whole", "old", "whole_from", "+80"), joined("fixed", "old", "boundary", "50"),
		joined("young", "none", "boundary_lag", "0"), joined("endless", "open", "boundary_lag", "0"),
	}}))
}

func TestAnUpgradeAndARestoreKeepEachBoundaryWhereRoutersHadIt(t *testing.T) {
	head := earlierHybrids()
	finished := testkit.Must(head.Seal(Migrate(head, time.Now())))
	recorded := testkit.Must(finished.Seal(&placement.Delta{Facts: []placement.Fact{{Key: hybrid.FactPrefix + "fixed", Value: "0 0 0"}}}))
	for how, s := range map[string]*placement.Snapshot{
		"finished": finished, "restored": testkit.Must(Restored(head, 99, time.Now())), "both": testkit.Must(Restored(recorded, 99, time.Now())),
	} {
		for table, want := range map[string]string{
			"lagged":  "map[boundary:65 handover:time history_table:old live_table:new]",
			"whole":   "map[boundary:80 handover:time history_table:old live_table:new]",
			"fixed":   "map[boundary:50 handover:time history_table:old live_table:new]",
			"young":   "map[handover:time history_table:none live_table:new]",
			"endless": "map[history_table:open live_table:new]",
			"old":     "map[]",
			"new":     "map[replicas:2]",
		} {
			if got := fmt.Sprint(s.Table(table).Settings()); got != want || s.Fact(hybrid.FactPrefix+table) != "" {
				t.Errorf("%s: table %s has %s, and the record %q", how, table, got, s.Fact(hybrid.FactPrefix+table))
			}
		}
	}
}

func TestAnUpgradeNamesTheTablesWhoseBoundaryNoWriterHasDeclared(t *testing.T) {
	acceptable := map[string]bool{}
	for _, u := range undeclaredTables(State{Head: earlierHybrids()}) {
		acceptable[u.Name] = u.Acceptable
	}
	if got := fmt.Sprint(acceptable); got != "map[endless:false lagged:true whole:true young:true]" {
		t.Error(got)
	}
}
