package gateway_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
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
		return r.gateway.Ask(t.Context(), gateway.Statement{SQL: "SELECT count(*) FROM events WHERE id < 5", MinVersion: r.version, Grant: grant})
	}
	for deadline := time.Now().Add(20 * time.Second); ask(tenant.Everything()).RuledOut == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no bounds were measured")
		}
	}
	a := ask(&tenant.Grant{Client: "a", Tables: map[string]order.Filter{"visits": {"tenant": {"t1"}}, "*": {}}})
	if a.Refusal != nil || a.RuledOut != 0 {
		t.Errorf("%d segments were ruled out by rows that it may not see; refusal: %v", a.RuledOut, a.Refusal)
	}
}

// A tenant has two rows in each day's segment. It tries each limit, before and after others' rows come.
func TestTheNewestRowsTellATenantNothingOfHowManyAreHidden(t *testing.T) {
	r := newRig(t)
	grant := &tenant.Grant{Client: "a", Tables: map[string]order.Filter{"events": {"tenant": {"a"}}}}
	read := func(hidden int) (segments []int) {
		r.exec(fmt.Sprintf(`CREATE OR REPLACE TABLE events AS SELECT TIMESTAMP '2024-03-01' + to_days(day) AS ts, if(n < 2, 'a', 'b') AS tenant
			FROM range(24) a(day), range(%d) b(n)`, 2+hidden))
		ops := []client.Op{r.describe("events", "ts")}
		for day := 1; day <= 24; day++ {
			ops = append(ops, r.put("events", fmt.Sprint(day), fmt.Sprint("FROM events WHERE day(ts) = ", day), "a"))
		}
		r.apply(ops...)
		for limit := 1; limit <= 6; limit++ {
			a := r.gateway.Ask(t.Context(), gateway.Statement{SQL: fmt.Sprint("FROM events ORDER BY ts DESC LIMIT ", limit), MinVersion: r.version, Grant: grant})
			if a.Refusal != nil || a.Rows.Len() != limit || limit == 1 && a.RuledOut == 0 {
				t.Fatalf("a limit of %d gave %d rows, and left %d segments unread: %v", limit, a.Rows.Len(), a.RuledOut, a.Refusal)
			}
			segments = append(segments, a.Segments)
		}
		return segments
	}
	if alone, shared := read(0), read(3); !slices.Equal(alone, shared) {
		t.Errorf("it read %v segments alone, and %v beside hidden rows", alone, shared)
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
