package engine

import (
	"fmt"
	"net/http"
	"testing"
)

func (e sqliteEngine) ask(payload string, wantStatus int, want string) {
	e.Helper()
	e.expect("/query", `{"ids":["1"],"payload":`+payload+`}`, wantStatus, want)
}

func TestTheSQLiteExampleRefusesWhatWouldDependOnWhereRowsAre(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, '/a' AS page, 5 AS ms`), "", http.StatusOK, "{}")
	for expression, why := range map[string]string{
		`avg(ms)`:                              "aggregate",
		`count(DISTINCT page)`:                 "aggregate",
		`count(*) > 5`:                         "aggregate",
		`ms > (SELECT avg(ms) FROM events)`:    "subqueries",
		`(1, '/a', 5) IN events`:               "subqueries",
		`row_number() OVER ()`:                 "window",
		`random()`:                             "non-deterministic",
		`julianday('now')`:                     "non-deterministic",
		`time(time, 'unixepoch', 'localtime')`: "non-deterministic",
		`oid`:                                  "no such column",
		`cost`:                                 "no such column",
		`"cost"`:                               "backticks",
		`/* it's */ "cost" -- it's`:            "backticks",
		`1); ATTACH ':memory:' AS other; --`:   "one statement",
	} {
		for _, payload := range []string{`{"where":%q,"by":{"cost":"ms"}}`, `{"by":{"x":%q}}`, `{"sum":{"x":%q}}`, `{"max":{"x":%q}}`, `{"select":{"x":%q}}`} {
			e.ask(fmt.Sprintf(payload, expression), http.StatusBadRequest, why)
		}
	}
	for _, payload := range []string{
		`{"sql":"SELECT avg(ms) FROM events"}`, `"SELECT 1"`, `{}`, `{"select":["*"]}`, `{"by":["ms"],"sum":["ms"]}`,
		`{"by":["page"],"sum":["ms"],"order":["-ms"],"limit":10}`, `{"by":["page"],"sum":["ms"],"having":"ms > 5"}`,
		`{"select":["ms"],"limit":1}`, `{"select":["ms"],"order":["time"]}`, `{"select":["page"],"max":["ms"]}`,
		`{"select":["ms"],"order":["ms","-ms"],"limit":1}`,
	} {
		e.ask(payload, http.StatusBadRequest, "a payload is like")
	}
	e.ask(`{"where":"page != '\"' -- any","select":{"day":"date(time, 'unixepoch')","n":"ms * 2","N":"'007'"}}`, http.StatusOK, `[{"day": "1970-01-01", "n": 10, "N": "007"}]`)
}

func TestTheSQLiteExampleComparesTextOnlyAsTheMergeDoes(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events (time, visitor TEXT COLLATE NOCASE, page); INSERT INTO events VALUES (1, 'kim', ''), (2, 'Kim', '')`), "", http.StatusOK, "{}")
	for _, payload := range []string{
		`{"by":["visitor"]}`, `{"min":["visitor"]}`, `{"max":{"v":"+visitor"}}`, `{"by":{"p":"page COLLATE RTRIM"}}`, `{"select":["visitor"],"order":["-visitor"]}`,
	} {
		e.ask(payload, http.StatusBadRequest, "collation")
	}
	e.ask(`{"by":{"v":"lower(visitor) COLLATE BINARY"},"sum":{"n":"visitor = 'KIM'"}}`, http.StatusOK, `[{"v": "kim", "n": 2}]`)
	e.ask(`{"select":["page","visitor"],"order":["page"],"limit":1}`, http.StatusOK, `"Kim"`)
}
