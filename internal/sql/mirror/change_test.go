package mirror

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAPassMayShrinkAHistoryAndForcesNothing(t *testing.T) {
	p, folder := newPass(t)
	p.view.settings = map[string]placement.Attrs{"visits": {"history_table": "t", "live_table": "live", "handover": "time"}}
	folder.write("merged.parquet", 1100)
	testkit.Check(p.examine(t.Context()))
	for i := range 1100 {
		p.segments[part(i)] = client.Segment{Rows: 1}
	}
	if change, _, err := p.change(); err != nil || !change.Shrink || change.Force {
		t.Errorf("got shrink %v, force %v and %v", change.Shrink, change.Force, err)
	}
}
