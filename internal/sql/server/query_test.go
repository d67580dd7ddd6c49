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
	e := testkit.Must(open(t.Context(), t.TempDir(), 256<<20, quiet))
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
	for _, c := range [][2]string{
		{"FROM " + file, "INTEGER"},
		{"FROM read_parquet(" + file + ")", "INTEGER"},
		{"SELECT 1), (FROM " + file, "INTEGER"},
		{"FROM duckdb_views", "INTEGER"},
		{own, "INTEGER) + (FROM " + file + ") + CAST(1 AS INTEGER"},
	} {
		if _, rejected := errors.AsType[*scatter.Rejection](ask(c[0], c[1])); !rejected {
			t.Errorf("%q was not rejected", c)
		}
	}
}
