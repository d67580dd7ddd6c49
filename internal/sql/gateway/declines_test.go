package gateway_test

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

func TestALargeScanThatServersDeclinedIsNotSentAgainUntilItsRowsChange(t *testing.T) {
	r := readingsRig(t)
	r.gateway.TakeAllAsLarge()
	r.gateway.KeepDeclines()
	toRouter := r.gateway.ToRouter()
	sent := &watcher{RoundTripper: toRouter.Transport, checks: toRouter.Transport}
	toRouter.Transport = sent
	const sql = "SELECT max(ts) FROM readings"
	expect := func(grant *tenant.Grant, plain string, scanned bool, scans int) {
		t.Helper()
		if r.expect(scanned, grant, sql, plain); sent.take("-- scan ") != scans {
			t.Errorf("it did not send %d scans", scans)
		}
	}

	r.exec("INSERT INTO readings (ts) VALUES ('infinity')")
	r.apply(r.put("readings", "new", "FROM readings WHERE id IS NULL", "b"))
	expect(tenant.Everything(), sql, false, 1)
	expect(tenant.Everything(), sql, false, 0)
	expect(&tenant.Grant{Tables: map[string]order.Filter{"readings": {"site": {"1"}}}}, sql+" WHERE site = 1", false, 1)

	r.exec("DELETE FROM readings WHERE id IS NULL")
	r.apply(client.Op{Op: "drop", Segment: client.Segment{Table: "readings", Name: "new"}})
	expect(tenant.Everything(), sql, true, 1)
}
