package gateway

// A hybrid table and its halves are names for the same rows, so a token's filter on one must hold under the others.

import (
	"slices"

	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// filterOf returns the rows of a table that the token shows, if it gives the table.
func (a *attempt) filterOf(table string) (filter order.Filter, given bool) {
	if filter, given = a.Grant.Filter(table); !given {
		return nil, false
	}
	holders := a.halvesOf(table)
	for _, half := range holders {
		filter = filter.And(a.Grant.Tables[half])
	}
	if _, named := a.Grant.Tables[table]; named {
		return filter, true
	}
	holders = append(holders, table)
	for whole, ofWhole := range a.Grant.Tables {
		if whole != tenant.AnyTable && len(ofWhole) > 0 && slices.ContainsFunc(a.halvesOf(whole), func(half string) bool { return slices.Contains(holders, half) }) {
			filter = filter.And(ofWhole)
		}
	}
	return filter, a.rightsErr == nil
}

// halvesOf returns those of a hybrid table, and nil for any other.
func (a *attempt) halvesOf(table string) []string {
	if !a.snapshot.Follows(table) {
		return a.otherHalves()[table]
	}
	if history, live, hybrid := plan.HalvesOf(a.snapshot.Table(table).Settings()); hybrid {
		return []string{history, live}
	}
	return nil
}

func (a *attempt) mayRead(t *placement.Table) bool {
	filter, given := a.filterOf(t.Name())
	if !given || len(filter) == 0 {
		return given
	}
	columns, err := schema.In(a.snapshot, t)
	return err == nil && filter.Check(&columns) == nil
}
