// Package duck runs SQL in an embedded DuckDB, and carries rows from one such database to another.
//
// It uses DuckDB's C interface, since the database/sql driver turns each value into a Go one,
// which an aggregate's state does not survive.
package duck

import (
	"context"
	"errors"
	"fmt"
	"io"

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
	// ForParts keeps DuckDB from making joins of DISTINCT aggregates. It would then work out even those that nothing
	// uses, as a split statement has, in two or three times the time. See journal/statements-in-duckdb.md.
	ForParts bool
	// LogReads is for [Conn.CheckReads], which must then follow each statement that reads a file.
	LogReads bool
	// Apart gives each connection a worker process, and so a database, of its own. It is for SQL that users
	// write, which can crash DuckDB, ignore its interrupts, and take memory that it does not count.
	Apart bool
	// Cores is how many threads [Conn.OnAllCores] uses. It needs Apart, since they are a whole database's.
	Cores int
}

// DB is a database in memory. Each statement runs on the one thread that gave it, but for [Conn.OnAllCores].
type DB struct {
	db   c.Database
	log  *readLog // under Config.LogReads
	pool *pool    // In place of db, under Config.Apart.
}

// Open returns a database that loads no extension, and whose settings are locked but for a connection's time zone.
func Open(cfg Config) (*DB, error) {
	if cfg.Apart {
		return &DB{pool: newPool(cfg)}, nil
	}
	var config c.Config
	c.CreateConfig(&config)
	defer c.DestroyConfig(&config)
	options := map[string]string{"threads": "1", "async_threads": "0", "memory_limit": fmt.Sprint(cfg.Memory, "B")}
	if cfg.IgnoreStatistics {
		options["disabled_optimizers"] = "statistics_propagation"
	} else if cfg.ForParts {
		options["disabled_optimizers"] = "distinct_aggregate_rewrite"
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
	err := errors.Join(addDivision(db.db), db.lock(cfg))
	if err == nil && cfg.LogReads {
		db.log, err = openReadLog(db.db)
	}
	if err != nil {
		db.Close()
		return nil, err
	}
	return db, nil
}

func (db *DB) lock(cfg Config) error {
	conn, err := db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	// The zone and the calendar would be each machine's own.
	settings := []string{
		"TimeZone = 'UTC'", "Calendar = 'gregorian'", "temp_directory = ''",
		"autoinstall_known_extensions = false", "autoload_known_extensions = false",
	}
	if cfg.Cores > 1 {
		settings = append(settings, "allowed_configs = ['TimeZone', 'threads']")
	} else {
		settings = append(settings, "allowed_configs = ['TimeZone']")
	}
	// A database that checks files reads each once, and would go on remembering those that are gone.
	for _, cache := range []string{"parquet_metadata_cache", "enable_external_file_cache"} {
		settings = append(settings, fmt.Sprint(cache, " = ", !cfg.IgnoreStatistics))
	}
	if cfg.LogReads {
		if err := conn.Exec(context.Background(), "CALL enable_logging('FileSystem', storage = 'memory')"); err != nil {
			return err
		}
	}
	if cfg.Dir != "" {
		settings = append(settings, "allowed_directories = ["+Text(cfg.Dir)+"]")
	}
	for _, setting := range append(settings, "enable_external_access = false", "lock_configuration = true") {
		if err := conn.Exec(context.Background(), "SET GLOBAL "+setting); err != nil {
			return err
		}
	}
	return nil
}

// Close frees the database once its connections are closed.
func (db *DB) Close() {
	if db.pool != nil {
		db.pool.close()
		return
	}
	if db.log != nil {
		db.log.close()
	}
	c.Close(&db.db)
}

// Conn is a connection, for one goroutine at a time. Its temporary tables are its own, and end with it.
type Conn struct {
	link
	cores int
}

// link reaches DuckDB, in this process or in a worker.
type link interface {
	// Exec runs one statement, and drops its rows.
	Exec(ctx context.Context, sql string, args ...string) error
	// Texts runs one statement whose columns are all VARCHAR. A nil value is NULL. The row is each's to keep.
	Texts(ctx context.Context, sql string, args []string, each func(row []*string) error) error
	// Export runs a SELECT, and writes its rows for Import as it finds them.
	Export(ctx context.Context, sql string, w io.Writer) error
	// Import adds what some Exports wrote to a temporary table of the same columns. After an error the table may have some of the rows.
	Import(ctx context.Context, table string, results ...[]byte) error
	// ParameterTypes binds a statement, and returns by name the types that it implies for its parameters. One that
	// could be of several, or of an unusual one, is "". A DECIMAL has no scale, and a list's type ends in [].
	ParameterTypes(ctx context.Context, sql string) (map[string]string, error)
	takeReads() ([]Read, error)
	// Close ends the connection.
	Close()
}

// Connect returns a new connection, in UTC.
func (db *DB) Connect() (*Conn, error) {
	if db.pool != nil {
		return &Conn{&remote{pool: db.pool}, db.pool.cfg.Cores}, nil
	}
	conn := &local{log: db.log}
	if c.Connect(db.db, &conn.conn) == c.StateError {
		return nil, &Error{Message: "DuckDB takes no connection", kind: c.ErrorTypeFatal}
	}
	return &Conn{link: conn}, nil
}

// Release lets others have the connection's worker, if it has one. Its temporary tables and its zone may then be gone.
func (conn *Conn) Release() {
	if worker, apart := conn.link.(*remote); apart {
		worker.Close()
	}
}

// SetZone sets a new connection's time zone. For none, or UTC, it takes no worker.
func (conn *Conn) SetZone(ctx context.Context, zone string) error {
	if zone == "" || zone == "UTC" {
		return nil
	}
	return conn.Exec(ctx, "SET SESSION TimeZone = "+Text(zone))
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
