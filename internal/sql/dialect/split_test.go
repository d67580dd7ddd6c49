package dialect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

var events = schema.Table{Time: "ts", Key: "tenant", Columns: []duck.Column{
	{Name: "ts", Type: "TIMESTAMP WITH TIME ZONE"}, {Name: "tenant", Type: "VARCHAR"}, {Name: "page", Type: "VARCHAR"},
	{Name: "n", Type: "INTEGER"}, {Name: "id", Type: "BIGINT"}, {Name: "price", Type: "DECIMAL(10,2)"}, {Name: "ms", Type: "DOUBLE"},
}}

// planner returns a function that plans a statement, in PostgreSQL's dialect or with none.
func planner(tb testing.TB) func(sql string, rewrite bool) *split.Plan {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30}))
	tb.Cleanup(db.Close)
	functions := testkit.Must(syntax.ListFunctions(tb.Context(), db))
	postgres := dialect.New(functions)
	names := dialect.Names{Columns: func(string) []duck.Column { return events.Columns }, Adapt: func(n syntax.Node) (syntax.Node, error) { return n, nil }}
	return func(sql string, rewrite bool) *split.Plan {
		conn := testkit.Must(db.Connect())
		defer conn.Close()
		s := split.Statement{
			SQL: sql, PostgreSQLTimes: true, Now: time.Now(), Gather: func([]*split.Part) error { return nil },
			Find: func(name string) (*split.Table, error) { return &split.Table{Name: name, Table: events}, nil },
		}
		if rewrite {
			s.SQL = testkit.Must(dialect.Spell(sql))
			s.Adapt = func(query syntax.Node) (syntax.Node, error) {
				return postgres.Rewrite(tb.Context(), conn, query, names, dialect.InDecimals)
			}
		}
		plan, err := split.New(tb.Context(), conn, functions, s)
		if err != nil {
			tb.Fatalf("%s\n%v", sql, err)
		}
		return plan
	}
}

const recent = ` FROM events WHERE ts >= now() - INTERVAL '7 days' AND tenant = 'acme' AND upper(page) LIKE '%A\_B%' AND ms / n > 1`

// dashboards each have something that shows that the servers do the work.
var dashboards = map[string]string{
	"SELECT date_trunc('hour', ts), count(*), avg(n), avg(price), sum(id) / sum(n)" + recent + " GROUP BY 1 ORDER BY 1":                                 "EXPORT_STATE",
	"SELECT floor(extract(epoch FROM ts) / 300) * 300 AS time, round(avg(ms)::numeric, 2), stddev(n)" + recent + " GROUP BY 1 HAVING avg(n) > 1":        "EXPORT_STATE",
	"SELECT (ts AT TIME ZONE 'UTC+2')::date, 100.0 * count(*) FILTER (WHERE n > 0) / count(*), corr(ms, n), var_pop(ms)" + recent + " GROUP BY 1":       "EXPORT_STATE",
	"SELECT page, percentile_cont(0.95) WITHIN GROUP (ORDER BY price DESC), avg(DISTINCT n), count(DISTINCT id)" + recent + " GROUP BY page ORDER BY 2": "list(",
	"SELECT floor(extract(epoch FROM ts) / 60) * 60, stddev(id)" + recent + " GROUP BY 1":                                                               "// 60000000",
	"SELECT page, round(avg(price / n), 2)" + recent + " GROUP BY page ORDER BY sum(price / n), page":                                                   "EXPORT_STATE",
	"SELECT page" + recent + " GROUP BY page ORDER BY coalesce(sum(id) / nullif(sum(n), 0), 0) DESC, max(price / n), stddev(n) / avg(n)":                "EXPORT_STATE",
	"SELECT * FROM (SELECT page, avg(n) AS mean" + recent + " GROUP BY page) s ORDER BY mean":                                                           "EXPORT_STATE",
	"SELECT page, avg(n)" + recent + " GROUP BY page UNION ALL SELECT 'goal', 1 ORDER BY 2":                                                             "EXPORT_STATE",
	"SELECT price / n, count(*)" + recent + " GROUP BY 1":                                                                                               "GROUP BY",
	"SELECT DISTINCT price / n" + recent:                                                            "DISTINCT",
	"SELECT id, price / n AS each" + recent + " ORDER BY each DESC LIMIT 10":                        "LIMIT 10",
	"SELECT ts::date, n / 2, ms::text" + recent + " AND (n, id) > (1, 2) ORDER BY ts DESC LIMIT 10": "LIMIT 10",
}

func TestADashboardIsStillPrunedAndSplit(t *testing.T) {
	plan := planner(t)
	for sql, sign := range dashboards {
		parts := plan(sql, true).Parts
		if p := parts[0]; len(parts) != 1 || p.Start == placement.NoStart || len(p.Keys) != 1 || !strings.Contains(p.SQL, sign) {
			t.Errorf("%s\nhas %d parts, the first from %d with the keys %q:\n%s", sql, len(parts), p.Start, p.Keys, p.SQL)
		}
	}
	// Two large tables are joined in the gateway, so each must be filtered before it is sent.
	for _, p := range plan("SELECT count(*) FROM events a JOIN others b USING (id) WHERE upper(a.page) = 'A' AND b.ms::text ~ 'x' AND b.ts + b.n * INTERVAL '1 day' > now()", true).Parts {
		if !strings.Contains(p.SQL, "WHERE") || p.Table.Name == "others" && !strings.Contains(p.SQL, "to_days") {
			t.Errorf("a table is sent whole: %s", p.SQL)
		}
	}
}

func BenchmarkPlanningDashboards(b *testing.B) {
	plan := planner(b)
	for name, rewrite := range map[string]bool{"duckdb": false, "postgresql": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for sql := range dashboards {
					plan(sql, rewrite)
				}
			}
		})
	}
}
