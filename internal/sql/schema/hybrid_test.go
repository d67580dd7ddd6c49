package schema

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestOnlyAFoldersTableReadsTimesWithNoZoneInTheQuerysZone(t *testing.T) {
	described := func(instant string) placement.Attrs {
		return testkit.Must((&Table{Columns: []duck.Column{{Name: "day", Type: "DATE"}, {Name: instant, Type: Instant}}}).Settings())
	}
	folder := described("Paid")
	folder["x_sync_source"] = "s3://bucket/folder/"
	snapshot := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Version: 1, Tables: []placement.TableDelta{
		{Name: "both", Settings: placement.Attrs{"history_table": "old", "live_table": "stream"}},
		{Name: "folder", Settings: folder},
		{Name: "old", Settings: described("Sent")},
		{Name: "stream", Settings: described("Paid")},
	}}))
	for table, want := range map[string][]string{"folder": nil, "stream": {"paid"}, "both": {"paid", "sent"}} {
		if got, err := In(snapshot, snapshot.Table(table)); err != nil || !slices.Equal(got.Unlike, want) {
			t.Errorf("%s: got %q, %v; want %q", table, got.Unlike, err, want)
		}
	}
}
