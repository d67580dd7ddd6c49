package gateway_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestStatementsCanBeExplainedTimedAndCancelled(t *testing.T) {
	t.Parallel()
	r := newSerialRig(t, func(cfg *gateway.Config) { cfg.Router.SlowAfter = time.Nanosecond })
	router := client.Router{URL: testkit.Must(cli.ConnectedRouters(t.Context(), r.cluster.Store()))[0]}
	ask := func(sql string, grant *tenant.Grant) gateway.Answer {
		return r.gateway.Ask(t.Context(), gateway.Statement{SQL: sql, Grant: grant, MinVersion: r.version})
	}
	explain := func(sql string, grant *tenant.Grant) (text string) {
		a := ask("/* a tool's note */ explain "+sql, grant)
		if a.Refusal != nil {
			return a.Refusal.Reason
		}
		for row := range a.Rows.All() {
			text += string(row[0]) + "\n"
		}
		return text
	}

	const days = "SELECT count(*) FROM events WHERE ts >= '2024-03-08' AND ts < '2024-03-10'"
	for sql, want := range map[string]string{
		days:                `Part 1: reads 2 segments of "events" on `,
		days + " ":          "pruned 4 by time or key and 0 by bounds",
		join:                `servers join all of "tenants"`,
		"SELECT 1":          "It reads no table",
		"ANALYZE SELECT 1":  gateway.Unsupported,
		"FROM none":         gateway.UnknownTable,
		"EXPLAIN SELECT 1":  gateway.Unsupported,
		"DROP TABLE events": gateway.Unsupported,
	} {
		if got := explain(sql, tenant.Everything()); !strings.Contains(got, want) {
			t.Errorf("EXPLAIN %s gives %q, and should have %q", sql, got, want)
		}
	}
	// What it says must be what a run reads, also where a subquery is answered first, but for what only its answer prunes.
	for where, prunes := range map[string]bool{"ms >= (SELECT max(ms) - 3 FROM events)": false, "ts >= (SELECT max(ts) - INTERVAL 3 DAYS FROM events)": true} {
		sql, said := "SELECT count(*) FROM events WHERE "+where, 0
		text := explain(sql, tenant.Everything())
		for _, match := range regexp.MustCompile(`reads (\d+)`).FindAllStringSubmatch(text, -1) {
			said += testkit.Must(strconv.Atoi(match[1]))
		}
		if a := ask(sql, tenant.Everything()); a.Refusal != nil || said != 12 || a.Segments > said || a.Segments < said != prunes || !strings.Contains(text, "may prune more") {
			t.Errorf("EXPLAIN gives %q, and a run reads %d and rules out %d", text, a.Segments, a.RuledOut)
		}
	}
	some := &tenant.Grant{Client: "acme", Tables: map[string]order.Filter{"events": {"page": {"/"}}}}
	if got := explain(days, some); !strings.Contains(got, "reads the token's rows") || strings.Contains(got, "segment") || strings.Contains(got, "pruned") || explain(join, some) != gateway.UnknownTable {
		t.Errorf("a tenant that sees some rows of one table is told %q, and of a join %q", got, explain(join, some))
	}

	a := ask(days, some)
	slow := testkit.Must(router.Queries(t.Context(), a.RequestID)).Slow
	if len(slow) < 2 || slow[0].Statement == nil || slow[0].Statement.Servers == 0 || slow[0].Client != "acme" || slow[1].Timings.Server == "" {
		t.Errorf("the records of a statement and its part are %+v", slow)
	}
	if _, reply := r.post(`{"sql":"SELECT 1","timings":true}`); !strings.Contains(reply, `"request_id":"`) || !strings.Contains(reply, `"timings":{"total_us":`) {
		t.Errorf("the reply is %s", reply)
	}

	answered := make(chan gateway.Answer)
	runEndlessly := func(ctx context.Context) (id string) {
		go func() {
			answered <- r.gateway.Ask(ctx, gateway.Statement{SQL: "SELECT sum(hash(range)) FROM range(99999999999999)", Grant: tenant.Everything(), MinVersion: r.version})
		}()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			running := slices.DeleteFunc(testkit.Must(router.Queries(t.Context(), "")).Running, func(q client.QueryRecord) bool { return q.Statement == nil })
			if len(running) != 1 || running[0].Doing != "planning" {
				return fmt.Errorf("running: %+v", running)
			}
			id = running[0].RequestID
			return nil
		})
		return id
	}
	id := runEndlessly(t.Context())
	if _, err := (&client.Router{URL: r.gateway.URL()}).Cancel(t.Context(), id); err == nil || !strings.Contains(err.Error(), "takes no tokens") {
		t.Errorf("a cancel on the SQL port of a gateway with no tokens got %v", err)
	}
	if !testkit.Must(router.Cancel(t.Context(), id)) {
		t.Error("the statement was not found")
	}
	if a := <-answered; a.Refusal == nil || a.Refusal.Reason != gateway.Cancelled || a.RequestID != id {
		t.Errorf("the cancelled statement %s got %+v", id, a)
	}

	// A cancel that comes as the work ends was reported as done, so the answer must not be complete.
	late := r.gateway.Watched(t.Context(), func(id string) gateway.Answer {
		a := ask(days, tenant.Everything())
		if !testkit.Must(router.Cancel(t.Context(), id)) {
			t.Error("the ending statement was not found")
		}
		return a
	})
	if late.Refusal == nil || late.Refusal.Reason != gateway.Cancelled || late.Rows.Len() > 0 {
		t.Errorf("a statement that was cancelled as it ended got %+v", late)
	}

	ctx, giveUp := context.WithCancel(t.Context())
	id = runEndlessly(ctx)
	giveUp()
	<-answered
	if slow := testkit.Must(router.Queries(t.Context(), id)).Slow; len(slow) != 1 || slow[0].Reason != gateway.Cancelled {
		t.Errorf("the records of a statement that its client cancelled are %+v", slow)
	}
}

func TestExplainCountsBothHalvesOfAHybridTable(t *testing.T) {
	r := hybridRig(t)
	const sql = "SELECT count(*) FROM visits"
	read := r.gateway.Ask(t.Context(), r.statement(overHTTP, sql)).Segments
	got := r.firstValue(r.statement(overHTTP, "EXPLAIN "+sql))
	if read < 2 || !strings.Contains(got, fmt.Sprintf("reads %d segments", read)) || !strings.Contains(got, "pruned 0 by time") || strings.Contains(got, "0 servers") {
		t.Errorf("it reads %d segments, and says: %s", read, got)
	}
}
