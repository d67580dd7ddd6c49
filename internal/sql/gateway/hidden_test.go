package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
)

var tenantA = &tenant.Grant{Client: "a", Tables: map[string]order.Filter{"events": {"tenant": {"a"}}, "tenants": {}}}

// emptyRig has no segment of "events".
func emptyRig(t *testing.T) *rig {
	r := newRig(t)
	var ops []client.Op
	for i := range 6 {
		ops = append(ops, client.Op{Op: "drop", Segment: client.Segment{Table: "events", Name: fmt.Sprint("s", i)}})
	}
	r.apply(ops...)
	return r
}

// putDays gives tenant a one row at each noon from 10 March 2024 on, each in its own segment. A hidden row lies so many hours from each.
func (r *rig) putDays(days, hours int, replicas ...string) {
	r.exec(fmt.Sprintf(`CREATE OR REPLACE TABLE events AS SELECT day, TIMESTAMP '2024-03-10 12:00' + to_days(day) + to_hours(n * %d) AS ts, ['a', 'b'][n + 1] AS tenant
		FROM range(%d) a(day), range(2) b(n)`, hours, days))
	ops := []client.Op{r.describe("events", "ts")}
	for day := range days {
		ops = append(ops, r.put("events", fmt.Sprint(day), fmt.Sprint("FROM events WHERE day = ", day), replicas...))
	}
	r.apply(ops...)
}

// toldToA is all that tenant a gets of a statement.
func (r *rig) toldToA(sql string) string {
	a := r.gateway.Ask(r.t.Context(), gateway.Statement{SQL: sql, MinVersion: r.version, Grant: tenantA})
	if a.Refusal != nil {
		return fmt.Sprint(a.Refusal.Reason, a.Refusal.Missing, a.Refusal.Message)
	}
	return fmt.Sprint(sqltest.AnswerOf(a.Columns, a.Rows).Rows, a.Segments, a.RuledOut)
}

func TestNoAnswerTellsATenantOfHiddenRowsTimes(t *testing.T) {
	r := emptyRig(t)
	var probes []string
	for _, during := range []string{"ts > '2024-04-05'", "ts < '2024-03-07'"} {
		probes = append(probes,
			"SELECT count(*) FROM events WHERE "+during,
			"EXPLAIN SELECT count(*) FROM events WHERE "+during,
			"SELECT count(*) FROM events WHERE tenant::BOOLEAN AND "+during,
			"SELECT count(*) FROM events WHERE error('x') AND "+during,
			"SELECT count(*) FROM events WHERE if(day IN (1, 22), error('x'), true) AND "+during,
			"SELECT count(*) FROM events WHERE if(day IN (1, 22), tenant, 'true')::BOOLEAN AND "+during,
			"SELECT count(*) FROM events e LEFT JOIN (SELECT error(region)::VARCHAR AS k FROM tenants) t ON e.tenant = t.k WHERE "+during,
			"SELECT count(*) FROM events e JOIN tenants t ON e.tenant = t.region::BOOLEAN::VARCHAR WHERE "+during)
	}
	for day := 20; day < 24; day++ {
		probes = append(probes, fmt.Sprintf("SELECT ts FROM events WHERE CASE WHEN day = %d THEN error('x') ELSE true END AND ts < '2024-04-03' ORDER BY ts DESC LIMIT 1", day))
	}
	told := map[string]string{}
	for _, hours := range []int{0, 120, -120} {
		r.putDays(24, hours, "a")
		for _, sql := range probes {
			if got := r.toldToA(sql); hours == 0 {
				told[sql] = got
			} else if got != told[sql] {
				t.Errorf("%s\ngives %s, and with hidden rows %d hours away %s", sql, told[sql], hours, got)
			}
		}
	}
}

func TestATenantsNewestAndOldestRowsNeedNoFarSegment(t *testing.T) {
	r := emptyRig(t)
	r.putDays(24, 5, "a")
	check := func(rests ...string) {
		for _, rest := range rests {
			sql := "SELECT ts FROM events WHERE tenant = 'a' AND day % 2 = 0 AND " + rest
			want, _ := sqltest.Plain(t.Context(), r.whole, sqltest.Query{SQL: sql})
			a := r.gateway.Ask(t.Context(), gateway.Statement{SQL: sql, MinVersion: r.version, Grant: tenantA, Now: time.Date(2024, 4, 3, 0, 0, 0, 0, time.UTC)})
			if got, err := answerOf(a); err != nil || sqltest.Compare(got, want, true) != nil {
				t.Errorf("%s\ngot %v, %v; want %v", sql, got.Rows, err, want.Rows)
			}
		}
	}
	check("true ORDER BY ts DESC LIMIT 99", "true ORDER BY ts LIMIT 2", "ts BETWEEN '2024-03-12 11:30' AND '2024-03-12 12:10' ORDER BY ts LIMIT 2")
	r.apply(r.put("events", "far", "SELECT 0::BIGINT AS day, unnest([TIMESTAMP '2023-01-01', TIMESTAMP '2023-12-01']) AS ts, 'b' AS tenant", "b"),
		r.put("events", "late", "SELECT 0::BIGINT AS day, TIMESTAMP '2023-12-30' AS ts, 'b' AS tenant", "a"))
	r.stop["b"]()
	check("true ORDER BY ts DESC LIMIT 1", "true ORDER BY ts DESC LIMIT 5", "ts < '2024-03-20 12:30' ORDER BY ts DESC LIMIT 1", "ts >= '2024-03-12' ORDER BY ts LIMIT 3")
	if got := r.toldToA("SELECT count(*) FROM events"); got != "incomplete<nil>some of the table's segments could not be read" {
		t.Errorf("with a server stopped, it is told %s", got)
	}
}

func TestATenantOverItsQuotaIsToldSo(t *testing.T) {
	r := newRig(t)
	r.apply(setTable("events", map[string]string{"client_quota_qps": "1"}))
	for range 200 {
		if got := r.toldToA("SELECT count(*) FROM events"); strings.HasPrefix(got, gateway.OverQuota) {
			if !strings.Contains(got, "client_quota_qps") {
				t.Error(got)
			}
			return
		}
	}
	t.Error("the quota refused nothing")
}

func TestARefusalForAMissingSegmentTellsATenantNothingOfItsTimes(t *testing.T) {
	r := emptyRig(t)
	r.putDays(1, 30, "b")
	r.apply(r.put("events", "near", "SELECT 0::BIGINT AS day, TIMESTAMP '2024-03-12' AS ts, 'a' AS tenant", "a"))
	const sql = "SELECT count(*) FROM events WHERE ts >= '2024-03-11'"
	if got := r.toldToA(sql); got != "[[1]] 0 0" {
		t.Fatalf("with every server it is told %s", got)
	}
	r.stop["b"]()
	if got := r.toldToA("SELECT count(*) FROM events WHERE ts >= '2024-03-12'"); got != "[[1]] 0 0" {
		t.Fatalf("of times that the stopped server lacks it is told %s", got)
	}
	testkit.KnownBug(t, "while a segment cannot be read, which ranges are refused tells a tenant its hidden rows' times", strings.HasPrefix(r.toldToA(sql), gateway.Incomplete))
}

func TestATenantCannotKeepDeletedRowsReadable(t *testing.T) {
	r := emptyRig(t)
	r.putDays(1, 0, "a")
	named := gateway.Statement{SQL: "SELECT count(*) FROM events", MinVersion: r.version, Version: r.version, Grant: tenantA}
	if got := r.firstValue(named); got != "1" {
		t.Fatalf("before the drop it counts %s", got)
	}
	r.apply(client.Op{Op: "drop", Segment: client.Segment{Table: "events", Name: "0"}})
	if got := r.valueFor(tenantA, named.SQL); got != "0" {
		t.Fatalf("after the drop it counts %s", got)
	}
	testkit.KnownBug(t, "any token may name a version, and so take a lease that keeps deleted rows readable", r.firstValue(named) == "1")
}

func TestGeneratedQueriesOfATenantAnswerAsOneDuckDBWithOnlyItsRows(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 0))
	r.exec("DELETE FROM events WHERE tenant IS NULL OR tenant NOT IN ('t1', 't2')")
	grant := &tenant.Grant{Client: "a", Tables: map[string]order.Filter{"events": {"tenant": {"t1", "t2"}}, "tenants": {}}}
	compared := 0
	for range 60 {
		q := sqltest.Generate(random)
		want, err := sqltest.Plain(t.Context(), r.whole, q)
		if err != nil {
			continue
		}
		got, err := answerOf(r.gateway.Ask(t.Context(), gateway.Statement{SQL: q.SQL, Zone: q.Zone, MinVersion: r.version, Grant: grant}))
		if compared++; err == nil {
			err = sqltest.Compare(got, want, q.Ordered)
		}
		if err != nil {
			t.Errorf("%s\n%v", q.SQL, err)
		}
	}
	if compared < 40 {
		t.Errorf("only %d of the queries are valid", compared)
	}
}
