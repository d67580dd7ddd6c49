package server

// This file is for a hybrid table that an earlier release parted by time, until it is converted.
//
// A row with no time is on neither side of its boundary. To leave it out could lose it, and to take it in both
// halves could count it twice. So it counts in the half that the order names, and in the other it must make no difference.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
)

func isHalf(o *order.Order, request *dataserver.Request) bool {
	return request.Start > o.Start || request.End < o.End
}

// runHalf runs a statement on the rows in a request's range, if that is narrower than its order's.
func (e *engine) runHalf(ctx context.Context, o *order.Order, request *dataserver.Request, sql draft, result io.Writer) error {
	if !isHalf(o, request) {
		return e.runOnSpareCores(ctx, o, sql, request.Streamed, result)
	}
	run := func(timeless string, into io.Writer) error {
		return e.run(ctx, o, draft{share: within(&o.Share, sql.share, request, timeless), rest: sql.rest, reads: sql.reads}, request.Streamed, into)
	}
	live, why := request.Start > o.Start, order.HistoryHasTimeless
	if live != o.TimelessInHistory {
		return run("true", result)
	}
	if live {
		why = order.BothHaveTimeless
	}
	rows := new(dataserver.Result) // A run that fails has written some.
	err := run("error("+duck.Text(why)+")", rows)
	if err != nil && strings.Contains(err.Error(), why) {
		with, without := new(dataserver.Result), new(dataserver.Result)
		if run("true", with) == nil && run("false", without) == nil && bytes.Equal(with.Body(), without.Body()) {
			rows, err = with, nil
		}
	}
	if err == nil {
		_, err = result.Write(rows.Body())
	}
	return err
}

// within narrows rows to a request's range. timeless is the condition for those with no time.
func within(table *schema.Table, rows string, request *dataserver.Request, timeless string) string {
	condition := table.During(duck.Name(table.Time), schema.Range{Start: request.Start, End: request.End})
	return fmt.Sprintf("FROM (%s) WHERE CASE WHEN %s IS NULL THEN %s ELSE %s END", rows, duck.Name(table.Time), timeless, condition)
}
