package gateway_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/router"
)

func TestAFilterUnderAnotherNameSkipsNothingByBounds(t *testing.T) {
	r := hybridRig(t)
	r.apply(setTable("events", map[string]string{"bounds": "id"}))
	ask := func(grant *tenant.Grant) gateway.Answer {
		return r.gateway.Ask(t.Context(), gateway.Statement{SQL: "SELECT count(*) FROM events WHERE id < -5", MinVersion: r.version, Grant: grant})
	}
	for deadline := time.Now().Add(20 * time.Second); ask(tenant.Everything()).RuledOut < 6; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no bounds were measured")
		}
	}
	// Bounds rule out every segment, so this fails only if those are read all the same.
	const sql = "SELECT count(*) FROM events WHERE id < -5"
	r.stop["a"]()
	r.stop["b"]()
	filtered := &tenant.Grant{Client: "a", Tables: map[string]order.Filter{"visits": {"tenant": {"t1"}}, "*": {}}}
	if all, some := r.valueFor(tenant.Everything(), sql), r.valueFor(filtered, sql); all != "0" || some != gateway.Incomplete {
		t.Errorf("with every row the count is %s, and with a filter %s", all, some)
	}
}

func TestAScanKeepsToAFilterOnAGatewayThatFollowsOnlyAHalf(t *testing.T) {
	r := hybridRig(t)
	const sql = "SELECT count(*) FROM events"
	want := r.valueFor(tenant.Everything(), sql+" WHERE tenant = 't1'")
	r.gateway = testkit.Must(gateway.New(t.Context(), gateway.Config{
		Router: router.Config{
			Name: "narrow", Identity: r.cluster.Identity(), Stores: cluster.URLs(r.cluster.Manifest().Stores), Tables: []string{"events"},
			Listen: "127.0.0.1:0", Loops: 1, DrainDelay: -1, Logger: slog.New(slog.DiscardHandler),
		},
		Listen: "127.0.0.1:0", Memory: 1 << 30, Timeout: time.Minute, MaxStatements: 8,
	}))
	r.start(func(ctx context.Context) error { return r.gateway.Run(ctx) })
	clustertest.Eventually(t, clustertest.Patience, func() error {
		_, err := r.ask(sqltest.Query{SQL: sql})
		return err
	})
	grant := &tenant.Grant{Client: "a", Tables: map[string]order.Filter{"visits": {"tenant": {"t1"}}, "*": {}}}
	a := r.gateway.Ask(t.Context(), gateway.Statement{SQL: sql, Grant: grant})
	if got := r.valueFor(grant, sql); got != want || !a.Scanned {
		t.Errorf("got %s, want %s; scanned: %v", got, want, a.Scanned)
	}
}
