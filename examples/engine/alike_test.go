package main

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

func TestAnIntegerHasOneHashWhateverItsSegmentsType(t *testing.T) {
	e, _ := start(t)
	const columns, statement = `{"time":"BIGINT","x":"BIGINT"}`, `SELECT hash(x) h, bit_count(x) b FROM t WHERE time = 0`
	var want string
	for i, kind := range []string{"BIGINT", "INTEGER", "SMALLINT", "TINYINT"} {
		id := uint64(3 + i)
		must(t, load(t, e, id, parquet(t, fmt.Sprintf(`SELECT 0 AS time, (-5)::%s AS x`, kind))))
		got, err := askAs(t.Context(), e, columns, statement, id)
		must(t, err)
		if i == 0 {
			want = string(got.Body)
		}
		if string(got.Body) != want {
			t.Errorf("%s gives %s, and BIGINT %s", kind, got.Body, want)
		}
	}
	// Left to itself, DuckDB would make both a HUGEINT, which has a third hash.
	must(t, load(t, e, 9, parquet(t, `SELECT 1 AS time, 5::UBIGINT AS x`)))
	if got, err := askAs(t.Context(), e, columns, statement, 3, 9); err != nil || string(got.Body) != want {
		t.Errorf("beside a UBIGINT: got %s, %v", got.Body, err)
	}
}

func TestAnAliasDoesNotStandInForAColumnThatAServerLacks(t *testing.T) {
	e, _ := start(t)
	const columns = `{"time":"BIGINT","price":"BIGINT","cost":"BIGINT"}`
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 10 AS price, NULL::BIGINT AS cost`)))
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
		want, err := askAs(t.Context(), e, columns, statement, 3)
		must(t, err)
		if got, err := askAs(t.Context(), e, columns, statement, 4); err != nil || string(got.Body) != string(want.Body) {
			t.Errorf("%s gives %s, %v without the column, and %s where it is null", statement, got.Body, err, want.Body)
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
		if _, err := askAs(t.Context(), e, columns, statement, 4); err != nil {
			t.Errorf("%s: %v", statement, err)
		}
	}
}

func TestANumberIsReadAlikeWhereItIsAnIntegerAndWhereItIsADouble(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 15 AS x`)))
	must(t, load(t, e, 4, parquet(t, `SELECT 1 AS time, 15::DOUBLE AS x`)))
	const statement = `SELECT DISTINCT hash(x) h, x::VARCHAR s, x // 2 AS half FROM t`
	for _, columns := range []string{`{"x":"BIGINT"}`, `{"x":"DOUBLE"}`} {
		want, err := askAs(t.Context(), e, columns, statement, 3)
		must(t, err)
		for _, ids := range [][]uint64{{4}, {3, 4}} {
			if got, err := askAs(t.Context(), e, columns, statement, ids...); err != nil || string(got.Body) != string(want.Body) {
				t.Errorf("%s: %v gives %s, %v, and the integer alone %s", columns, ids, got.Body, err, want.Body)
			}
		}
	}
}

func TestAColumnOfOtherServersSegmentsIsNull(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 'x' AS note`)))
	for want, ids := range map[string][]uint64{`[{"n":1}]`: {1, 3}, `[{"n":0}]`: {1}} {
		if got, err := askAs(t.Context(), e, `{"note":"VARCHAR"}`, `SELECT count(note) n FROM t`, ids...); err != nil || string(got.Body) != want {
			t.Errorf("%v: got %s, %v", ids, got.Body, err)
		}
	}
}

func TestAQualifiedNameIsNotTakenForAnAlias(t *testing.T) {
	e, _ := start(t)
	for statement, want := range map[string]string{
		`SELECT count(*) AS t FROM t WHERE t.time > 1`:                                                                `[{"t":5}]`,
		`WITH c AS (SELECT count(*) AS n FROM t), d AS (SELECT c.n FROM c) SELECT sum(n) AS n, max(n) AS most FROM d`: `[{"n":7,"most":7}]`,
	} {
		if got, err := ask(t.Context(), e, statement, 1); err != nil || string(got.Body) != want {
			t.Errorf("%s: got %s, %v", statement, got.Body, err)
		}
	}
}

func TestTimesAreReadAlikeInEveryZone(t *testing.T) {
	const zone = "Asia/Bangkok"
	if os.Getenv("TZ") != zone { // A process may read its zone only once.
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "TZ="+zone)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, '2001-01-01 23:00:00+00'::TIMESTAMPTZ AS seen`)))
	for _, connection := range []string{"first", "second"} {
		got, err := askAs(t.Context(), e, `{"seen":"TIMESTAMPTZ"}`, `SELECT year(seen) y, day(seen) d, seen < '2001-01-02' AS early FROM t`, 3)
		if err != nil || string(got.Body) != `[{"y":2001,"d":1,"early":true}]` {
			t.Errorf("on the %s connection: got %s, %v", connection, got.Body, err)
		}
		e.db.SetMaxIdleConns(0)
	}
}
