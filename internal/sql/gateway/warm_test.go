package gateway_test

// Each statement here runs after one of its shape, so that it meets whatever the gateway has kept of that.

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/synced"
)

var (
	overHTTP     map[string]string
	inDuckDB     = map[string]string{gateway.DialectSetting: "duckdb"}
	inPostgreSQL = map[string]string{gateway.DialectSetting: "postgresql"}
)

func hoursRig(t *testing.T) *rig {
	r := newRig(t)
	r.exec("CREATE TABLE hours AS SELECT TIMESTAMP '2024-03-01' + to_hours(range) AS ts, nullif(range, 0)::INTEGER AS n FROM range(24)")
	r.apply(r.put("hours", "all", "FROM hours", "a"), r.describe("hours", ""))
	return r
}

func (r *rig) statement(settings map[string]string, sql string, parameters ...syntax.Node) gateway.Statement {
	return gateway.Statement{SQL: sql, Parameters: parameters, Settings: settings, MinVersion: r.version, Grant: tenant.Everything()}
}

// firstValue returns "NULL" for that, and a refusal's message.
func (r *rig) firstValue(s gateway.Statement) string {
	a := r.gateway.Ask(r.t.Context(), s)
	if a.Refusal != nil {
		return a.Refusal.Message
	}
	for row := range a.Rows.All() {
		if row[0] != nil {
			return string(row[0])
		}
		break
	}
	return "NULL"
}

func TestEachRunOfAShapeReadsItsOwnTime(t *testing.T) {
	r := hoursRig(t)
	for port, settings := range map[string]map[string]string{"HTTP": overHTTP, "duckdb": inDuckDB, "postgresql": inPostgreSQL} {
		for _, count := range []string{"count(ts)", "count(DISTINCT ts)"} {
			for _, time := range []string{"'%s'", "'%s'::timestamp", "('%s' || '')::timestamp", "(['%s']::timestamp[])[1]"} {
				for _, c := range []struct{ clock, want string }{{"21:00:00", "3"}, {"23:00:00", "1"}, {"10:00:00 PM", "2"}, {"08:00:00 PM", "4"}, {"19:00:00", "5"}} {
					sql := fmt.Sprintf("SELECT "+count+" FROM hours WHERE ts >= "+time, "2024-03-01 "+c.clock)
					if got := r.firstValue(r.statement(settings, sql)); got != c.want {
						t.Errorf("%s: %s gave %s, want %s", port, sql, got, c.want)
					}
				}
			}
		}
	}
}

func TestWhatOneDialectTaughtIsNotUsedForTheOther(t *testing.T) {
	r := hoursRig(t)
	for _, c := range []struct{ sql, duckDB, postgreSQL string }{
		{"SELECT n FROM hours GROUP BY n ORDER BY n DESC LIMIT 1", "23", "NULL"},
		{"SELECT count(DISTINCT n) FROM hours WHERE n / 2 = 3", "1", "2"},
	} {
		for range 2 {
			if got := r.firstValue(r.statement(inDuckDB, c.sql)); got != c.duckDB {
				t.Errorf("%s gave %s in DuckDB's dialect", c.sql, got)
			}
			if got := r.firstValue(r.statement(inPostgreSQL, c.sql)); got != c.postgreSQL {
				t.Errorf("%s gave %s in PostgreSQL's", c.sql, got)
			}
		}
	}
	const halves = "SELECT n / 2 AS half FROM hours"
	for _, c := range []struct {
		settings map[string]string
		want     string
	}{{inDuckDB, "[{half DOUBLE}]"}, {inPostgreSQL, "[{half INTEGER}]"}} {
		if a := r.gateway.Describe(t.Context(), r.statement(c.settings, halves)); fmt.Sprint(a.Columns) != c.want {
			t.Errorf("%v: described as %v, with %v", c.settings, a.Columns, a.Refusal)
		}
	}
}

func TestAScannedAnswerSaysThatItsTableIsBehind(t *testing.T) {
	r := hoursRig(t)
	r.mark("hours", synced.Behind)
	for run := range 2 {
		if a := r.gateway.Ask(t.Context(), r.statement(overHTTP, "SELECT count(*) FROM hours")); !a.Scanned || len(a.Sync) != 1 {
			t.Errorf("run %d: scanned is %t, with %v and %v", run, a.Scanned, a.Sync, a.Refusal)
		}
	}
}

func TestAStreamedAnswerSaysThatItsTableIsBehind(t *testing.T) {
	r := hoursRig(t)
	r.mark("hours", synced.Behind)
	a := r.gateway.Ask(t.Context(), r.statement(overHTTP, "SELECT repeat(ts::VARCHAR, 50), unnest(range(4000)) FROM (SELECT ts FROM hours)"))
	defer a.Close()
	if !a.More() || len(a.Sync) != 1 {
		t.Errorf("streamed is %t, with %v and %v", a.More(), a.Sync, a.Refusal)
	}
}
