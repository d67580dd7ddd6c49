package server

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/scatter"
)

func TestAnOrderReadsOnlyTheTablesThatItDefines(t *testing.T) {
	e := testkit.Must(open(t.Context(), t.TempDir(), 256<<20, 0, quiet))
	defer e.close()
	conn, file := testkit.Must(e.db.Connect()), duck.Text(e.path(1, ".parquet"))
	defer conn.Close()
	testkit.Check(conn.Exec(t.Context(), "COPY (SELECT 1 AS n) TO "+file))
	ask := func(sql, kind string) error {
		o := order.Order{DuckDB: duck.Version(), SQL: sql, Share: schema.Table{Columns: []duck.Column{{Name: "n", Type: kind}}}}
		return e.query(t.Context(), new(dataserver.Result), &dataserver.Request{Payload: testkit.Must(json.Marshal(o))})
	}
	const own = `FROM "tidemark:share"`
	testkit.Check(ask(own, "INTEGER"))
	// A string that names a table is no constant, so this must not vouch for the first case below.
	testkit.Check(ask("FROM 'tidemark:share'", "INTEGER"))
	before := e.vetted.Len()
	for _, values := range []string{"1, '2'", "30, '4'"} {
		testkit.Check(ask(own+" WHERE n IN ("+values+")", "INTEGER"))
	}
	if parsed := e.vetted.Len() - before; parsed != 1 {
		t.Errorf("two parts that differ only in constants were vetted %d times", parsed)
	}
	for _, c := range [][2]string{
		{"FROM " + file, "INTEGER"},
		{"FROM read_parquet(" + file + ")", "INTEGER"},
		{"SELECT 1), (FROM " + file, "INTEGER"},
		{own + " WHERE n IN (1, '2', (FROM " + file + "), '3')", "INTEGER"},
		{"FROM duckdb_views", "INTEGER"},
		{own, "INTEGER) + (FROM " + file + ") + CAST(1 AS INTEGER"},
	} {
		if _, rejected := errors.AsType[*scatter.Rejection](ask(c[0], c[1])); !rejected {
			t.Errorf("%q was not rejected", c)
		}
	}
}
