package operator

import (
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/stub/timed"
)

// skip asks for the newest rows, and for rows with some values, while a table's bounds are measured and its segments change.
func (w *worker) skip() error {
	w.Servers = w.Stubs // Only they have timed rows.
	table := w.table("skipped")
	var segments []client.Segment
	var ops []client.Op
	for i := range int64(40) {
		s := w.segment(table, 7*i, w.some(2)...)
		segments, ops = append(segments, s), append(ops, put(s))
	}
	if w.change(append(ops, set(table, "bounds", timed.Column))...) == 0 {
		return nil
	}
	defer w.clear(segments...)
	newest := segments[len(segments)-1]
	for _, op := range []client.Op{set(table, "bounds", w.fresh("column")+","+timed.Column), move(newest, newest.Replicas[0], w.other(newest)), drop(newest)} {
		version := w.change(op)
		w.askTimed(table)
		if version != 0 && op.Op == client.OpDrop {
			w.undo(version)
		}
		w.linger(200 * time.Millisecond)
		w.askTimed(table)
	}
	return nil
}

func (w *worker) askTimed(table string) {
	asked := timed.Ask{Limit: 1 + w.r.IntN(20), Oldest: w.r.IntN(2) == 0, OneIn: []int64{1, 1, 100, 5000}[w.r.IntN(4)]}
	if least := w.r.Int64N(2 * timed.MostValue); least < timed.MostValue {
		asked.Values = &[2]int64{least, least + w.r.Int64N(timed.MostValue)}
	}
	w.ask(asked.Query(table))
}
