package main

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
)

func TestAFileChangesNoValueOfAnother(t *testing.T) {
	const refused = ""
	for _, c := range []struct{ one, other, statement, want string }{
		{`1234567890123456789 + range`, `NULL::DOUBLE`, `SELECT count(DISTINCT x) n FROM t`, `[{"n":3}]`},
		{`9 + range`, `NULL::VARCHAR`, `SELECT max(x) n FROM t`, `[{"n":11}]`},
		{`range::INTEGER`, `1234567890123456789`, `SELECT max(x) n FROM t`, `[{"n":1234567890123456789}]`},
		{`1234567890123456789 + range`, `0.5::DOUBLE`, `SELECT count(DISTINCT x) n FROM t`, refused},
		{`9 + range`, `'1'`, `SELECT max(x) n FROM t`, refused},
		{`0.1::FLOAT`, `0.1::DOUBLE`, `SELECT count(*) n FROM t WHERE x = 0.1`, refused},
		{`9 + range`, `'1'`, `SELECT count(*) n FROM t`, `[{"n":4}]`},
	} {
		e, _ := start(t)
		must(t, load(t, e, 3, parquet(t, fmt.Sprintf(`SELECT 1 AS time, %s AS x FROM range(3)`, c.one))))
		must(t, load(t, e, 4, parquet(t, fmt.Sprintf(`SELECT 2 AS time, %s AS "X"`, c.other))))
		files, err := openStorage(e.files.dir)
		must(t, err)
		restarted, err := openEngine(files, 1)
		must(t, err)
		for e, ids := range map[*engine][]uint64{e: {3, 4}, restarted: {4, 3}} {
			got, err := ask(t.Context(), e, c.statement, ids...)
			if string(got.Body) != c.want || rejected(err) != (c.want == refused) {
				t.Errorf("%s beside %s: %s: got %s, %v", c.one, c.other, c.statement, got.Body, err)
			}
		}
		must(t, restarted.db.Close())
	}
}

func TestATableMayBeNamedLikeASystemView(t *testing.T) {
	e, _ := start(t)
	for _, table := range []string{"pg_orders", "sqlite_import", "pg_class"} {
		payload, _ := json.Marshal(map[string]string{"sql": "WITH pg_part AS (FROM " + table + ") SELECT count(*) n FROM pg_part"})
		got, err := e.query(t.Context(), &dataserver.Request{Table: table, IDs: []uint64{1}, Start: math.MinInt64, End: math.MaxInt64, Payload: payload})
		if err != nil || string(got.Body) != `[{"n":10}]` {
			t.Errorf("%s: got %s, %v", table, got.Body, err)
		}
	}
}

// This bug is open, so the test expects it. This module cannot import Tidemark's testkit.
func TestAColumnOfOtherServersSegmentsIsNull(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 'x' AS note`)))
	const statement = `SELECT count(note) n FROM t`
	if got, err := ask(t.Context(), e, statement, 1, 3); err != nil || string(got.Body) != `[{"n":1}]` {
		t.Fatalf("on one server: got %s, %v", got.Body, err)
	}
	if got, err := ask(t.Context(), e, statement, 1); !rejected(err) {
		t.Fatalf("a known bug did not show: got %s, %v. If it is fixed, assert the promise here, and take it out of the README's known issues.", got.Body, err)
	}
	t.Log("expected failure: a server refuses a column that only other servers' segments have")
}

func TestAnIntegersTextDoesNotDependOnItsServersOtherSegments(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 10::INTEGER AS price`)))
	must(t, load(t, e, 4, parquet(t, `SELECT 2 AS time, 0.25::DOUBLE AS price`)))
	const statement = `SELECT price::VARCHAR s FROM t WHERE time = 1`
	if got, err := ask(t.Context(), e, statement, 3); err != nil || string(got.Body) != `[{"s":"10"}]` {
		t.Fatalf("alone: got %s, %v", got.Body, err)
	}
	if got, err := ask(t.Context(), e, statement, 3, 4); !rejected(err) {
		t.Errorf("beside a DOUBLE: got %s, %v", got.Body, err)
	}
}
