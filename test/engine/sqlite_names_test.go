package engine

import (
	"fmt"
	"net/http"
	"testing"
)

func TestTheSQLiteExampleLetsNothingStandInForAColumnThatItLacks(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, 10 AS price, 3 AS cost`), "", http.StatusOK, "{}")
	e.load(2, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, 10 AS price`), "", http.StatusOK, "{}")
	query := func(id int, sql string) string { return fmt.Sprintf(`{"ids":["%d"],"payload":{"sql":%q}}`, id, sql) }
	for _, sql := range []string{
		`SELECT price AS cost FROM events WHERE cost > 1`,
		`SELECT price [Cost] FROM (SELECT * FROM events) WHERE COST > 1`,
		`SELECT price AS cost FROM events GROUP BY abs(price) ORDER BY -cost`,
		`SELECT price AS cost FROM events /* GROUP BY */ WHERE 'having' > '' AND cost > 1`,
		`SELECT max(price) FROM events GROUP BY time UNION SELECT price AS cost FROM events WHERE cost > 1`,
		`SELECT "cost" FROM events`,
	} {
		e.expect("/query", query(1, sql), http.StatusOK, "result")
		e.expect("/query", query(2, sql), http.StatusBadRequest, "may be a column in other servers")
	}
	for _, sql := range []string{
		`SELECT price / 2 AS half, count(*) n FROM events GROUP BY half HAVING n > 0 ORDER BY n DESC, half;`,
		`SELECT sum(price) AS price FROM events WHERE price > 1 AND true`,
		`SELECT * FROM events JOIN (SELECT count(*) AS n FROM events) WHERE n > 0`,
		`SELECT * FROM events UNION SELECT 1, 2`,
	} {
		e.expect("/query", query(2, sql), http.StatusOK, "result")
	}
}
