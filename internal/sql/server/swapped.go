package server

// A live row at a time of history that was built apart may be in that history too. See [hybrid.SettingSwapped].

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/placement"
)

// census is what a piece has of some times.
type census struct {
	sql            string // That found it, which has those times and the table's time column.
	rows, timeless int64
	schema.Range   // Of those rows.
}

// censusOf adds up a replica's pieces. Each is read once for as long as the question stays the same.
func (e *engine) censusOf(ctx context.Context, r *replica, table *schema.Table, times hybrid.Times) (census, error) {
	column, found := table.Column(table.Time)
	if !found {
		return census{}, errors.New("its table has no time column")
	}
	var periods []string
	for start, end := range times.All() {
		periods = append(periods, fmt.Sprintf("ms BETWEEN %d AND %d", start, end-1))
	}
	// An infinite time is beyond every int64.
	sql := fmt.Sprintf("SELECT count(ms)::VARCHAR, (count(*) - count(ms))::VARCHAR, coalesce(min(ms), 0)::VARCHAR, coalesce(max(ms), 0)::VARCHAR "+
		"FROM (SELECT CASE WHEN t IS NOT NULL THEN least(greatest(%s, %d), %d) END AS ms FROM (SELECT %s AS t FROM piece)) WHERE ms IS NULL OR %s",
		table.Millis("t"), int64(math.MinInt64), int64(math.MaxInt64-1), valueIn(table, column, r.file), strings.Join(periods, " OR "))
	sum := census{Range: schema.NoTimes}
	for _, p := range r.pieces {
		own := p.census.Load()
		if own == nil || own.sql != sql {
			var err error
			if own, err = e.takeCensus(ctx, p, sql); err != nil {
				return sum, err
			}
			p.census.Store(own)
		}
		sum.rows += own.rows
		sum.timeless += own.timeless
		if own.rows > 0 {
			sum.Range = schema.Range{Start: min(sum.Start, own.Start), End: max(sum.End, own.End)}
		}
	}
	return sum, nil
}

func (e *engine) takeCensus(ctx context.Context, p piece, sql string) (*census, error) {
	conn, err := e.checker.Connect()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	row, err := conn.Row(ctx, "WITH "+defined("piece", fromPaths(p.path))+" "+sql)
	if err != nil {
		return nil, err
	}
	c := &census{sql: sql}
	_, err = fmt.Sscan(strings.Join(row, " "), &c.rows, &c.timeless, &c.Start, &c.End)
	c.End++
	return c, err
}

// swappedWarnings has one if an order reads a live row of a swapped time. It tells a client who may see only some rows nothing of the others.
func (e *engine) swappedWarnings(ctx context.Context, o *order.Order, read []*replica) []string {
	swapped := o.Terms.Swapped
	if swapped == nil {
		return nil
	}
	const warning = "a row may count twice, since the live half has rows of a time that was swapped into the history"
	times := hybrid.ParseSwapped(swapped.Times)
	for _, r := range read {
		if r.Table != swapped.Live || !r.Growing && !times.Meet(&placement.Segment{Start: r.Start, End: r.End}) {
			continue
		}
		found, err := e.censusOf(ctx, r, &o.Share, times)
		switch {
		case err == nil && (found.End <= o.Start || o.End <= found.Start):
		case len(o.Filter) > 0:
			return []string{warning}
		case err != nil:
			return []string{fmt.Sprintf("%s: segment %q of %q could not be checked: %v", warning, r.Name, r.Table, err)}
		default:
			return []string{fmt.Sprintf("%s: segment %q of %q has %d, from %s to %s; swap that time again, or take it out of the history's setting %s",
				warning, r.Name, r.Table, found.rows, hybrid.Date(found.Start), hybrid.Date(found.End), hybrid.SettingSwapped)}
		}
	}
	return nil
}

// catchUpWait is how long a count waits for a replica to reach its stream's end.
const catchUpWait = 10 * time.Second

// serveCount answers a [hybrid.CountRequest].
func (e *engine) serveCount(w http.ResponseWriter, request *http.Request) {
	var asked hybrid.CountRequest
	if !httpx.Decode(w, request, 1<<20, &asked) {
		return
	}
	table, err := schema.Of(asked.Settings)
	if err != nil || asked.Start >= asked.End {
		httpx.Error(w, http.StatusBadRequest, errors.Join(errors.New("it needs a period, and a table with columns"), err))
		return
	}
	defer e.sweeper.enter()()
	r, err := e.caughtUp(request.Context(), &asked)
	var found census
	if err == nil {
		found, err = e.censusOf(request.Context(), r, &table, hybrid.TimesOf([]placement.Segment{{Start: asked.Start, End: asked.End}}))
	}
	if err != nil {
		httpx.Error(w, http.StatusServiceUnavailable, err)
		return
	}
	httpx.JSON(w, http.StatusOK, hybrid.Count{Rows: &found.rows, Timeless: found.timeless})
}

// caughtUp returns a growing replica once it has every row that its stream has now.
func (e *engine) caughtUp(ctx context.Context, asked *hybrid.CountRequest) (*replica, error) {
	now := time.Now().UnixMilli()
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	for {
		var held *replica
		for r := range e.growingReplicas {
			if r.Table != asked.Table || r.Name != asked.Segment || r.URI != asked.URI || r.Content != asked.Content || e.stateOf(r.ID) == client.Released {
				continue
			}
			if held = r; r.wholeUntil() >= now {
				return r, nil
			}
		}
		if held == nil {
			return nil, errors.New("it does not hold that segment")
		}
		if !backoff.Sleep(ctx, pollEvery/4) {
			why := "it has not reached the end of the stream"
			for _, t := range held.troubles() {
				why += "; " + t.String()
			}
			return nil, errors.New(why)
		}
	}
}

// wholeUntil is the last time at which a growing replica is known to have had all of its stream.
// A topic's readAt would pass a bad record, an open transaction and a new partition. A file's progress would wait for its producer.
func (r *replica) wholeUntil() int64 {
	if r.topic != nil && !r.topic.next.Closed {
		return r.progress
	}
	return r.readAt
}
