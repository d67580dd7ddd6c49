package gateway_test

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

// valueFor returns a statement's one value, or the reason for its refusal.
func (r *rig) valueFor(grant *tenant.Grant, sql string) string {
	a := r.gateway.Ask(r.t.Context(), gateway.Statement{SQL: sql, MinVersion: r.version, Grant: grant})
	if a.Refusal != nil {
		return a.Refusal.Reason
	}
	return *a.Rows[0][0]
}

func setTable(table string, settings map[string]string) client.Op {
	return client.Op{Op: "table", Segment: client.Segment{Table: table}, Settings: settings}
}

func TestAFilterHoldsUnderEachNameOfItsRows(t *testing.T) {
	r := newRig(t)
	r.apply(r.put("clicks", "all", "FROM events LIMIT 50", servers...), setTable("clicks", r.describe("events", "ts").Settings))
	r.apply(setTable("visits", map[string]string{"history_table": "events", "live_table": "clicks", "handover": "segments"}))
	type tables = map[string]order.Filter
	only := func(tenants ...string) order.Filter { return order.Filter{"tenant": tenants} }
	for _, c := range []struct {
		token      tables
		read, want string
	}{
		{tables{"events": only("t1"), "clicks": only("t1"), "*": {}}, "visits", "t1"},
		{tables{"events": only("t1"), "visits": {}}, "visits", "t1"},
		{tables{"events": only("t1", "t2"), "visits": only("t2", "t3")}, "visits", "t2"},
		{tables{"events": only("t1"), "visits": only("t2")}, "visits", gateway.UnknownTable},
		{tables{"events": only("t1"), "clicks": only("t1")}, "visits", gateway.UnknownTable},
		{tables{"visits": only("t1")}, "visits", "t1"},
		{tables{"visits": only("t1")}, "events", gateway.UnknownTable},
		{tables{"visits": only("t1"), "*": {}}, "events", "t1"},
		{tables{"visits": only("t1"), "events": only("t2")}, "events", "t2"},
	} {
		sql := "SELECT string_agg(DISTINCT tenant ORDER BY tenant) FROM " + c.read
		if got := r.valueFor(&tenant.Grant{Client: "a", Tables: c.token}, sql); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestATableThatServersJoinCountsAgainstItsQuota(t *testing.T) {
	r := newRig(t)
	r.apply(setTable("tenants", map[string]string{"client_quota_qps": "0.001"}))
	for i, c := range [][2]string{{"a", "true"}, {"a", gateway.OverQuota}, {"b", "true"}} {
		grant := tenant.Everything()
		grant.Client = c[0]
		if got := r.valueFor(grant, "SELECT count(*) > 0 FROM events JOIN tenants USING (tenant)"); got != c[1] {
			t.Errorf("statement %d, of client %s: got %s, want %s", i+1, c[0], got, c[1])
		}
	}
}
