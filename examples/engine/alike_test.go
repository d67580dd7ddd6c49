package main

import (
	"fmt"
	"testing"
)

func TestAnIntegerHasOneHashWhateverItsSegmentsType(t *testing.T) {
	e, _ := start(t)
	const statement = `SELECT hash(x) h, bit_count(x) b FROM t WHERE time = 0`
	var want string
	for i, kind := range []string{"BIGINT", "INTEGER", "SMALLINT", "TINYINT"} {
		id := uint64(3 + i)
		must(t, load(t, e, id, parquet(t, fmt.Sprintf(`SELECT 0 AS time, (-5)::%s AS x`, kind))))
		got, err := ask(t.Context(), e, statement, id)
		must(t, err)
		if i == 0 {
			want = string(got.Body)
		}
		if string(got.Body) != want {
			t.Errorf("%s gives %s, and BIGINT %s", kind, got.Body, want)
		}
	}
	// DuckDB would make both a HUGEINT, which has a third hash.
	must(t, load(t, e, 9, parquet(t, `SELECT 1 AS time, 5::UBIGINT AS x`)))
	if got, err := ask(t.Context(), e, statement, 3, 9); !rejected(err) {
		t.Errorf("beside a UBIGINT: got %s, %v", got.Body, err)
	}
}

func TestAnAliasDoesNotStandInForAColumnThatAServerLacks(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 10 AS price, 3 AS cost`)))
	must(t, load(t, e, 4, parquet(t, `SELECT 1 AS time, 10 AS price`)))
	for _, statement := range []string{
		`SELECT price AS cost FROM t WHERE cost > 1`,
		`SELECT price AS "Cost", COST + 1 AS more FROM t`,
		`SELECT price AS cost FROM t ORDER BY -cost LIMIT 1`,
		`SELECT price AS cost FROM t GROUP BY price, cost HAVING cost > 1`,
		`SELECT price AS cost FROM t QUALIFY row_number() OVER (PARTITION BY cost) = 1`,
		`SELECT price AS cost FROM t WHERE EXISTS (SELECT 1 WHERE cost > 1)`,
		`WITH u AS (SELECT price AS cost FROM t WHERE cost > 1) SELECT count(*) n FROM u`,
		`SELECT price AS cost FROM (FROM t) WHERE cost > 1`,
		`SELECT price AS cost FROM t WHERE cost.abs() > 1`,
		`SELECT price AS cost FROM t JOIN (SELECT price FROM (SELECT price, 5 AS cost FROM t)) USING (price) WHERE cost > 1`,
		`SELECT price AS cost FROM t, (SELECT * EXCLUDE (cost) FROM (SELECT 1 AS n, 5 AS cost)) WHERE cost > 1`,
		`SELECT price AS cost FROM t, (SELECT 5 AS cost) v(n) WHERE cost > 1`,
		`SELECT price AS cost FROM t, (SELECT 1 AS n UNION SELECT 5 AS cost) WHERE cost > 1`,
		`SELECT price AS cost FROM t, (SELECT unnest({'n': 1, 'm': 2}) AS cost) WHERE cost > 1`,
		`SELECT price AS cost FROM t SEMI JOIN (SELECT 5 AS cost) ON true WHERE cost > 1`,
		`SELECT price AS cost FROM t JOIN (SELECT 1 AS n) ON n IN (SELECT 1 AS cost) WHERE cost > 1`,
		`WITH u(n) AS (SELECT 5 AS cost) SELECT price AS cost FROM t, u WHERE cost > 1`,
		`WITH u AS (SELECT 5 AS cost) SELECT price AS cost FROM t, (WITH u AS (SELECT 1 AS n) FROM u) WHERE cost > 1`,
	} {
		if _, err := ask(t.Context(), e, statement, 3); err != nil {
			t.Errorf("%s, with the column: %v", statement, err)
		}
		if got, err := ask(t.Context(), e, statement, 4); !rejected(err) {
			t.Errorf("%s, without the column: got %s, %v", statement, got.Body, err)
		}
	}
	for _, statement := range []string{
		`SELECT price // 2 AS half, count(*) AS n FROM t GROUP BY half HAVING n > 0 ORDER BY n DESC, half`,
		`SELECT sum(price) AS price FROM t WHERE price > 1`,
		`SELECT max(n) AS n FROM (SELECT count(*) AS n FROM t) WHERE n > 0`,
		`WITH u AS (SELECT count(*) AS n FROM t) SELECT max(n) AS n FROM u WHERE n > 0`,
		`WITH u(n) AS (SELECT count(*) FROM t) SELECT max(n) AS n FROM u WHERE n > 0`,
		`SELECT max(n) AS n FROM (VALUES (1)) v(n) WHERE n > 0`,
		`SELECT max(n) AS n FROM t JOIN (FROM (SELECT n FROM (SELECT 1 AS n))) ON true WHERE n.abs() > 0`,
		`SELECT max(n) AS n FROM (SELECT 1 AS n UNION SELECT 2) WHERE n > 0`,
		`WITH RECURSIVE u(n) AS (SELECT 1 UNION SELECT n + 1 FROM u WHERE n < 3) SELECT max(n) AS n FROM u WHERE n > 0`,
	} {
		if _, err := ask(t.Context(), e, statement, 4); err != nil {
			t.Errorf("%s: %v", statement, err)
		}
	}
}
