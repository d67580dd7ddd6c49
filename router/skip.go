package router

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/query/where"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

// This file has the two ways in which a query rules segments out: by their bounds, and by its order. See journal/avoiding-work.md.

// readWhere gives the query its conditions.
func (j *job) readWhere() (err error) {
	if j.body.where == "" {
		return nil
	}
	if j.query.Where, err = where.Parse([]byte(j.body.where)); err != nil {
		return fmt.Errorf("where: %w", err)
	}
	return nil
}

// readFirst says whether the query wants only its first rows. Its merge must have been read.
func (j *job) readFirst() error {
	if j.body.TimeColumn == "" || j.body.route {
		return nil
	}
	if j.spec == nil {
		return errors.New("time_column needs a merge that the router does itself")
	}
	switch column, downward, limit := j.spec.Leading(); {
	case limit == 0:
		return errors.New("time_column needs a merge with an order and a limit, and no by, sum, min or max")
	case column != j.body.TimeColumn:
		return fmt.Errorf("merge.order must begin with the time_column, %.60q", j.body.TimeColumn)
	default:
		j.query.First = plan.First{Rows: int64(limit), Oldest: !downward}
		return nil
	}
}

// firstRows is what the merge of a query for its first rows gave.
type firstRows struct{ count, last int64 }

// firstRowsOf takes the last row's time as JSON. Anything but an integer is no time.
func firstRowsOf(count int, last []byte) firstRows {
	millis, err := strconv.ParseInt(string(last), 10, 64)
	if err != nil {
		millis = placement.NoStart
	}
	return firstRows{int64(count), millis}
}

// merged answers a job whose results have been written, unless they show that it must read more of its range.
func (w *worker) merged(j *job) {
	if j.scatter.Enough(w.Loop.Now(), j.first.count, j.first.last) {
		w.answer(j)
		return
	}
	j.dropFields()
	w.advance(j)
}

func writeRuledOut(w *jx.Writer, out scatter.RuledOut, first plan.First) {
	if out.ByOrder+out.ByBounds == 0 {
		return
	}
	w.RawStr(`,"ruled_out":{"by_bounds":`)
	w.Int(out.ByBounds)
	w.RawStr(`,"by_order":`)
	w.Int(out.ByOrder)
	switch {
	case out.ByOrder == 0:
	case first.Oldest:
		w.RawStr(`,"end":`)
		w.Int64(out.End)
	default:
		w.RawStr(`,"start":`)
		w.Int64(out.Start)
	}
	w.ObjEnd()
}
