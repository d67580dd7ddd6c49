package engine

import (
	"fmt"
	"net/http"
	"testing"
)

func sqlOn(id int, sql string) string {
	return fmt.Sprintf(`{"ids":["%d"],"payload":{"sql":%q}}`, id, sql)
}

// One server's refusal fails the whole query, so two readings never meet in an answer.
func TestTheSQLiteExampleLetsNothingStandInForAColumnThatItLacks(t *testing.T) {
	const with, without = 1, 2
	e := startSQLiteEngine(t)
	e.load(with, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, 10 AS price, 3 AS cost, 4 AS oid, 5 AS "a""b"`), "", http.StatusOK, "{}")
	e.load(without, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, 10 AS price`), "", http.StatusOK, "{}")
	for _, sql := range []string{
		`SELECT price AS cost, count(*) AS n FROM events GROUP BY cost`,
		`SELECT sum(price) AS cost FROM events GROUP BY time HAVING cost > 5`,
		`SELECT price AS cost FROM events WHERE cost > 1`,
		`SELECT price [Cost] FROM (SELECT * FROM events) WHERE COST > 1`,
		`SELECT price AS cost FROM events GROUP BY abs(price) ORDER BY -cost`,
		`SELECT price AS cost FROM events /* GROUP BY */ WHERE 'having' > '' AND cost > 1`,
		`SELECT max(price) FROM events GROUP BY time UNION SELECT price AS cost FROM events WHERE cost > 1`,
		`SELECT *, price AS cost FROM events ORDER BY cost`,
		`SELECT price FROM events NATURAL JOIN (SELECT 7 AS cost)`,
		`SELECT price AS "a""b" FROM events WHERE "a""b" > 1`,
		`SELECT * FROM (SELECT 7 AS cost) WHERE EXISTS (SELECT 1 FROM events WHERE cost = 7)`,
	} {
		e.expect("/query", sqlOn(with, sql), http.StatusBadRequest, "is a column and also")
		e.expect("/query", sqlOn(without, sql), http.StatusOK, "result")
	}
	for sql, why := range map[string]string{
		`SELECT "cost" FROM events`:                                     "no such column: cost",
		`SELECT "a""b", '"', 1 AS ["] FROM events -- "`:                 `no such column: a\"b`,
		`SELECT oid FROM events`:                                        "access to events.ROWID is prohibited",
		`SELECT price AS cost FROM events WHERE events.cost > 1`:        "no such column: events.cost",
		`SELECT sum(cost) AS cost FROM events WHERE cost > 1`:           "no such column: cost",
		`SELECT price FROM events JOIN (SELECT 3 AS cost) USING (cost)`: "cannot join using column cost",
	} {
		e.expect("/query", sqlOn(with, sql), http.StatusOK, "result")
		e.expect("/query", sqlOn(without, sql), http.StatusBadRequest, why)
	}
	for _, sql := range []string{
		`SELECT price / 2 AS half, count(*) n FROM events GROUP BY half HAVING n > 0 ORDER BY n DESC, half;`,
		`SELECT price / 2 AS half FROM events WHERE half > 1 ORDER BY -half`,
		`SELECT sum(price) AS price FROM events WHERE price > 1 AND true`,
		`SELECT count(*) AS cost FROM events GROUP BY price ORDER BY cost`,
		`SELECT * FROM events JOIN (SELECT count(*) AS n FROM events) WHERE n > 0`,
		`SELECT time, price FROM events UNION SELECT 1, 2`,
		`SELECT price FROM events NATURAL JOIN (SELECT 1 AS time)`,
		`SELECT count(*) FROM events a NATURAL JOIN events b`,
	} {
		e.expect("/query", sqlOn(with, sql), http.StatusOK, "result")
		e.expect("/query", sqlOn(without, sql), http.StatusOK, "result")
	}
	e.expect("/query", sqlOn(without, `SELECT * FROM events UNION SELECT 2, 2`), http.StatusOK, "result")
}

func TestTheSQLiteExampleTakesAnAliasAfterAStar(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, 5 AS ms`), "", http.StatusOK, "{}")
	e.expect("/query", sqlOn(1, `SELECT *, ms * 2 AS n FROM events ORDER BY n`), http.StatusOK, `[{"time": 1, "ms": 5, "n": 10}]`)
	e.expect("/query", sqlOn(1, `SELECT ms FROM (SELECT *, row_number() OVER (ORDER BY time) AS n FROM events) WHERE n = 1`), http.StatusOK, `[{"ms": 5}]`)
}

func TestTheSQLiteExampleReadsAColumnNamedROWID(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, 70 AS ROWID`), "", http.StatusOK, "{}")
	e.expect("/query", sqlOn(1, `SELECT * FROM events WHERE rowid = 70`), http.StatusOK, `[{"time": 1, "ROWID": 70}]`)
	e.expect("/query", sqlOn(1, `SELECT oid FROM events`), http.StatusBadRequest, "access to events.ROWID is prohibited")
}

func TestTheSQLiteExampleLosesNoColumnOfAResult(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time UNION SELECT 2`), "", http.StatusOK, "{}")
	e.expect("/query", sqlOn(1, `SELECT a.time, b.time FROM events a, events b`), http.StatusBadRequest, "two columns named time")
	e.expect("/query", sqlOn(1, `SELECT min(time) AS n, max(time) AS N FROM events`), http.StatusOK, `[{"n": 1, "N": 2}]`)
}
