package sql

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/lab/cluster"
)

func TestOneStatementCannotTakeDownAGatewayOrAServer(t *testing.T) {
	t.Parallel()
	small := []string{"--memory=512MiB"}
	s := sceneOn(t, cluster.Options{RouterFlags: small, ServerFlags: small})
	s.write("t/a.parquet", "SELECT range AS n FROM range(2048)")
	s.sync("t")
	s.check("SELECT sum(n) FROM t")
	conn := connect(t, s.postgres())
	refuses := func(want, sql string, args ...any) {
		t.Helper()
		if got := show(conn, sql, append([]any{pgx.QueryExecModeExec}, args...)...); !strings.Contains(got, want) {
			t.Errorf("%.100s\n got %.300s\nwant %s", sql, got, want)
		}
		s.check("SELECT sum(n) FROM t")
	}

	// Servers work out what is selected from t, and the gateway what is selected from a range.
	sources := []string{"t", "range(2048) t(n)"}
	for _, from := range sources {
		refuses("--memory", "SELECT max(length(repeat('x', 1000000 + n))) FROM "+from)
		refuses("--memory", "SELECT max(len(range(100000 + n))) FROM "+from)
		refuses("crashed", "SELECT max(json_contains(repeat('[', 500000 + n) || repeat(']', 500000), '1')) FROM "+from+" WHERE n = 0")
	}
	refuses("--memory", "SELECT "+strings.Repeat("nullif(", 40)+"n"+strings.Repeat(", 1)", 40)+" FROM t")
	refuses("depth", "SELECT "+strings.Repeat("(", 5000)+"1"+strings.Repeat(")", 5000))
	refuses("deeply nested", "FROM t"+strings.Repeat(", t", 5000))
	refuses("256 KiB", "SELECT '"+strings.Repeat("x", 300<<10)+"'")
	refuses("this large", "SELECT $1"+strings.Repeat(", $1", 2000), strings.Repeat("x", 1<<20))
	doubling := "WITH w0 AS (SELECT '" + strings.Repeat("x", 200<<10) + "' || $1 AS x)"
	for i := range 7 {
		doubling += fmt.Sprintf(", w%d AS (SELECT a.x FROM w%d a, w%[2]d b)", i+1, i)
	}
	refuses("this large", doubling+" SELECT count(*) FROM t, w7", strings.Repeat("x", 200<<10))

	// DuckDB heeds no interrupt while it matches one value.
	expect(t, conn, "[]", "SET statement_timeout = '1s'")
	const endless = "SELECT max(repeat('a', 4000000 + n) LIKE '%' || repeat('a', 1000000) || '_b') FROM "
	refuses(`"reason"`, endless+"t WHERE n = 0") // The router or the gateway may give up first.
	refuses("57014", endless+"range(1) t(n)")
	for _, node := range slices.Concat(s.cluster.Nodes(cluster.Router), s.cluster.Nodes(cluster.Server)) {
		if !node.Running() {
			t.Errorf("%s has ended:\n%s", node.Name, node.Tail(20))
		}
	}
}
