package duck

import (
	"context"
	"fmt"
	"strings"
	"time"

	c "github.com/duckdb/duckdb-go-bindings"
)

// local is a link to a database in this process.
type local struct {
	conn c.Connection
	log  *readLog // its database's
}

func (conn *local) Close() { c.Disconnect(&conn.conn) }

func (conn *local) Exec(ctx context.Context, sql string, args ...string) error {
	return conn.run(ctx, sql, args, dropRows)
}

func dropRows(c.DataChunk) error { return nil }

func (conn *local) Texts(ctx context.Context, sql string, args []string, each func(row []*string) error) error {
	return conn.run(ctx, sql, args, asTexts(each))
}

func asTexts(each func(row []*string) error) func(c.DataChunk) error {
	return func(chunk c.DataChunk) error {
		columns := make([]vector, c.DataChunkGetColumnCount(chunk))
		size := int(c.DataChunkGetSize(chunk))
		for i := range columns {
			columns[i] = vectorOf(c.DataChunkGetVector(chunk, c.IdxT(i)), size)
			if columns[i].id != c.TypeVarchar {
				return fmt.Errorf("column %d is not VARCHAR", i+1)
			}
		}
		for at := range size {
			row := make([]*string, len(columns))
			for i, column := range columns {
				if column.isValid(at) {
					row[i] = new(string(column.bytesAt(at)))
				}
			}
			if err := each(row); err != nil {
				return err
			}
		}
		return nil
	}
}

// prepared binds a statement and uses it, within ctx.
func (conn *local) prepared(ctx context.Context, sql string, use func(c.PreparedStatement) error) error {
	if strings.ContainsRune(sql, 0) { // C would end the statement there.
		return &Error{Message: "SQL cannot hold a zero byte", kind: c.ErrorTypeParser}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	defer conn.interruptOn(ctx)()
	var statement c.PreparedStatement
	state := c.Prepare(conn.conn, sql, &statement)
	defer c.DestroyPrepare(&statement)
	if state == c.StateError {
		message := c.PrepareError(statement)
		return failure(ctx, kindOf(message), message)
	}
	return use(statement)
}

// run streams a result, so that it takes no more memory than each keeps.
func (conn *local) run(ctx context.Context, sql string, args []string, each func(c.DataChunk) error) error {
	return conn.prepared(ctx, sql, func(statement c.PreparedStatement) error { return execute(ctx, statement, args, each) })
}

func execute(ctx context.Context, statement c.PreparedStatement, args []string, each func(c.DataChunk) error) error {
	for i, arg := range args {
		if c.BindVarcharLength(statement, c.IdxT(i+1), arg, c.IdxT(len(arg))) == c.StateError {
			return &Error{Message: "text must be UTF-8", kind: c.ErrorTypeInvalidInput}
		}
	}
	var result c.Result
	state := c.ExecutePreparedStreaming(statement, &result)
	defer c.DestroyResult(&result)
	for state != c.StateError {
		chunk := c.FetchChunk(result)
		if chunk.Ptr == nil {
			break
		}
		err := each(chunk)
		c.DestroyDataChunk(&chunk)
		if err != nil {
			return err
		}
	}
	// A stream that fails ends just as a whole one does.
	if message := c.ResultError(&result); message != "" || state == c.StateError {
		return failure(ctx, c.ResultErrorType(&result), message)
	}
	return ctx.Err()
}

// interruptOn keeps interrupting once ctx has ended, since DuckDB forgets an interrupt as each step begins.
func (conn *local) interruptOn(ctx context.Context) (end func()) {
	return whenEnded(ctx, func(over <-chan struct{}) {
		for {
			c.Interrupt(conn.conn)
			select {
			case <-over:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
}

// whenEnded runs stop if ctx ends before end is called. end closes over, and waits for stop.
func whenEnded(ctx context.Context, stop func(over <-chan struct{})) (end func()) {
	over, quiet := make(chan struct{}), make(chan struct{})
	prevent := context.AfterFunc(ctx, func() {
		defer close(quiet)
		stop(over)
	})
	return func() {
		if !prevent() {
			close(over)
			<-quiet
		}
	}
}
