package traffic

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/test/sim/model"
)

// boundary returns the day at which that of sales lies.
func (c *caller) boundary() (n int, known bool) {
	cluster, _ := patiently(c.Store.CurrentCluster) // After an error it has no table.
	for _, table := range cluster.Tables {
		if at, err := strconv.ParseInt(table.Settings["boundary"], 10, 64); err == nil && table.Name == sales {
			return int((at - c.sales.first) / day), true
		}
	}
	return 0, false
}

// dayName always stands for the same rows, so two callers cannot both push them.
func dayName(n, part int) string { return fmt.Sprintf("day-%d-%d", n, part) }

// pushed returns the history that has one of a day's batches, which may have been compacted or split.
func (c *caller) pushed(n, part int) []segment {
	inBatch := func(row *model.Row) bool { return slices.Contains(c.sales.batches[n][part], row) }
	return c.segments(func(s segment) bool { return s.Table == salesHistory && slices.ContainsFunc(s.data.Rows, inBatch) })
}

// pushing adds the next day to the history of sales, or stops halfway.
func (c *caller) pushing() *edit {
	n, known := c.boundary()
	if !known || time.Since(c.sales.began) < time.Duration(n+1)*dayTakes {
		return nil
	}
	e := &edit{wholeBefore: new(c.sales.start(n + 1))}
	e.Brings = c.sales.missed(n)
	for part, rows := range c.sales.batches[n] {
		if len(c.pushed(n, part)) > 0 {
			continue
		}
		if len(e.lines) > 0 && c.oneIn(2) {
			e.Brings, e.wholeBefore = nil, new(c.sales.start(n))
			break
		}
		if len(rows) > 0 {
			data := c.model.Seal(salesHistory, dayName(n, part), rows)
			line := c.line(data, nil)
			line.Start, line.End = new(c.sales.start(n)), new(c.sales.start(n+1))
			e.lines, e.Doubles = append(e.lines, line), append(e.Doubles, data)
		}
	}
	e.also = append(e.also, client.Cover(sales, c.sales.start(n), *e.wholeBefore))
	return e
}

// withdrawing takes the last day out of the history again. The store must refuse that once the live half has dropped any of it.
func (c *caller) withdrawing() *edit {
	next, _ := c.boundary()
	if next == 0 {
		return nil
	}
	n := next - 1
	e := &edit{also: []client.Op{client.Cover(sales, c.sales.start(next), c.sales.start(n))}}
	for part := range c.sales.batches[n] {
		there := c.pushed(n, part)
		if len(there) != 1 || there[0].Name != dayName(n, part) {
			return nil
		}
		e.old = append(e.old, there[0].data)
	}
	e.Deletes, e.Discards = c.sales.missed(n), e.old
	return e
}

// expiring drops any live segment of sales. The store must refuse one that the boundary has not passed.
func (c *caller) expiring() *edit {
	return c.editOne(sealedIn(salesLive), func(_ segment, e *edit) { e.Discards = e.old })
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
