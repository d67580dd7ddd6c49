package main

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
)

func TestAFileChangesNoValueOfAnother(t *testing.T) {
	const refused = ""
	for _, c := range []struct{ one, other, kind, statement, want string }{
		{`1234567890123456789 + range`, `NULL::DOUBLE`, "BIGINT", `SELECT count(DISTINCT x) n FROM t`, `[{"n":3}]`},
		{`9 + range`, `NULL::VARCHAR`, "BIGINT", `SELECT max(x) n FROM t`, `[{"n":11}]`},
		{`[range]`, `NULL::INTEGER`, "BIGINT[]", `SELECT max(x) n FROM t`, `[{"n":[2]}]`},
		{`range::INTEGER`, `1234567890123456789`, "BIGINT", `SELECT max(x) n FROM t`, `[{"n":1234567890123456789}]`},
		{`range::INTEGER`, `1234567890123456789`, "INTEGER", `SELECT max(x) n FROM t`, refused},
		{`1234567890123456789 + range`, `0.5::DOUBLE`, "DOUBLE", `SELECT count(DISTINCT x) n FROM t`, refused},
		{`1234567890123456789 + range`, `0.5::DOUBLE`, "BIGINT", `SELECT count(DISTINCT x) n FROM t`, refused},
		{`9 + range`, `'1'`, "BIGINT", `SELECT max(x) n FROM t`, `[{"n":11}]`},
		{`9 + range`, `'007'`, "BIGINT", `SELECT max(x) n FROM t`, refused},
		{`9 + range`, `'many'`, "BIGINT", `SELECT max(x) n FROM t`, refused},
		{`0.1::FLOAT`, `0.1::DOUBLE`, "FLOAT", `SELECT count(*) n FROM t WHERE x = 0.1`, refused},
		{`9 + range`, `'many'`, "BIGINT", `SELECT count(*) n FROM t`, `[{"n":4}]`},
	} {
		e, _ := start(t)
		must(t, load(t, e, 3, parquet(t, fmt.Sprintf(`SELECT 1 AS time, %s AS x FROM range(3)`, c.one))))
		must(t, load(t, e, 4, parquet(t, fmt.Sprintf(`SELECT 2 AS time, %s AS "X"`, c.other))))
		files, err := openStorage(e.files.dir)
		must(t, err)
		restarted, err := openEngine(files, 1)
		must(t, err)
		for e, ids := range map[*engine][]uint64{e: {3, 4}, restarted: {4, 3}} {
			got, err := askAs(t.Context(), e, `{"time":"BIGINT","x":"`+c.kind+`"}`, c.statement, ids...)
			if string(got.Body) != c.want || rejected(err) != (c.want == refused) {
				t.Errorf("%s beside %s: %s: got %s, %v", c.one, c.other, c.statement, got.Body, err)
			}
		}
		must(t, restarted.db.Close())
	}
}

func TestBytesAreNotReadAsEscapedText(t *testing.T) {
	const refused = ""
	e, _ := start(t)
	for i, c := range []struct{ value, kind, want string }{
		{`encode('Zürich')`, `"VARCHAR"`, refused},
		{`encode('O''Hare')`, `"text"`, refused},
		{`[encode('Zürich')]`, `"VARCHAR[]"`, refused},
		{`{'city': encode('Zürich')}`, `{"city":"VARCHAR"}`, refused},
		{`'\x00'`, `"BYTEA"`, refused},
		{`encode('Bern')`, `"VARCHAR"`, `[{"x":"Bern"}]`},
		{`NULL::BLOB`, `"VARCHAR"`, `[{"x":null}]`},
		{`'\xFF'::BLOB`, `"BYTEA"`, `[{"x":"\\xFF"}]`},
		{`{'id': '\xFF'::BLOB}`, `{"id":"BLOB"}`, `[{"x":{"id":"\\xFF"}}]`},
		{`'\x00'`, `"text"`, `[{"x":"\\x00"}]`},
	} {
		id := uint64(3 + i)
		must(t, load(t, e, id, parquet(t, `SELECT 1 AS time, `+c.value+` AS x`)))
		got, err := askAs(t.Context(), e, `{"x":`+c.kind+`}`, `FROM t`, id)
		if string(got.Body) != c.want || c.want == refused && (!rejected(err) || !strings.Contains(err.Error(), "would change")) {
			t.Errorf("%s as %s: got %s, %v", c.value, c.kind, got.Body, err)
		}
	}
}

func TestATableMayBeNamedLikeASystemView(t *testing.T) {
	e, _ := start(t)
	for _, table := range []string{"pg_orders", "sqlite_import", "pg_class"} {
		payload := payloadOf(onlyTime, "WITH pg_part AS (FROM "+table+") SELECT count(*) n FROM pg_part")
		got, err := run(t.Context(), e, &dataserver.Request{Table: table, IDs: []uint64{1}, Start: math.MinInt64, End: math.MaxInt64, Payload: payload})
		if err != nil || string(got.Body) != `[{"n":10}]` {
			t.Errorf("%s: got %s, %v", table, got.Body, err)
		}
	}
}

func TestAnIntegersTextDoesNotDependOnItsServersOtherSegments(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 10::INTEGER AS price`)))
	must(t, load(t, e, 4, parquet(t, `SELECT 2 AS time, 0.25::DOUBLE AS price`)))
	for _, ids := range [][]uint64{{3}, {3, 4}} {
		got, err := askAs(t.Context(), e, `{"time":"BIGINT","price":"DOUBLE"}`, `SELECT price::VARCHAR s FROM t WHERE time = 1`, ids...)
		if err != nil || string(got.Body) != `[{"s":"10.0"}]` {
			t.Errorf("%v: got %s, %v", ids, got.Body, err)
		}
	}
}

func TestOnlyNamesAndTypesAreTakenForColumns(t *testing.T) {
	e, _ := start(t)
	must(t, load(t, e, 3, parquet(t, `SELECT 1 AS time, 2 AS "it's ""a"", b", [{'n': 3}] AS list, 'x' AS hidden`)))
	got, err := askAs(t.Context(), e, `{"list":[{"n":"BIGINT"}],"it's \"a\", b":"DECIMAL(5, 1)"}`, `FROM t`, 3)
	if want := `[{"list":[{"n":3}],"it's \"a\", b":2.0}]`; err != nil || string(got.Body) != want {
		t.Errorf("got %s, %v", got.Body, err)
	}
	for _, columns := range []string{`null`, `{}`, `[]`, `"BIGINT"`, `{"x":1}`, `{"x":"nonsense"}`, `{"x":"BIGINT AS x, 1::BIGINT"}`} {
		if got, err := askAs(t.Context(), e, columns, `SELECT count(*) FROM t`, 3); !rejected(err) {
			t.Errorf("%s: got %s, %v", columns, got.Body, err)
		}
	}
	if got, err := ask(t.Context(), e, `SELECT hidden FROM t`, 3); !rejected(err) {
		t.Errorf("a column that the payload does not list: got %s, %v", got.Body, err)
	}
}
