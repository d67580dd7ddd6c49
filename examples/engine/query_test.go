package main

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/scatter"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start returns an engine that holds segments 1 and 2, each with the times 0 to 9, and its folder.
func start(t *testing.T) (*engine, string) {
	dir := filepath.Join(t.TempDir(), "it's here")
	files, err := openStorage(filepath.Join(dir, "segments"))
	must(t, err)
	source := filepath.Join(dir, "source.parquet")
	db, err := sql.Open("duckdb", "")
	must(t, err)
	defer db.Close()
	_, err = db.Exec(`COPY (SELECT range AS time FROM range(10)) TO ` + quote(source, `'`))
	must(t, err)
	data, err := os.ReadFile(source)
	must(t, err)
	for _, id := range []uint64{1, 2} {
		must(t, files.Load(t.Context(), []client.SegmentInfo{{ID: id, URI: source, Content: fmt.Sprintf("%x", sha256.Sum256(data))}}))
	}
	e, err := openEngine(files, 1)
	must(t, err)
	t.Cleanup(func() { e.db.Close() })
	return e, dir
}

const onlyTime = `{"time":"BIGINT"}`

func payloadOf(columns, statement string) []byte {
	payload, _ := json.Marshal(map[string]any{"sql": statement, "columns": json.RawMessage(columns)})
	return payload
}

func ask(ctx context.Context, e *engine, statement string, ids ...uint64) (answer, error) {
	return askAs(ctx, e, onlyTime, statement, ids...)
}

func askAs(ctx context.Context, e *engine, columns, statement string, ids ...uint64) (answer, error) {
	return run(ctx, e, &dataserver.Request{Table: "t", IDs: ids, Start: math.MinInt64, End: 7, Payload: payloadOf(columns, statement)})
}

func rejected(err error) bool {
	_, ok := errors.AsType[*scatter.Rejection](err)
	return ok
}

func TestSQLSeesTheRowsAskedFor(t *testing.T) {
	e, _ := start(t)
	for statement, want := range map[string]string{
		`SELECT count(*) n, max(time) hi FROM t;`:                     `[{"n":14,"hi":6}]`,
		`WITH u AS (FROM t) SELECT count(*) n FROM u -- a comment`:    `[{"n":14}]`,
		`SELECT '"type":"TABLE_FUNCTION"' s UNION ALL SELECT 'a.csv'`: `[{"s":"\"type\":\"TABLE_FUNCTION\""},{"s":"a.csv"}]`,
		`FROM t WHERE false`: `[]`,
	} {
		got, err := ask(t.Context(), e, statement, 1, 2)
		if err != nil || string(got.Body) != want {
			t.Errorf("%s: got %s, %v; want %s", statement, got.Body, err, want)
		}
	}
}

func TestSQLCannotTouchTheServersFiles(t *testing.T) {
	e, dir := start(t)
	must(t, os.WriteFile(filepath.Join(dir, "private.csv"), []byte("a\n1\n"), 0o600))
	for _, statement := range []string{
		`FROM read_text('DIR/private.csv')`,
		`FROM 'DIR/private.csv'`,
		`FROM 'DIR/segments/../private.csv'`,
		`FROM 'DIR/segments/2.json'`,
		`FROM "QUOTED/segments/2".parquet`,
		`SELECT (SELECT count(*) FROM glob('DIR/segments/*'))`,
		`DESCRIBE 'DIR/segments/2.parquet'`,
		`FROM query('FROM t')`,
		`COPY t TO 'DIR/segments/new.csv'`,
		`WITH c AS (COPY (SELECT 1) TO 'DIR/segments/new.csv') SELECT 1`,
		`SELECT 1) x; COPY (SELECT 1) TO 'DIR/segments/new.csv'; SELECT 1 FROM (SELECT 1`,
		`SELECT 1; SELECT 2`,
		`SET enable_external_access = true`,
		`SELECT nonsense FROM t`,
	} {
		statement = strings.NewReplacer("DIR", strings.ReplaceAll(dir, "'", "''"), "QUOTED", dir).Replace(statement)
		if got, err := ask(t.Context(), e, statement, 1); !rejected(err) {
			t.Errorf("%s: got %s, %v", statement, got.Body, err)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, "segments", "new.csv")); err == nil {
		t.Error("SQL wrote a file")
	}
	// The second line of defence holds by itself.
	if _, err := e.db.Exec(`FROM ` + quote(filepath.Join(dir, "private.csv"), `'`)); err == nil {
		t.Error("DuckDB read a file outside the segments' folder")
	}
}

func TestADamagedFileIsLostAndNotBlamedOnTheQuery(t *testing.T) {
	e, _ := start(t)
	var lost []uint64
	e.lost = func(ids ...uint64) { lost = ids }
	must(t, os.Remove(e.files.path(2, ".parquet")))
	must(t, os.WriteFile(e.files.path(2, ".parquet"), []byte("this is not a Parquet file"), 0o600))
	got, err := ask(t.Context(), e, `SELECT count(*) FROM t`, 1, 2)
	if err != nil || len(got.Missing) != 2 || !slices.Equal(lost, []uint64{2}) {
		t.Errorf("got %v, %v, and lost %v", got, err, lost)
	}
	restarted, err := openStorage(e.files.dir)
	must(t, err)
	if ids := slices.Collect(restarted.IDs()); !slices.Equal(ids, []uint64{1}) {
		t.Errorf("a restart would find %v", ids)
	}
}

func TestACancelledQueryStops(t *testing.T) {
	e, _ := start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := ask(ctx, e, `WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r`, 1)
	if err == nil || rejected(err) {
		t.Errorf("got %v", err)
	}
}

type answer struct {
	Body     []byte
	Missing  []uint64
	Progress int64
}

func run(ctx context.Context, e *engine, r *dataserver.Request) (answer, error) {
	var result dataserver.Result
	err := e.query(ctx, &result, r)
	return answer{result.Body(), result.Missing(), result.Progress()}, err
}
