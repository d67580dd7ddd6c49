package hybrid_test

import (
	"runtime"
	"testing"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestTheRevertOfACompactionIsJudgedInOnePass(t *testing.T) {
	const count = 2000
	merged := sealed(200, 200+2*count)
	var small []placement.Segment
	for i := range int64(count) {
		small = append(small, sealed(200+2*i, 201+2*i))
	}
	before := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "h", Settings: placement.Attrs{"history_table": "old", "live_table": "new", "boundary_lag": "10ms"}},
		{Name: "old", Put: []placement.Segment{sealed(0, 100)}},
		{Name: "new", Put: []placement.Segment{sealed(50, 200), merged}},
	}}))
	after := testkit.Must(before.Seal(&placement.Delta{Tables: []placement.TableDelta{{Name: "new", Remove: []string{merged.Name}, Put: small}}}))

	var was, is runtime.MemStats
	runtime.ReadMemStats(&was)
	err := hybrid.Check(before, after, "h", true)
	runtime.ReadMemStats(&is)
	// To copy every segment for each hole takes hundreds of kilobytes a segment.
	if each := (is.TotalAlloc - was.TotalAlloc) / count; err != nil || each > 50_000 {
		t.Errorf("%d bytes a segment, %v", each, err)
	}
}
