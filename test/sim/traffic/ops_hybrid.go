package traffic

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/test/sim/model"
)

// A hybrid table whose history is an independent batch, and its halves.
const (
	sales        = "sales"
	salesHistory = "sales_history"
	salesLive    = "sales_live"
)

// A day of its rows passes in dayTakes.
const (
	day      = int64(24 * time.Hour / time.Millisecond)
	dayTakes = 10 * time.Second
)

// calendar is the source of that table. It never changes.
type calendar struct {
	began time.Time
	first int64 // The start of day 0, in the rows' time.
	// streamed has each day's rows of the stream, and missed those that only the batch has, since the stream was out.
	streamed, missed map[int][]*model.Row
}

func (c *calendar) start(n int) int64 { return c.first + int64(n)*day }

func makeHybrid(w *Writer, random *rand.Rand) (_ *calendar, err error) {
	c := &calendar{began: time.Now(), first: (time.Now().UnixMilli()/day - 100) * day, streamed: map[int][]*model.Row{}, missed: map[int][]*model.Row{}}
	var all []*model.Row
	for age := rowEvery; age < streamLasts; age += rowEvery {
		n, at := int(age/dayTakes), c.first+age.Milliseconds()*day/dayTakes.Milliseconds()
		if random.IntN(20) == 0 {
			c.missed[n] = append(c.missed[n], w.model.NewRow(sales, at))
			continue
		}
		row := w.model.NewStreamRow(sales, at, c.began.Add(age))
		c.streamed[n], all = append(c.streamed[n], row), append(all, row)
	}
	history := Line(w.model.Seal(salesHistory, "before", nil), "a", "c")
	history.Start, history.End = new(c.start(-1)), new(c.start(0))
	_, err = w.Apply(model.Intent{},
		client.Op{Op: client.OpAdd, Segment: history},
		client.Op{Op: client.OpAdd, Segment: Line(w.model.Grow(salesLive, w.newName(), all), "b", "d")},
		Set(sales, map[string]string{"history_table": salesHistory, "live_table": salesLive, "whole_from": fmt.Sprint(c.first)}))
	return c, err
}

// pushed reports whether the history has one of a day's two segments.
func (c *caller) pushed(n, part int) bool {
	return len(c.segments(func(s segment) bool { return s.Table == salesHistory && s.Name == dayName(n, part) })) > 0
}

func dayName(n, part int) string { return fmt.Sprintf("day-%d-%d", n, part) }

// nextDay returns the first that has not been pushed whole.
func (c *caller) nextDay() (n int) {
	for c.pushed(n, 1) {
		n++
	}
	return n
}

// push adds the next day to the history, or stops halfway.
func (c *caller) push() error {
	n := c.nextDay()
	if time.Since(c.sales.began) < time.Duration(n+1)*dayTakes {
		return errNoChoice
	}
	add := func(part int, rows []*model.Row) client.Op {
		line := c.line(c.model.Seal(salesHistory, dayName(n, part), rows), nil)
		line.Start, line.End = new(c.sales.start(n)), new(c.sales.start(n+1))
		return client.Op{Op: client.OpAdd, Segment: line}
	}
	var parts [2][]*model.Row
	for i, row := range c.sales.streamed[n] {
		parts[i%2] = append(parts[i%2], row)
	}
	var ops []client.Op
	if !c.pushed(n, 0) {
		if ops = append(ops, add(0, parts[0])); c.oneIn(2) {
			return c.send(model.Intent{}, ops...)
		}
	}
	missed := c.sales.missed[n]
	return c.send(model.Intent{Brings: missed}, append(ops, add(1, append(parts[1], missed...)))...)
}

// expire drops a live segment of days that have been pushed.
func (c *caller) expire() error {
	return c.withOne(func(s segment) bool { return sealedIn(salesLive)(s) && *s.End <= c.sales.start(c.nextDay()) }, func(s segment) error {
		return c.send(model.Intent{Discards: []*model.Data{s.data}}, On(client.OpDrop, s.data))
	})
}
