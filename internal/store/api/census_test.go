package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/store/api/standing"
	"github.com/tidemark/tidemark/placement"
)

// BenchmarkCensus counts 2.2 million segments with no replica groups, which is
// the worse case, while one server of 600 is down.
func BenchmarkCensus(b *testing.B) {
	delta := placement.Delta{Tables: []placement.TableDelta{{Name: "t"}}}
	for id := range placement.ServerID(600) {
		delta.Servers = append(delta.Servers, placement.Server{ID: id, Name: fmt.Sprint(id), Alive: id > 0})
	}
	for i := range 2_200_000 {
		on := []placement.ServerID{placement.ServerID(i % 600), placement.ServerID((i + 7) % 600), placement.ServerID((i + 90) % 600)}
		slices.Sort(on)
		delta.Tables[0].Put = append(delta.Tables[0].Put, placement.Segment{ID: uint64(i), Name: fmt.Sprint(i), Start: int64(i), End: int64(i + 1), Online: on})
	}
	head, err := placement.Empty(0).Seal(&delta)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if c := countReplicas(head, standing.Routed{}); c.short.Count < 10_990 || c.short.Count > 11_010 {
			b.Fatalf("%d segments are short, want about 11,000", c.short.Count)
		}
	}
}
