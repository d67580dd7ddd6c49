package traffic

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid/swap"
	"github.com/tidemark/tidemark/test/sim/model"
)

// swap replaces the first day of sales that the history lacks by its batches, as `tidemark table swap` does.
func (c *caller) swap() error {
	n := 0
	for n < len(c.sales.batches) && len(c.segments(c.hasBatchOf(n, salesHistory))) > 0 {
		n++
	}
	if time.Since(c.sales.began) < time.Duration(n+1)*dayTakes {
		return errNoChoice
	}
	order := swap.Swap{Terms: swap.Terms{Table: sales}, Period: swap.Period{Start: c.sales.start(n), End: c.sales.start(n + 1)}, FewerRows: true}
	if err := c.cutAt(n, order.Period); err != nil {
		return err
	}
	for _, s := range c.segments(growing) {
		if s.Table == salesLive && !c.hasBatchOf(n, salesLive)(s) {
			order.Keep = append(order.Keep, s.Name)
		}
	}
	intent := model.Intent{Brings: c.sales.missed(n)}
	for _, rows := range c.sales.batches[n] {
		if len(rows) > 0 {
			line := c.line(c.model.Seal(salesHistory, c.newName(), rows), nil)
			line.Start, line.End = &order.Period.Start, &order.Period.End
			order.Lines = append(order.Lines, line)
		}
	}
	draft, err := patiently(func(ctx context.Context) (*swap.Draft, error) { return order.Change(ctx, c.Store) })
	if err != nil {
		return err
	}
	for _, op := range draft.Change.Ops {
		if op.Op == client.OpAdd { // It is set aside, and its late rows with it.
			intent.Deletes = append(intent.Deletes, slices.DeleteFunc(slices.Clone(c.model.Open(op.URI).Rows), c.sales.inBatch(n))...)
		}
	}
	return sendAndKeep(c.Change(intent, draft.Change), &c.changes)
}

func (c *calendar) inBatch(n int) func(*model.Row) bool {
	return func(row *model.Row) bool {
		return slices.Contains(c.batches[n][0], row) || slices.Contains(c.batches[n][1], row)
	}
}

func (c *caller) hasBatchOf(n int, table string) func(segment) bool {
	return func(s segment) bool { return s.Table == table && slices.ContainsFunc(s.data.Rows, c.sales.inBatch(n)) }
}

// cutAt commits the stream if it has rows of a day, and splits each live segment that straddles the day. It then reads the store again.
func (c *caller) cutAt(n int, day swap.Period) error {
	side := func(row *model.Row) int {
		if row.Time < day.Start {
			return 0
		} else if row.Time < day.End {
			return 1
		}
		return 2
	}
	for _, s := range c.segments(func(s segment) bool { return s.Table == salesLive }) {
		e, sealed := &edit{old: []*model.Data{s.data}}, s.data
		if s.Growing && !c.hasBatchOf(n, salesLive)(s) {
			continue
		}
		if s.Growing {
			var next *model.Data
			sealed, next = c.Cut(s.data, time.Now())
			e.lines = append(e.lines, c.line(next, nil))
		}
		var sides [3][]*model.Row
		for _, row := range sealed.Rows {
			sides[side(row)] = append(sides[side(row)], row)
		}
		// The pieces span what the segment did, as the store asks.
		edges := [...]int64{*cmp.Or(s.Start, new(c.sales.start(-4))), day.Start, day.End, *cmp.Or(s.End, new(day.End))}
		if !s.Growing && (edges[3] <= day.Start || edges[0] >= day.End || edges[0] >= day.Start && edges[3] <= day.End) {
			continue
		}
		for i, rows := range sides {
			line := c.line(c.model.Seal(salesLive, c.newName(), rows), nil)
			if !s.Growing {
				line.Start, line.End = new(max(edges[0], edges[i])), new(min(edges[3], edges[i+1]))
			}
			if line.Start != nil && *line.Start < *line.End {
				e.lines = append(e.lines, line)
			}
		}
		if err := sent(func(*caller) *edit { return e })(c); err != nil {
			return err
		}
	}
	return c.look()
}

// handingOver builds history of trips from a sealed live segment, or straight from the growing one.
func (c *caller) handingOver() *edit {
	now := time.Now()
	return c.editOne(func(s segment) bool { return s.Table == tripsLive && s.data.Rows[0].Entered.Before(now) }, func(s segment, e *edit) {
		rows := s.data.Rows
		if s.Growing {
			sealed, next := c.Cut(s.data, now)
			rows, e.lines = sealed.Rows, append(e.lines, c.line(next, nil))
		}
		e.lines = append(e.lines, c.line(c.model.Seal(tripsHistory, c.newName(), rows), nil))
	})
}

func (c *caller) backfilling() *edit {
	if len(c.segments(func(s segment) bool { return s.Table == tripsLive })) == 0 {
		return nil
	}
	data := c.model.Seal(tripsHistory, c.newName(), c.newRows(trips, 2))
	return &edit{
		Intent: model.Intent{Brings: data.Rows}, lines: []client.Segment{c.line(data, nil)},
		also: []client.Op{{Op: client.OpBackfill, Segment: client.Segment{Table: trips}}}, backfill: true,
	}
}
