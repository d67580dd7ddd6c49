package ops_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/refusal"
)

func TestHistoryWithNoRangeMakesWayForNoNewDay(t *testing.T) {
	const drop = `{"op":"drop","table":"old","segment":"timeless"}`
	rows := func(n string) string { return `"rows":` + n + `,"replicas":["a"]` }
	timeless := func(name, n string) string {
		return `{"op":"add","table":"old","segment":"` + name + `",` + rows(n) + `}`
	}
	for name, c := range map[string]struct {
		change string
		code   refusal.Code
	}{
		"it is written again":         {change: together(drop, timeless("again", "30"))},
		"it is given a range":         {change: together(drop, hours("old", 24, 48, rows("30")))},
		"beside a new day":            {together(drop, timeless("again", "30"), hours("old", 24, 48, rows("24"))), refusal.Invalid},
		"with fewer rows, beside one": {together(drop, timeless("again", "1"), hours("old", 24, 48, rows("24"))), refusal.Invalid},
		"with more rows":              {together(drop, timeless("again", "54")), refusal.Invalid},
	} {
		t.Run(name, func(t *testing.T) {
			s := after(t, together(timeless("timeless", "30"), consumer("g"), joined(`,"handover":"segments"`)))
			expectRefusal(t, s.sequence(c.change), c.code, "count twice")
		})
	}
}

func TestAHandoverLeavesItsTimeWithAReplicaThatRoutersMayAsk(t *testing.T) {
	for server, code := range map[string]refusal.Code{"a": refusal.NeedsForce, "b": ""} {
		s := after(t, `{"op":"server","server":"b","tier":"cold"}`,
			together(hours("old", 0, 24, `"replicas":["b"]`), hours("new", 24, 48), joined(`,"handover":"segments"`)),
			`{"op":"table","table":"old","settings":{"require_tier":"cold"}}`)
		expectRefusal(t, s.sequence(together(dropHours("new", 24), hours("old", 24, 48, `"replicas":["`+server+`"]`))), code, "no usable replica")
	}
}
