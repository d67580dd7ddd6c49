package server

// A part runs on one thread, which is what serves the most statements. But a large one that is alone would leave the other
// cores idle, so it takes as many as [Config.Threads] allows. See journal/statements-in-duckdb.md.

import (
	"context"
	"errors"
	"io"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
)

// manyRows take far longer to read than threads do to start.
const manyRows = 1 << 20

// runOnSpareCores is run, for a part whose result need not be the same bytes each time.
func (e *engine) runOnSpareCores(ctx context.Context, o *order.Order, sql draft, streamed bool, result io.Writer) error {
	// How a statement runs must not depend on rows that its client may not see.
	if e.threads <= 1 || e.running.Load() > 1 || hidesRows(o) || rowsIn(sql.reads) < manyRows {
		return e.run(ctx, o, sql, streamed, result)
	}
	wide, written := sql, &notingWriter{to: result}
	wide.onAllCores = true
	err := e.run(ctx, o, wide, streamed, written)
	// Each thread has groups of its own, so one thread may need less memory.
	if fault, ok := errors.AsType[*duck.Error](err); ok && fault.OutOfMemory() && !written.any {
		return e.run(ctx, o, sql, streamed, result)
	}
	return err
}

func hidesRows(o *order.Order) bool {
	hides := len(o.Filter) > 0
	for _, table := range o.Joined {
		hides = hides || len(table.Filter) > 0
	}
	return hides
}

func rowsIn(replicas []*replica) (rows int) {
	for _, r := range replicas {
		for _, p := range r.pieces {
			rows += p.rows
		}
	}
	return rows
}

type notingWriter struct {
	to  io.Writer
	any bool
}

func (w *notingWriter) Write(data []byte) (int, error) {
	w.any = true
	return w.to.Write(data)
}
