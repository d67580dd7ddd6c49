package steps

import (
	"maps"

	"github.com/tidemark/tidemark/plan"
)

// bandsStep gives each table with replica groups the default bands, for the data that is yet to come.
var bandsStep = step{migrate: func(m *Migration) {
	for t := range m.Head.Tables() {
		latestEnd, _ := t.LatestEnd()
		if missing := plan.MissingBands(t.Settings(), latestEnd); len(missing) > 0 {
			maps.Copy(m.Settings(t.Name()), missing)
		}
	}
}}
