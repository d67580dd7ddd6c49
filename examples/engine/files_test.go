package main

import (
	"crypto/sha256"
	"database/sql"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
)

// parquet returns a file of the rows that a statement selects.
func parquet(t *testing.T, statement string) []byte {
	path := filepath.Join(t.TempDir(), "rows.parquet")
	db, err := sql.Open("duckdb", "")
	must(t, err)
	defer db.Close()
	_, err = db.Exec(`COPY (` + statement + `) TO ` + quote(path, `'`))
	must(t, err)
	data, err := os.ReadFile(path)
	must(t, err)
	return data
}

// load gives the engine a file whose content is its true checksum.
func load(t *testing.T, e *engine, id uint64, data []byte) error {
	path := filepath.Join(t.TempDir(), "segment")
	must(t, os.WriteFile(path, data, 0o600))
	return e.files.Load(t.Context(), []client.SegmentInfo{{ID: id, URI: path, Content: fmt.Sprintf("%x", sha256.Sum256(data))}})
}

func TestOnlyAFileThatCanBeQueriedIsHeld(t *testing.T) {
	e, _ := start(t)
	whole := parquet(t, `SELECT range AS time, 'row ' || range AS note FROM range(10000)`)
	hollow := append([]byte{}, whole...)
	clear(hollow[len(hollow)/4 : len(hollow)*3/4])
	for name, data := range map[string][]byte{
		"cut short":                 whole[:len(whole)/2],
		"zeros before a good index": hollow,
		"no time":                   parquet(t, `SELECT 1 AS other`),
		"times as text":             parquet(t, `SELECT 'noon' AS time`),
		"times as timestamps":       parquet(t, `SELECT TIMESTAMP '2001-01-01' AS time`),
	} {
		if load(t, e, 3, data) == nil {
			t.Errorf("%s: it was loaded", name)
		}
		left, _ := filepath.Glob(e.files.path(3, ".*"))
		if _, held := e.files.Lookup(3); held || len(left) > 0 {
			t.Errorf("%s: held is %v, with files %v", name, held, left)
		}
	}
	must(t, load(t, e, 3, whole))
	must(t, load(t, e, 4, parquet(t, `SELECT 1 AS time WHERE false`)))
}

func TestAnAnswerDoesNotDependOnWhichFileComesFirst(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 10 AS price`)))
	must(t, load(t, e, 4, parquet(t, `SELECT 2 AS time, 5000000000 AS price, 'x' AS note`)))
	const want = `[{"time":1,"price":10,"note":null},{"time":2,"price":5000000000,"note":"x"}]`
	for _, ids := range [][]uint64{{3, 4}, {4, 3}} {
		if got, err := askAs(t.Context(), e, `{"time":"BIGINT","price":"BIGINT","note":"VARCHAR"}`, `FROM t ORDER BY time`, ids...); err != nil || string(got.Body) != want {
			t.Errorf("%v: got %s, %v", ids, got.Body, err)
		}
	}
}

func TestAQueryWithNoRangeCountsRowsWithNoTime(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT unnest([1, NULL]) AS time`)))
	got, err := run(t.Context(), e, &dataserver.Request{
		Table: "t", IDs: []uint64{3}, Start: math.MinInt64, End: math.MaxInt64, Payload: payloadOf(onlyTime, "SELECT count(*) n FROM t"),
	})
	if err != nil || string(got.Body) != `[{"n":2}]` {
		t.Errorf("got %s, %v", got.Body, err)
	}
}

func TestSQLLearnsNothingOfOtherTables(t *testing.T) {
	e, _ := start(t)
	inner := quote(`SELECT min(time) FROM `+quote(e.files.path(2, ".parquet"), `'`), `'`)
	for _, statement := range []string{
		`SELECT json_serialize_plan(INNER, optimize := true)`,
		`SELECT (INNER)."JSON_Serialize_Plan"()`,
		// These describe the tables of growing segments.
		`FROM DuckDB_columns`,
		`FROM sqlite_master`,
		`FROM pg_attribute`,
		`FROM (SHOW ALL TABLES)`,
		`FROM (DESCRIBE)`,
	} {
		if got, err := ask(t.Context(), e, strings.ReplaceAll(statement, "INNER", inner), 1); !rejected(err) {
			t.Errorf("%s: got %.100s, %v", statement, got.Body, err)
		}
	}
}

func TestARowWithNoTimeIsNotLostAtABoundary(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT unnest([1, NULL, 9]) AS time`)))
	must(t, load(t, e, 4, parquet(t, `SELECT unnest([1, 9]) AS time`)))
	count := func(id uint64, start, end int64) (string, error) {
		got, err := run(t.Context(), e, &dataserver.Request{
			Table: "t", IDs: []uint64{id}, Start: start, End: end, Payload: payloadOf(onlyTime, "SELECT count(*) n FROM t"),
		})
		return string(got.Body), err
	}
	// A router asks a hybrid table's halves for these two ranges.
	for _, half := range [][2]int64{{math.MinInt64, 5}, {5, math.MaxInt64}} {
		if got, err := count(3, half[0], half[1]); !rejected(err) {
			t.Errorf("%v: got %s, %v", half, got, err)
		}
		if got, err := count(4, half[0], half[1]); err != nil || got != `[{"n":1}]` {
			t.Errorf("%v, where each row has a time: got %s, %v", half, got, err)
		}
	}
	if got, err := count(3, 0, 10); err != nil || got != `[{"n":2}]` {
		t.Errorf("a closed range: got %s, %v", got, err)
	}
}
