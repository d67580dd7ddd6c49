package balance

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

// Server 0 lacks just the large ones of the hot segments.
func TestACopyThatFitsTheBudgetOnlyByMeanSizesIsNotMade(t *testing.T) {
	w, p := newWorld(t, plain(3)...), newPlanner()
	w.fill("t", 600, ring(3, 2))
	w.resize("t", func(_ int, s *placement.Segment) {
		s.Partition, s.Bytes = 0, 1e6
		if s.Start >= 600-8 && !slices.Contains(s.Online, 0) {
			s.Bytes = 40e6
		}
		if s.Start == 0 || s.Start == 2 { // These make the servers equally full.
			s.Bytes = 120e6
		}
	})
	w.set("t", "replicas=2")
	stored := func() (total int64) {
		for _, bytes := range w.sum("t", func(s *placement.Segment) int64 { return s.Bytes }) {
			total += bytes
		}
		return total
	}
	most := stored() * 105 / 100
	for second := range 20 {
		w.endure(demand{12, 8}, 1, p)
		if stored() > most {
			t.Fatalf("after %d s the servers have %d bytes, and the budget allows %d", second, stored(), most)
		}
	}
	if w.added == 0 {
		t.Error("nothing was copied")
	}
}
