package gateway_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

// again asks a statement with each value in place of its @. The last must be scanned or not, as is said.
func (r *rig) again(scanned bool, grant *tenant.Grant, template string, values ...string) {
	r.t.Helper()
	for i, value := range values {
		sql := strings.ReplaceAll(template, "@", value)
		r.expect(scanned && i > 0, grant, sql, sql)
	}
}

// Every column here is small enough for a statement to wait for its decoding, so no step depends on time.
func TestAStatementThatComesAgainIsAnsweredFromSelections(t *testing.T) {
	r := readingsRig(t)
	for template, scanned := range map[string]bool{
		"SELECT site, ok, count(*), sum(price), max(ts) FROM readings WHERE id > @ GROUP BY ROLLUP (site, ok)":                                    true,
		"SELECT page, count(*) FROM readings WHERE id < @00 AND name IN (SELECT name FROM readings WHERE site = @ AND id > 2900) GROUP BY 1":      true,
		"SELECT count(*) FROM readings r WHERE site = @ AND NOT EXISTS (SELECT 1 FROM sites s WHERE s.site = r.site + 1 AND s.rank > @ AND r.ok)": true,
		"SELECT count(*), count(r.id), count(s.site) FROM readings r FULL JOIN sites s ON r.id = s.rank WHERE r.id IS NULL OR r.id > @":           true,
		"SELECT s.region, mode(r.ok ORDER BY r.id) FROM sites s LEFT JOIN readings r USING (site) WHERE r.id > @ AND s.rank <> @ GROUP BY 1":      true,
		"SELECT 1, count(*) FROM readings WHERE id > @0000 UNION ALL SELECT 2, count(*) FROM readings WHERE id < 9":                               true,
		"SELECT s, upper(region) FROM sites s WHERE rank > @":                                                                                     true,
		"SELECT id AS site, upper(page) FROM readings WHERE site = @ AND id < 40":                                                                 true,
		"SELECT seen, due, huge, lag(id) OVER (ORDER BY id) FROM readings WHERE id BETWEEN @0 AND @9":                                             true,
		// This one's answer is too long, and the next reads fewer segments by its subquery.
		"SELECT id, repeat('x', 3000) FROM readings WHERE id > @":                                          false,
		"SELECT mode(id ORDER BY id) FROM events WHERE ts > (SELECT min(seen) FROM readings WHERE id > @)": false,
	} {
		r.again(scanned, tenant.Everything(), template, "1", "2", "4")
	}

	// The plan that another client taught shows this one only its own rows.
	filtered := &tenant.Grant{Tables: map[string]order.Filter{"readings": {"site": {"1", "4"}}}}
	const rollup = "SELECT site, ok, count(*), sum(price), max(ts) FROM readings WHERE id > 7 GROUP BY ROLLUP (site, ok)"
	r.expect(true, filtered, rollup, strings.Replace(rollup, "WHERE", "WHERE site IN (1, 4) AND", 1))
	a := r.gateway.Ask(t.Context(), gateway.Statement{SQL: rollup, Grant: &tenant.Grant{Tables: map[string]order.Filter{"sites": nil}}})
	if a.Refusal == nil || a.Refusal.Reason != gateway.UnknownTable {
		t.Errorf("a client that lacks the table got %+v", a)
	}

	// A value that fails is refused as the usual plan refuses it, and the next is answered.
	const failing = "SELECT mode(id ORDER BY id), max(name::INTEGER) FROM readings WHERE id > @"
	r.again(true, tenant.Everything(), failing, "5000", "6000")
	if _, err := r.ask(sqltest.Query{SQL: strings.ReplaceAll(failing, "@", "1")}); err == nil || !strings.Contains(err.Error(), "Could not convert") {
		t.Errorf("a text that is no number got %v", err)
	}

	r.exec("ALTER TABLE readings ALTER price TYPE DECIMAL(12, 4)")
	r.apply(r.describe("readings", ""))
	r.expect(true, tenant.Everything(), rollup, rollup)

	// A client with a filter has its rows counted first, as any has in a large table.
	r.gateway.SelectAtMost(100)
	r.expect(false, filtered, rollup, strings.Replace(rollup, "WHERE", "WHERE site IN (1, 4) AND", 1))
	few := strings.Replace(rollup, "id > 7", "id > 2950", 1)
	r.expect(true, filtered, few, strings.Replace(few, "WHERE", "WHERE site IN (1, 4) AND", 1))
}
