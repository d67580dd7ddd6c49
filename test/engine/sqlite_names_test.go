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
		`SELECT price AS "a""b" FROM events WHERE "a""b" > 1`,
		`SELECT * FROM (SELECT 7 AS cost) WHERE EXISTS (SELECT 1 FROM events WHERE cost = 7)`,
	} {
		e.expect("/query", sqlOn(with, sql), http.StatusBadRequest, "is a column and also")
		e.expect("/query", sqlOn(without, sql), http.StatusOK, "result")
	}
	for _, sql := range []string{
		`SELECT "cost" FROM events`,
		`SELECT "a""b", '"', 1 AS ["] FROM events -- "`,
		`SELECT oid FROM events`,
		`SELECT price AS cost FROM events WHERE events.cost > 1`,
		`SELECT sum(cost) AS cost FROM events WHERE cost > 1`,
	} {
		e.expect("/query", sqlOn(with, sql), http.StatusOK, "result")
		e.expect("/query", sqlOn(without, sql), http.StatusBadRequest, "error")
	}
	for _, sql := range []string{
		`SELECT price / 2 AS half, count(*) n FROM events GROUP BY half HAVING n > 0 ORDER BY n DESC, half;`,
		`SELECT price / 2 AS half FROM events WHERE half > 1 ORDER BY -half`,
		`SELECT sum(price) AS price FROM events WHERE price > 1 AND true`,
		`SELECT count(*) AS cost FROM events GROUP BY price ORDER BY cost`,
		`SELECT * FROM events JOIN (SELECT count(*) AS n FROM events) WHERE n > 0`,
		`SELECT time, price FROM events UNION SELECT 1, 2`,
	} {
		e.expect("/query", sqlOn(with, sql), http.StatusOK, "result")
		e.expect("/query", sqlOn(without, sql), http.StatusOK, "result")
	}
	e.expect("/query", sqlOn(without, `SELECT * FROM events UNION SELECT 1, 2`), http.StatusOK, "result")
}

func TestTheSQLiteExampleTakesAnAliasAfterAStar(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, 5 AS ms`), "", http.StatusOK, "{}")
	e.expect("/query", sqlOn(1, `SELECT *, ms * 2 AS n FROM events ORDER BY n`), http.StatusOK, `[{"time": 1, "ms": 5, "n": 10}]`)
	e.expect("/query", sqlOn(1, `SELECT ms FROM (SELECT *, row_number() OVER (ORDER BY time) AS n FROM events) WHERE n = 1`), http.StatusOK, `[{"ms": 5}]`)
}
