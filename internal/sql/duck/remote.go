package duck

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// remote is a link to a worker. It takes one from the pool for its first call.
type remote struct {
	pool    *pool
	process *process
	// holds is set once the connection may have tables. Otherwise its worker is not woken to close it.
	holds bool
	// reads are those since the last [Conn.CheckReads], unless readsLost is set.
	reads     []Read
	readsLost error
}

func (r *remote) Exec(ctx context.Context, sql string, args ...string) error {
	r.holds = true
	return r.call(ctx, &call{Method: callExec, Text: sql, Args: args}, func(*reply) error { return nil })
}

func (r *remote) Texts(ctx context.Context, sql string, args []string, each func(row []*string) error) error {
	return r.call(ctx, &call{Method: callTexts, Text: sql, Args: args}, func(got *reply) (err error) {
		for in := varint.NewCursor(got.rows); in.Len() > 0 && err == nil; {
			row := make([]*string, in.Uint())
			for i := range row {
				if in.Uint() != 0 {
					row[i] = new(string(in.Bytes()))
				}
			}
			err = each(row)
		}
		return err
	})
}

func (r *remote) Export(ctx context.Context, sql string, w io.Writer) error {
	return r.call(ctx, &call{Method: callExport, Text: sql}, func(got *reply) error {
		_, err := w.Write(got.rows)
		return err
	})
}

func (r *remote) Import(ctx context.Context, table string, results ...[]byte) error {
	return r.call(ctx, &call{Method: callImport, Text: table, Rows: results}, func(*reply) error { return nil })
}

func (r *remote) ParameterTypes(ctx context.Context, sql string) (types map[string]string, err error) {
	err = r.call(ctx, &call{Method: callParameterTypes, Text: sql}, func(got *reply) error {
		types = got.Types
		return nil
	})
	return types, err
}

func (r *remote) Close() {
	if r.process != nil {
		if r.holds {
			r.process.send(&call{Method: callClose})
		}
		r.pool.put(r.process)
		r.process = nil
	}
}

// call reads to the last reply even after an error, so that the worker can be used again.
func (r *remote) call(ctx context.Context, asked *call, take func(*reply) error) (err error) {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if asked.First = r.process == nil; asked.First {
		if r.process, err = r.pool.get(ctx); err != nil {
			return err
		}
	}
	r.process.send(asked)
	defer r.interruptOn(ctx)()
	var got reply
	for last := false; !last; {
		failure := r.receive(&got)
		last = got.Last || failure != nil
		if err != nil {
			continue
		}
		if err = failure; err == nil {
			err = take(&got)
		}
		if err != nil && !last {
			r.process.interrupt() // Only the end of ctx may kill it, since the statement may go on by another plan.
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

func (r *remote) receive(got *reply) error {
	if err := r.process.receive(got); err != nil {
		r.readsLost = r.process.cause(errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF))
		return r.readsLost
	}
	r.reads = append(r.reads, got.Reads...)
	if got.ReadsLost != "" {
		r.readsLost = errors.New(got.ReadsLost)
	}
	switch {
	case got.Damaged:
		return ErrRows
	case got.Failure == "":
		return nil
	}
	fault := &Error{Message: got.Failure, kind: got.Kind}
	fault.greedy = fault.OutOfMemory() // It had a database to itself.
	if fault.Fatal() {
		r.process.kill(fault)
	}
	return fault
}

// patience is how long a worker has to heed an interrupt. A new one costs far more than an interrupt does.
const patience = 500 * time.Millisecond

func (r *remote) interruptOn(ctx context.Context) (end func()) {
	return whenEnded(ctx, func(over <-chan struct{}) {
		r.process.interrupt()
		select {
		case <-over:
		case <-time.After(patience):
			r.process.kill(&Error{Message: "DuckDB was killed, since it would not stop"})
		}
	})
}
