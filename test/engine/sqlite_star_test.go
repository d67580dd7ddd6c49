package engine

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheSQLiteExampleGivesNoAnswerThatDependsOnTheOrderOfColumns(t *testing.T) {
	const sorted, unsorted = 1, 2
	const rows = `; INSERT INTO events (ms, time) VALUES (20, 1), (10, 2)`
	e := startSQLiteEngine(t)
	e.load(sorted, sqliteFile(t, `CREATE TABLE events (ms, time)`+rows), "", http.StatusOK, "{}")
	e.load(unsorted, sqliteFile(t, `CREATE TABLE events (time, ms)`+rows), "", http.StatusOK, "{}")
	for sql, want := range map[string]string{
		`SELECT * FROM events ORDER BY 1`:                                  `[{"ms": 10, "time": 2}, {"ms": 20, "time": 1}]`,
		`SELECT ms FROM (SELECT e.*, 0 FROM events e ORDER BY 1 LIMIT 1)`:  `[{"ms": 10}]`,
		`SELECT 0 AS a, 0 AS b UNION SELECT * /* all */ FROM events`:       `{"a": 10, "b": 2}`,
		`WITH u(a, b) AS (SELECT * FROM events) SELECT sum(a) AS a FROM u`: `[{"a": 30}]`,
		`SELECT (10, 2) IN events AS found`:                                `[{"found": 1}]`,
	} {
		e.expect("/query", sqlOn(sorted, sql), http.StatusOK, want)
		e.expect("/query", sqlOn(unsorted, sql), http.StatusBadRequest, "order of the columns")
	}
	for sql, want := range map[string]string{
		`SELECT * FROM events ORDER BY ms LIMIT 1`:                          `"ms": 10`,
		`SELECT * FROM events UNION SELECT * FROM events`:                   `"ms": 10`,
		`SELECT ms, count(*) FROM (SELECT * FROM events) GROUP BY 1`:        `[{"ms": 10, "count(*)": 1}, {"ms": 20, "count(*)": 1}]`,
		`SELECT ms, time, 2 * random() FROM events ORDER BY 1`:              `[{"ms": 10,`,
		`SELECT ms, random(), 'made in x' FROM events ORDER BY 1`:           `[{"ms": 10,`,
		`SELECT *, 0 AS order_id FROM events UNION SELECT *, 0 FROM events`: `"ms": 10`,
	} {
		e.expect("/query", sqlOn(sorted, sql), http.StatusOK, want)
		e.expect("/query", sqlOn(unsorted, sql), http.StatusOK, want)
	}
}

// The count takes many milliseconds, so the clock is sure to tick before the statement runs again.
func TestTheSQLiteExampleTakesAStarBesideTheClock(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 86400 AS time, 5 AS ms`), "", http.StatusOK, "{}")
	const slow = `WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) SELECT *, (SELECT count(*) FROM n) AS n, `
	e.expect("/query", sqlOn(1, slow+`date(time, 'unixepoch') FROM events`), http.StatusOK, `"1970-01-02"`)
	status, reply, err := post(t.Context(), e.url+"/query", sqlOn(1, slow+`julianday('now'), date(time, 'unixepoch') FROM events`))
	refused := status == http.StatusBadRequest && strings.Contains(reply, "the clock")
	if err != nil || !refused && !strings.Contains(reply, `"1970-01-02"`) {
		t.Fatalf("got %d %s, %v", status, reply, err)
	}
	testkit.KnownBug(t, "a * beside the clock is refused if the clock ticks between the statement's two runs", refused)
}

// Each check of a column's name takes a database with all the columns. This counts those, and not the time.
func TestTheSQLiteExampleDoesNotCheckEveryNameOfAWideTable(t *testing.T) {
	const limit = `import itertools, sys
opened = itertools.count()
def count(event, _):
    if event == "sqlite3.connect" and next(opened) > 100:
        raise RuntimeError("over 100 databases were opened")
sys.addaudithook(count)`
	hooks := t.TempDir()
	clustertest.Must(t, os.WriteFile(filepath.Join(hooks, "sitecustomize.py"), []byte(limit), 0o600))
	t.Setenv("PYTHONPATH", hooks)
	var columns strings.Builder
	for i := range 1500 {
		fmt.Fprintf(&columns, ", %d AS c%[1]d", i)
	}
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time`+columns.String()), "", http.StatusOK, "{}")
	e.expect("/query", sqlOn(1, `SELECT * FROM events`), http.StatusOK, `"c1499": 1499}]`)
	e.expect("/query", sqlOn(1, `SELECT c1 AS C1499 FROM events WHERE C1499 > 1`), http.StatusBadRequest, "is a column and also")
}

func TestTheSQLiteExampleReadsTimesAlikeInEveryZone(t *testing.T) {
	t.Setenv("TZ", "ICT-7")
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 0 AS time`), "", http.StatusOK, "{}")
	e.expect("/query", sqlOn(1, `SELECT time(time, 'unixepoch', 'localtime') FROM events`), http.StatusOK, `"00:00:00"`)
}
