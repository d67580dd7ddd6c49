package sql

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnswersThatWaitForSlowClientsKeepToABudget(t *testing.T) {
	t.Parallel()
	gateway := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1, RouterFlags: []string{"--memory=512MiB"}}).Manifest().Gateways[0]
	const large = "SELECT repeat('x', 1000) FROM range(200000)" // Two fit, and three do not.
	unread := func() *http.Response {
		response := testkit.Must(http.Post(gateway.URL+"/v1/sql", "application/json", strings.NewReader(`{"sql":"`+large+`"}`)))
		t.Cleanup(func() { _ = response.Body.Close() })
		return response
	}
	open := func(conn *pgx.Conn) string {
		testkit.Must(conn.Exec(t.Context(), "BEGIN"))
		wire := conn.PgConn().Frontend()
		got := exchange(wire, "PortalSuspended", &pgproto3.Parse{Query: large}, &pgproto3.Bind{DestinationPortal: "a"}, &pgproto3.Execute{Portal: "a", MaxRows: 1})
		exchange(wire, "ReadyForQuery", &pgproto3.Sync{})
		return got[len(got)-1]
	}
	first, second, third := connect(t, gateway.Postgres), connect(t, gateway.Postgres), connect(t, gateway.Postgres)
	if a, b := open(first), open(second); a != "PortalSuspended" || b != a {
		t.Fatal(a, b)
	}
	if status, code := unread().StatusCode, open(third); status != http.StatusTooManyRequests || code == "PortalSuspended" {
		t.Fatalf("a third answer got %d and %s", status, code)
	}
	testkit.Must(third.Exec(t.Context(), "ROLLBACK"))
	expect(t, third, "[[7]]", "SELECT 7")

	// The room comes back when a transaction ends, and when a client of either kind hangs up.
	testkit.Must(first.Exec(t.Context(), "ROLLBACK"))
	slow := unread()
	if slow.StatusCode != http.StatusOK {
		t.Fatal(slow.Status)
	}
	_ = slow.Body.Close()
	_ = second.PgConn().Conn().Close()
	for _, conn := range []*pgx.Conn{first, third} {
		for end := time.Now().Add(time.Minute); open(conn) != "PortalSuspended"; testkit.Must(conn.Exec(t.Context(), "ROLLBACK")) {
			if time.Now().After(end) {
				t.Fatal("the room did not come back")
			}
		}
	}
}

func TestBusyHTTPClientsLeaveAGatewayRoomToWork(t *testing.T) {
	t.Parallel()
	few := cluster.NodeOptions{Wrapper: []string{"sh", "-c", `ulimit -n 512 && exec "$@"`, "sh"}}
	s := sceneOn(t, cluster.Options{Nodes: map[string]cluster.NodeOptions{"router": few}})
	s.write("t/a.parquet", "SELECT 7 AS n")
	s.sync("t")
	s.check("FROM t")
	var conns []*pgx.Conn
	for range 8 {
		conns = append(conns, connect(t, s.postgres()))
	}
	// Each is asked for its body, and never sends it.
	for admitted := true; admitted; {
		conn := testkit.Must(net.Dial("tcp", strings.TrimPrefix(s.cluster.Manifest().Gateways[0].URL, "http://")))
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = fmt.Fprintf(conn, "POST /v1/sql HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: 99\r\nExpect: 100-continue\r\n\r\n", conn.RemoteAddr())
		_, err := conn.Read(make([]byte, 100))
		admitted = err == nil
	}
	var group sync.WaitGroup
	for _, conn := range conns {
		group.Go(func() {
			for range 5 {
				expect(t, conn, "[[7]]", "FROM t")
			}
		})
	}
	group.Wait()
}
