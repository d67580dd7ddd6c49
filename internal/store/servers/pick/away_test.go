package pick

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// successorWhileStopped picks for the successor of a growing segment on servers 0 and 1, of which 1 has stopped.
func successorWhileStopped(t *testing.T, servers int, settings placement.Attrs) []placement.ServerID {
	t.Helper()
	live := placement.Segment{ID: 1, Name: "live", Growing: true, Start: placement.NoStart, End: placement.NoEnd, Online: []placement.ServerID{0, 1}}
	table := tableOf(0, servers, settings)
	table.Servers[1].Alive = false
	delta := &placement.Delta{Servers: table.Servers, Tables: []placement.TableDelta{{Name: "t", Put: []placement.Segment{live}}}}
	table.Segments = testkit.Must(placement.Empty(0).Seal(delta)).Table("t")
	following := live
	following.Name = "next"
	ids := New(table).For(&following, &live, nil)
	if !slices.Contains(ids, 0) {
		t.Fatalf("with %v it goes to %v, without the server that runs", settings, ids)
	}
	return ids
}

func TestAGrowingSegmentIsNotListedOnAStoppedServer(t *testing.T) {
	for _, settings := range []placement.Attrs{
		{"replicas": "2"},
		{"replicas": "all"},
		{"replicas": "2", "policy": "strict_groups"},
		{"replicas": "2", "require_zone": "local"},
		{"replicas": "all", "require_zone": "local"},
	} {
		if ids := successorWhileStopped(t, 2, settings); len(ids) != 1 {
			t.Errorf("with %v it goes to %v", settings, ids)
		}
	}
}
