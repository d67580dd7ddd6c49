package steps

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// hybridStep makes each hybrid table one that hands over by time, at the boundary that its routers have.
var hybridStep = step{check: undeclaredTables, migrate: declareBoundaries}

// guessingSettings served only to find a boundary. The Pinot importer set the last two.
var guessingSettings = slices.Concat(plan.UndeclaredSettings[:], []string{"x_pinot_stream_start", "x_pinot_unjoined"})

func isUndeclared(t *placement.Table) bool {
	_, _, isHybrid := plan.HalvesOf(t.Settings())
	return isHybrid && plan.HandoverOf(t.Settings()) == plan.Undeclared
}

// undeclaredTables names those whose writers have yet to send a cover op.
func undeclaredTables(s State) (unready []client.Unready) {
	for t := range s.Head.Tables() {
		if !isUndeclared(t) || t.Settings()[plan.SettingBoundary] != "" {
			continue
		}
		boundary, err := plan.Boundary(s.Head, t.Name())
		why := "no writer has declared its boundary: have the history's writer send " + hybrid.CoverOp(t.Name(), hybrid.Boundary(s.Head, t.Name()))
		if err == nil && boundary != placement.NoStart {
			why += fmt.Sprintf(", or accept it if the history has every row before %s", hybrid.Date(boundary))
		}
		unready = append(unready, client.Unready{Kind: "table", Name: t.Name(), Why: why, Acceptable: err == nil})
	}
	return unready
}

func declareBoundaries(m *Migration) {
	// A restore may have rolled forward over drops that a record lacks. With none, the store assumes the worst.
	for key := range m.Head.Facts(hybrid.FactPrefix) {
		m.SetFact(key, "")
	}
	for t := range m.Head.Tables() {
		settings := m.Settings(t.Name())
		maps.DeleteFunc(settings, func(key, _ string) bool { return slices.Contains(guessingSettings, key) })
		if !isUndeclared(t) {
			continue
		}
		boundary, err := plan.Boundary(m.Head, t.Name())
		if err != nil {
			continue // Its queries stay refused until its halves are joined again.
		}
		settings[plan.SettingHandover] = string(plan.ByTime)
		if settings[plan.SettingBoundary] == "" && boundary != placement.NoStart {
			settings[plan.SettingBoundary] = strconv.FormatInt(boundary, 10)
		}
	}
}
