package gateway

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/query/where"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// fill is a split.Statement's Gather. Each part that wants only the newest or oldest rows goes by itself, in tries.
func (a *attempt) fill(ctx context.Context, conn *duck.Conn, parts []*split.Part) error {
	var whole []*split.Part
	for _, part := range parts {
		if part.First.Rows == 0 {
			whole = append(whole, part)
		} else if err := a.fillFirst(ctx, conn, part); err != nil {
			return err
		}
	}
	return a.fillLarge(ctx, conn, whole)
}

func (a *attempt) fillFirst(ctx context.Context, conn *duck.Conn, part *split.Part) error {
	before := a.answer
	gather := func(try *split.Part) error {
		a.answer = before // Only the last try counts.
		return a.gather(ctx, conn, []*split.Part{try})
	}
	if a.hidesRows(part.Table) {
		return part.FillFirstByClock(ctx, conn, a.now(), gather)
	}
	q := plan.Query{Table: part.Table.Name, Start: part.Start, End: part.End, Keys: a.keysOf(part)}
	// The router has the last word on whatever is wrong with the query, so errors are left for it to give.
	conditions, _ := json.Marshal(part.Where)
	q.Where, _ = where.Parse(conditions)
	scratch := new(plan.Plan)
	narrow := func(n *plan.Narrowing) (plan.Query, int) {
		try, unread, _ := new(plan.Planner).Narrow(a.snapshot, q, n, scratch)
		return try, unread
	}
	unread, err := part.FillFirst(ctx, conn, narrow, gather)
	if !a.Grant.HidesRows() {
		a.answer.RuledOut += unread
	}
	return err
}

// boundedIn returns the columns by which a table's segments may be skipped. A client that sees only some rows gets
// none: whether a segment is read would tell it the values of the others.
func (a *attempt) boundedIn(t *placement.Table) (columns []string) {
	if filter, given := a.filterOf(t.Name()); !given || len(filter) > 0 {
		return nil
	}
	history, live, _ := plan.HalvesOf(t.Settings())
	for _, name := range []string{t.Name(), history, live} {
		own, _ := bounds.ParseColumns(a.snapshot.Table(name).Settings()[bounds.Setting]) // The store has checked it.
		columns = append(columns, own...)
	}
	slices.Sort(columns)
	return slices.DeleteFunc(slices.Compact(columns), func(name string) bool {
		// Bounds keep times and numbers alike, so a half that has one would be ruled out by a condition on the other.
		older, newer := a.typeIn(history, name), a.typeIn(live, name)
		return schema.IsTemporal(older) && schema.IsNumber(newer) || schema.IsNumber(older) && schema.IsTemporal(newer)
	})
}

// typeIn is empty unless a table exists, and has a column.
func (a *attempt) typeIn(table, name string) string {
	t := a.snapshot.Table(table)
	if t == nil {
		return ""
	}
	columns, _ := schema.In(a.snapshot, t) // With an error it has none.
	column, _ := columns.Column(name)
	return column.Type
}
