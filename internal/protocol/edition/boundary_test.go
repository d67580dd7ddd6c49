package edition_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/edition"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAHybridTableNeedsAnEditionThatFindsItsBoundary(t *testing.T) {
	for _, c := range []struct {
		liveStart int64
		wholeFrom string
		want      edition.Edition
	}{{0, "", edition.Second}, {95, "", edition.Third}, {0, "50", edition.Second}, {0, "95", edition.Current}} {
		settings := placement.Attrs{"history_table": "old", "live_table": "new", "boundary_lag": "10ms"}
		if c.wholeFrom != "" {
			settings["whole_from"] = c.wholeFrom
		}
		s := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
			{Name: "h", Settings: settings},
			{Name: "old", Put: []placement.Segment{{ID: 1, Name: "s", End: 100}}},
			{Name: "new", Put: []placement.Segment{{ID: 2, Name: "s", Start: c.liveStart, End: 200}}},
		}}))
		if got := edition.OfSnapshot(s, nil); got.Edition != c.want {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
