package ops_test

import (
	"fmt"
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

// Only a live row of a swapped time marks answers, so a handover of one would leave it to count twice with no mark.
func TestALateRowOfASwappedTimeIsNotHandedOver(t *testing.T) {
	swapped := func(times string) string {
		return `{"op":"table","table":"old","settings":{"x_swapped":"` + times + `"}}`
	}
	handover := func(from, to int64) string { return together(dropHours("new", from), hours("old", from, to)) }
	for name, c := range map[string]struct {
		change string
		code   refusal.Code
	}{
		"a late file":                      {handover(5, 6), refusal.NeedsForce},
		"one that is merged with the day":  {together(dropHours("old", 0), dropHours("new", 5), hours("old", 0, 24, `"replicas":["b"]`)), refusal.NeedsForce},
		"one whose time is no longer kept": {change: together(handover(5, 6), swapped(""))},
		"the next day":                     {change: handover(24, 48)},
		"that, as the day is compacted":    {change: together(handover(24, 48), dropHours("old", 0), hours("old", 0, 24, `"replicas":["b"]`))},
	} {
		t.Run(name, func(t *testing.T) {
			s := after(t, together(hours("old", 0, 24), hours("new", 24, 48), joined(`,"handover":"segments"`), swapped(fmt.Sprint(atHour(0), "..", atHour(24)))), hours("new", 5, 6))
			expectRefusal(t, s.sequence(c.change), c.code, "x_swapped")
		})
	}
}
