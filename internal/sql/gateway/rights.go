package gateway

// A hybrid table and its halves are names for the same rows, so a token's filter on one must hold under the others.
// So it must in a side table, which has segments that a half gave up.

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/hybrid"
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
	holders, _ := a.halvesOf(table)
	for _, holder := range append([]string{table}, holders...) {
		if half := a.snapshot.Table(holder).Settings()[hybrid.SettingAsideOf]; half != "" {
			holders = append(holders, half)
		}
	}
	for _, half := range holders {
		filter = filter.And(a.Grant.Tables[half])
	}
	if _, named := a.Grant.Tables[table]; named {
		return filter, true
	}
	holders = append(holders, table)
	var absent []string
	for whole, ofWhole := range a.Grant.Tables {
		if whole == tenant.AnyTable || len(ofWhole) == 0 {
			continue
		}
		if halves, exists := a.halvesOf(whole); !exists {
			absent = append(absent, whole)
		} else if slices.ContainsFunc(halves, func(half string) bool { return slices.Contains(holders, half) }) {
			filter = filter.And(ofWhole)
		}
	}
	// Nothing says which halves an absent table had, or will have. To apply its filter to an unrelated table would hide rows in silence.
	for _, whole := range absent {
		if a.rightsErr == nil && a.showsMore(table, filter, a.Grant.Tables[whole]) {
			a.rightsErr = &Refusal{Reason: NotReady, Message: fmt.Sprintf(
				"the token filters table %.100q, which does not exist: a table that only * gives may share its rows, so the token must name that one", whole)}
		}
	}
	// Nor does anything mark a former half, or a table that is to be swapped in.
	for whole, ofWhole := range a.Grant.Tables {
		if whole != tenant.AnyTable && len(ofWhole) > 0 && a.showsMore(table, filter, ofWhole) && a.isHybridOrHalf(whole) {
			return nil, false
		}
	}
	return filter, a.rightsErr == nil
}

func (a *attempt) isHybridOrHalf(table string) bool {
	isIn := func(whole string, halves []string) bool {
		return len(halves) > 0 && whole == table || slices.Contains(halves, table)
	}
	for t := range a.snapshot.Tables() {
		if halves, _ := a.halvesOf(t.Name()); isIn(t.Name(), halves) {
			return true
		}
	}
	if len(a.cfg.Router.Tables) > 0 {
		for whole, halves := range a.otherHalves() {
			if isIn(whole, halves) {
				return true
			}
		}
	}
	return false
}

// showsMore reports whether, in some column of a table, a filter lets a value pass that another does not.
func (a *attempt) showsMore(table string, filter, other order.Filter) bool {
	columns, err := schema.In(a.snapshot, a.snapshot.Table(table))
	if err != nil {
		return false // SQL cannot read it at all.
	}
	both := other.And(filter)
	for name := range other {
		if _, has := columns.Column(name); has && (filter[name] == nil || len(filter[name]) > len(both[name])) {
			return true
		}
	}
	return false
}

// halvesOf returns those of a hybrid table, and none for any other.
func (a *attempt) halvesOf(table string) (halves []string, exists bool) {
	if !a.snapshot.Follows(table) {
		halves, exists = a.otherHalves()[table]
		return halves, exists
	}
	t := a.snapshot.Table(table)
	if history, live, isHybrid := plan.HalvesOf(t.Settings()); isHybrid {
		halves = []string{history, live}
	}
	return halves, t != nil
}

func (a *attempt) mayRead(t *placement.Table) bool {
	filter, given := a.filterOf(t.Name())
	if !given || len(filter) == 0 {
		return given
	}
	columns, err := schema.In(a.snapshot, t)
	return err == nil && filter.Check(&columns) == nil
}
