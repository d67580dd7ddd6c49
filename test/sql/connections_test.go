package sql

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/internal/lab/cluster"
)

func TestIdleConnectionsLeaveAGatewayRoomToWork(t *testing.T) {
	t.Parallel()
	few := cluster.NodeOptions{Wrapper: []string{"sh", "-c", `ulimit -n 512 && exec "$@"`, "sh"}}
	s := sceneOn(t, cluster.Options{Nodes: map[string]cluster.NodeOptions{"router": few}})
	s.write("t/a.parquet", "SELECT 7 AS n")
	s.sync("t")
	first := connect(t, s.postgres())
	for {
		conn, err := pgx.Connect(t.Context(), s.postgres())
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == "53300" {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close(context.Background()) })
	}
	awaitProbe(t, s.cluster.Manifest().Gateways[0].URL+"/healthz", http.StatusOK)
	s.check("FROM t")
	expect(t, first, "[[7]]", "FROM t")
}

func TestPortalsThatAreBoundFirstKeepToTheLimitOfOpenResults(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1})
	wire := connect(t, c.Manifest().Gateways[0].Postgres).PgConn().Frontend()
	got := exchange(wire, "ReadyForQuery", &pgproto3.Parse{Query: "SELECT repeat('x', 10000) FROM range(7000)"},
		&pgproto3.Bind{DestinationPortal: "a"}, &pgproto3.Bind{DestinationPortal: "b"},
		&pgproto3.Execute{Portal: "a", MaxRows: 1}, &pgproto3.Execute{Portal: "a", MaxRows: 1}, &pgproto3.Execute{Portal: "b", MaxRows: 1}, &pgproto3.Sync{})
	if fmt.Sprint(got) != "[ParseComplete BindComplete BindComplete DataRow PortalSuspended DataRow PortalSuspended 54000]" {
		t.Errorf("got %s", got)
	}
}
