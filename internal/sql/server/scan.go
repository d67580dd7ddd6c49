package server

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

// scan answers an order that has a plan in place of SQL.
func (e *engine) scan(ctx context.Context, o *order.Order, result *dataserver.Result, request *dataserver.Request) error {
	read := make([]*replica, len(request.IDs))
	for i, id := range request.IDs {
		if read[i] = e.replica(id); read[i] == nil {
			result.Lack(request.IDs...)
			return nil
		}
	}
	result.SetProgress(leastProgress(read))
	groups, err := e.groupsOf(ctx, o, request, read)
	switch {
	case errors.Is(err, errCold):
		// The router then asks other replicas for this share alone, and for a while prefers them. If none answers, the gateway asks again in SQL.
		result.Lack(request.IDs...)
		return nil
	case errors.Is(err, scan.ErrDeclined):
		return order.WriteResult(result, nil)
	case err != nil:
		return err
	}
	return e.withWarnings(ctx, result, o, read, func() error { return order.WriteResult(result, groups.Append(nil)) })
}

func (e *engine) groupsOf(ctx context.Context, o *order.Order, request *dataserver.Request, read []*replica) (*scan.Groups, error) {
	table, plan := &o.Share, o.Scan
	types := make([]scan.Type, len(table.Columns))
	for i, column := range table.Columns {
		types[i] = scan.TypeOf(column.Type)
	}
	if table.Check() != nil || slices.ContainsFunc(read, func(r *replica) bool { return r.suits(table) != nil }) {
		return nil, scan.ErrDeclined
	}
	for _, name := range slices.Sorted(maps.Keys(o.Filter)) { // The same order must give the same plan, to find its partials.
		shown, ok := showing(o.Filter[name], table.Place(name), types)
		if !ok {
			return nil, scan.ErrDeclined
		}
		plan.Where = plan.Where.And(shown)
	}
	time, halved := table.Place(table.Time), request.Start > o.Start || request.End < o.End
	if halved {
		if time < 0 {
			return nil, scan.ErrDeclined
		}
		plan.Where = plan.Where.And(scan.Test{Op: scan.In, Column: time, Ranges: during(table, types[time], request)})
	}
	// A formula is worked out for hidden rows too, so whether it fails would tell of them.
	if plan.Check(types) != nil || len(plan.Formulas) > 0 && len(o.Filter) > 0 {
		return nil, scan.ErrDeclined
	}

	if plan.IsLocal() {
		var err error
		if plan.Zone, err = e.zones.Of(ctx, e.db, o.Zone); err != nil {
			return nil, cmp.Or(ctx.Err(), scan.ErrDeclined)
		}
	}
	partials := e.partials.of(o, types)
	pieces, err := e.columnsOf(ctx, o, request.Table, read, partials)
	if err != nil {
		return nil, err
	}
	groups := scan.NewGroups(plan, types, e.groupMemory)
	for i := range pieces {
		p := &pieces[i]
		if halved && p.partial == nil && p.columns[time].HasNull() { // See within. No window covers a row with no time.
			return nil, scan.ErrDeclined
		}
		if err := partials.add(ctx, groups, p); err != nil {
			return nil, err
		}
	}
	return groups, nil
}

// showing is one column of an [order.Filter]. A text that is not just as DuckDB writes a value shows no row.
func showing(texts []string, at int, types []scan.Type) (t scan.Test, ok bool) {
	if at < 0 {
		return t, false
	}
	t = scan.Test{Op: scan.In, Column: at}
	kind := types[at]
	if kind.Class == scan.Text {
		t.Texts = texts
		return t, true
	}
	for _, text := range texts {
		var n uint64
		var written string
		switch {
		case kind.Class == scan.Boolean:
			n, written = uint64(slices.Index([]string{"false", "true"}, text)), strconv.FormatBool(text == "true")
		case kind.Zero() == 0:
			n, _ = strconv.ParseUint(text, 10, 64)
			written = strconv.FormatUint(n, 10)
		default:
			signed, _ := strconv.ParseInt(text, 10, 64)
			n, written = uint64(signed), strconv.FormatInt(signed, 10)
		}
		if written == text {
			t.Ranges = append(t.Ranges, scan.Range{n + kind.Zero(), n + kind.Zero()})
		}
	}
	return t, kind.Class == scan.Integer || kind.Class == scan.Boolean
}

// during returns the times whose milliseconds are in a request's range.
func during(table *schema.Table, kind scan.Type, request *dataserver.Request) []scan.Range {
	first, last := table.TimeUnit().Counts(schema.Range{Start: request.Start, End: request.End})
	zero := scan.Int128{Low: kind.Zero()}.Big()
	first.Add(first, zero)
	last.Add(last, zero)
	r := scan.Range{0, math.MaxUint64}
	if last.Sign() < 0 || first.Sign() > 0 && !first.IsUint64() {
		return nil
	}
	if first.IsUint64() {
		r[0] = first.Uint64()
	}
	if last.IsUint64() {
		r[1] = last.Uint64()
	}
	return []scan.Range{r}
}
