// Package duck runs SQL in an embedded DuckDB, and carries rows from one such database to another.
//
// It uses DuckDB's C interface, since the database/sql driver turns each value into a Go one,
// which an aggregate's state does not survive.
package duck

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	c "github.com/duckdb/duckdb-go-bindings"
)

// Version names the DuckDB in this build. Rows and aggregates' states mean the same only within one.
func Version() string { return c.LibraryVersion() }

// Config bounds a database.
type Config struct {
	// Memory is the most bytes that its statements may use together.
	Memory int64
	// Dir, if set, is the one folder that SQL may read and write.
	Dir string
	// IgnoreStatistics makes min, max and count read a file's rows. Otherwise they may repeat what its footer says.
	IgnoreStatistics bool
}

// DB is a database in memory. Each statement runs on the one thread that gave it.
type DB struct{ db c.Database }

// Open returns a database that loads no extension, and whose settings are locked but for a connection's time zone.
func Open(cfg Config) (*DB, error) {
	var config c.Config
	c.CreateConfig(&config)
	defer c.DestroyConfig(&config)
	options := map[string]string{"threads": "1", "async_threads": "0", "memory_limit": fmt.Sprint(cfg.Memory, "B")}
	if cfg.IgnoreStatistics {
		options["disabled_optimizers"] = "statistics_propagation"
	}
	for name, value := range options {
		if c.SetConfig(config, name, value) == c.StateError {
			return nil, fmt.Errorf("DuckDB does not take %s=%s", name, value)
		}
	}
	db := new(DB)
	var message string
	if c.OpenExt("", &db.db, config, &message) == c.StateError {
		return nil, errors.New(message)
	}
	if err := db.lock(cfg.Dir); err != nil {
		db.Close()
		return nil, err
	}
	return db, nil
}

func (db *DB) lock(dir string) error {
	conn, err := db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	// The zone and the calendar would be each machine's own.
	settings := []string{
		"TimeZone = 'UTC'", "Calendar = 'gregorian'", "temp_directory = ''", "parquet_metadata_cache = true",
		"autoinstall_known_extensions = false", "autoload_known_extensions = false", "allowed_configs = ['TimeZone']",
	}
	if dir != "" {
		settings = append(settings, "allowed_directories = ["+Text(dir)+"]")
	}
	for _, setting := range append(settings, "enable_external_access = false", "lock_configuration = true") {
		if err := conn.Exec(context.Background(), "SET GLOBAL "+setting); err != nil {
			return err
		}
	}
	return nil
}

// Close frees the database once its connections are closed.
func (db *DB) Close() { c.Close(&db.db) }

// Conn is a connection, for one goroutine at a time. Its temporary tables are its own, and end with it.
type Conn struct{ conn c.Connection }

// Connect returns a new connection, in UTC.
func (db *DB) Connect() (*Conn, error) {
	conn := new(Conn)
	if c.Connect(db.db, &conn.conn) == c.StateError {
		return nil, &Error{Message: "DuckDB takes no connection", kind: c.ErrorTypeFatal}
	}
	return conn, nil
}

// Close ends the connection.
func (conn *Conn) Close() { c.Disconnect(&conn.conn) }

// SetZone sets the connection's time zone, unless zone is empty.
func (conn *Conn) SetZone(ctx context.Context, zone string) error {
	if zone == "" {
		return nil
	}
	return conn.Exec(ctx, "SET SESSION TimeZone = "+Text(zone))
}

// Exec runs one statement, and drops its rows.
func (conn *Conn) Exec(ctx context.Context, sql string, args ...string) error {
	return conn.run(ctx, sql, args, func(c.DataChunk) error { return nil })
}

// Texts runs one statement whose columns are all VARCHAR. A nil value is NULL. The row is each's to keep.
func (conn *Conn) Texts(ctx context.Context, sql string, args []string, each func(row []*string) error) error {
	return conn.run(ctx, sql, args, func(chunk c.DataChunk) error {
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
	})
}

// Row is Texts for a statement that gives one row. NULL becomes "".
func (conn *Conn) Row(ctx context.Context, sql string, args ...string) (values []string, err error) {
	rows := 0
	err = conn.Texts(ctx, sql, args, func(row []*string) error {
		rows++
		values = make([]string, len(row))
		for i, value := range row {
			if value != nil {
				values[i] = *value
			}
		}
		return nil
	})
	if err == nil && rows != 1 {
		return nil, fmt.Errorf("a statement gave %d rows in place of one", rows)
	}
	return values, err
}

// Column is a name, and a type as DuckDB writes it.
type Column struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// Describe binds a SELECT, and returns its columns without running it.
func (conn *Conn) Describe(ctx context.Context, sql string) (columns []Column, err error) {
	err = conn.Texts(ctx, "DESCRIBE "+sql, nil, func(row []*string) error {
		columns = append(columns, Column{*row[0], *row[1]})
		return nil
	})
	return columns, err
}

// run streams a result, so that it takes no more memory than each keeps.
func (conn *Conn) run(ctx context.Context, sql string, args []string, each func(c.DataChunk) error) error {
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
	for i, arg := range args {
		if c.BindVarcharLength(statement, c.IdxT(i+1), arg, c.IdxT(len(arg))) == c.StateError {
			return &Error{Message: "text must be UTF-8", kind: c.ErrorTypeInvalidInput}
		}
	}
	var result c.Result
	state = c.ExecutePreparedStreaming(statement, &result)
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
func (conn *Conn) interruptOn(ctx context.Context) (end func()) {
	ended, quiet := make(chan struct{}), make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(quiet)
		for {
			c.Interrupt(conn.conn)
			select {
			case <-ended:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
	return func() {
		if !stop() {
			close(ended)
			<-quiet
		}
	}
}
