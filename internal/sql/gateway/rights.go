package gateway

// A hybrid table and its halves are names for the same rows, so a token's filter on one must hold under the others.

import (
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// filterOf returns the rows of a table that the token shows, if it gives the table.
func (a *attempt) filterOf(table string) (filter order.Filter, given bool) {
	if filter, given = a.Grant.Filter(table); !given {
		return nil, false
	}
	if history, live, hybrid := plan.HalvesOf(a.snapshot.Table(table).Settings()); hybrid {
		return filter.And(a.Grant.Tables[history]).And(a.Grant.Tables[live]), true
	}
	if _, named := a.Grant.Tables[table]; named {
		return filter, true
	}
	for whole, ofWhole := range a.Grant.Tables {
		if history, live, _ := plan.HalvesOf(a.snapshot.Table(whole).Settings()); table == history || table == live {
			filter = filter.And(ofWhole)
		}
	}
	return filter, true
}

func (a *attempt) mayRead(t *placement.Table) bool {
	filter, given := a.filterOf(t.Name())
	if !given || len(filter) == 0 {
		return given
	}
	columns, err := schema.In(a.snapshot, t)
	return err == nil && filter.Check(&columns) == nil
}
