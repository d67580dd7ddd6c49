package engine

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheSQLiteExampleTakesAnAliasAfterAStar(t *testing.T) {
	e := startSQLiteEngine(t)
	e.load(1, sqliteFile(t, `CREATE TABLE events AS SELECT 1 AS time, 5 AS ms`), "", http.StatusOK, "{}")
	for _, form := range []struct{ sql, alias string }{
		{`SELECT %s FROM events ORDER BY n`, `ms * 2 AS n`},
		{`SELECT ms FROM (SELECT %s FROM events) WHERE n = 1`, `row_number() OVER (ORDER BY time) AS n`},
	} {
		query := func(list string) string {
			return fmt.Sprintf(`{"ids":["1"],"payload":{"sql":%q}}`, fmt.Sprintf(form.sql, list))
		}
		e.expect("/query", query(form.alias+", *"), http.StatusOK, "result")
		e.expect("/query", query("time, ms, "+form.alias), http.StatusOK, "result")
		_, reply, err := post(t.Context(), e.url+"/query", query("*, "+form.alias))
		if err != nil {
			t.Fatal(err)
		}
		testkit.KnownBug(t, "an alias after a * is refused: "+form.alias, strings.Contains(reply, "may be a column in other servers"))
	}
}
