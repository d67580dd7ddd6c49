package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/duckdb/duckdb-go/v2"

	"github.com/tidemark/tidemark/dataserver"
)

type engine struct {
	db    *sql.DB
	files *streams
	lost  func(ids ...uint64)
	views []string // The system views that can be named without a schema.
}

func openEngine(files *storage, workers int) (*engine, error) {
	db := files.db
	db.SetMaxIdleConns(workers)
	var views duckdb.Composite[[]string]
	err := db.QueryRow(`SELECT list(DISTINCT lower(view_name)) FROM duckdb_views() WHERE schema_name != 'information_schema'`).Scan(&views)
	if err != nil {
		return nil, err
	}
	// These would be each machine's own. Without GLOBAL they would hold for one connection.
	_, err = db.Exec(`SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = 'gregorian'`)
	if err != nil {
		return nil, err
	}
	// DuckDB itself keeps SQL out of every folder but the segments'. vet keeps users out of that one.
	_, err = db.Exec(`SET threads = 1; SET parquet_metadata_cache = true; SET temp_directory = '';
		SET autoinstall_known_extensions = false; SET autoload_known_extensions = false;
		SET allowed_directories = [` + quote(files.dir, `'`) + `];
		SET enable_external_access = false; SET lock_configuration = true`)
	return &engine{db: db, files: &streams{storage: files}, views: views.Get()}, err
}

func quote(text, mark string) string { return mark + strings.ReplaceAll(text, mark, mark+mark) + mark }

// query runs the payload's SQL. In it, the table's name stands for the rows of the segments asked
// for whose column "time" is in the query's range. So does this_table, which is for a query on a
// hybrid table: each request then names one of its halves.
func (e *engine) query(ctx context.Context, result *dataserver.Result, r *dataserver.Request) error {
	var payload struct {
		SQL     string
		Columns schema
	}
	if json.Unmarshal(r.Payload, &payload) != nil || payload.SQL == "" || len(payload.Columns) == 0 {
		return dataserver.Reject(`the payload must give the SQL and the table's columns: {"sql": "SELECT ...", "columns": {"time": "BIGINT", ...}}`)
	}
	statement := strings.TrimRight(payload.SQL, "; \t\r\n")
	err := e.vet(ctx, statement, r.Table)
	if err != nil {
		return err
	}
	parts, progress := e.partsOf(r.IDs)
	var rows string
	err = e.db.QueryRowContext(ctx, fmt.Sprintf(
		`WITH this_table AS (%s),
		%s AS (FROM this_table)
		SELECT coalesce(to_json(list(tidemark_row)), '[]')::VARCHAR FROM (%s`+"\n"+`) tidemark_row`,
		payload.Columns.unite(parts, inRange(r.Start, r.End)), quote(r.Table, `"`), statement)).Scan(&rows)
	if err == nil {
		result.SetProgress(progress)
		_, err = result.Write([]byte(rows))
		return err
	}
	if ctx.Err() != nil {
		return err
	}

	// A file that is gone or damaged is this server's fault, however DuckDB words it.
	sound := func(id uint64) bool { return e.files.tail(id) != nil || e.files.verify(id) }
	if missing := slices.DeleteFunc(slices.Clone(r.IDs), sound); len(missing) > 0 {
		e.lost(missing...)
		result.Lack(r.IDs...)
		return nil
	}
	serverFaults := []duckdb.ErrorType{duckdb.ErrorTypeIO, duckdb.ErrorTypeOutOfMemory, duckdb.ErrorTypeInternal, duckdb.ErrorTypeFatal}
	if fault, ok := errors.AsType[*duckdb.Error](err); ok && !slices.Contains(serverFaults, fault.Type) {
		err = dataserver.Reject(fault.Msg)
	}
	return err
}

// inRange returns the condition on a row's time. One that is null is in the range of all time, and in no closed one.
// A range with one open side may be a hybrid table's half of all time. To leave the row out could then lose it,
// and to take it could count it in both halves.
func inRange(start, end int64) string {
	within := fmt.Sprintf("time >= %d AND time < %d", start, end)
	switch fromFirst, toLast := start == math.MinInt64, end == math.MaxInt64; {
	case fromFirst && toLast:
		return "true"
	case fromFirst || toLast:
		return `CASE WHEN time IS NULL THEN error('a row has no time, so it is on neither side of a boundary: give the query both a start and an end') ELSE ` + within + ` END`
	}
	return within
}

// partsOf returns the rows of some replicas, and the least progress of those that are growing.
// Progress is read before the rows are, so that they include all that it promises.
func (e *engine) partsOf(ids []uint64) (parts []part, progress int64) {
	var files []uint64
	for _, id := range ids {
		t := e.files.tail(id)
		if t == nil {
			files = append(files, id)
			continue
		}
		parts = append(parts, part{"FROM " + t.table, t.columns})
		if p := t.progress.Load(); progress == 0 || p < progress {
			progress = p
		}
	}
	return append(parts, e.files.fileParts(files)...), progress
}

// fromParquet returns SQL for the rows of some files. DuckDB gives them all the first one's columns and types.
func fromParquet(paths ...string) string {
	quoted := make([]string, len(paths))
	for i, path := range paths {
		quoted[i] = quote(path, `'`)
	}
	return "FROM read_parquet([" + strings.Join(quoted, ",") + "], hive_partitioning = false)"
}

// These match DuckDB's syntax tree, in JSON.
var (
	queryNodes = regexp.MustCompile(`"type":"(SELECT|SET_OPERATION|CTE|RECURSIVE_CTE)_NODE"`)
	forbidden  = regexp.MustCompile(strings.Join([]string{
		// A WITH clause may hold a COPY or an INSERT.
		`"type":"(\w+_NODE|TABLE_FUNCTION)"`,
		// DuckDB takes a table's name for a file's if it has a dot.
		`"table_name":"[^"]*[./\\]|"(schema|catalog)_name":"[^"]`,
		// This binds SQL that is given as a string, and so opens the files that it names.
		`"function_name":"(?i:json_serialize_plan)"`,
		// This describes every table's growing segments, as the system views do.
		`"show_type":"SHOW_`,
	}, "|"))
	tableNames = regexp.MustCompile(`"table_name":"([^"]*)"`)
)

// vet accepts one SELECT that names no file. Being whole by itself, it cannot escape its brackets.
func (e *engine) vet(ctx context.Context, statement, table string) error {
	var text []byte
	err := e.db.QueryRowContext(ctx, `SELECT json_serialize_sql(?::VARCHAR)::VARCHAR`, statement).Scan(&text)
	if err != nil {
		return err
	}
	var tree struct {
		Error      string `json:"error_message"`
		Statements []struct{}
	}
	// The table's own name hides any view of that name.
	namesView := slices.ContainsFunc(tableNames.FindAllStringSubmatch(string(text), -1), func(match []string) bool {
		name := foldCase(match[1])
		return name != foldCase(table) && slices.Contains(e.views, name)
	})
	if json.Unmarshal(text, &tree) != nil || len(tree.Statements) != 1 || namesView || forbidden.Match(queryNodes.ReplaceAll(text, nil)) {
		return dataserver.Reject(strings.TrimSpace("the SQL must be one SELECT, with no table functions, files or system views. " + tree.Error))
	}
	return nil
}
