package sql

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/testkit"
)

const largeAnswer = "SELECT repeat('x', 1000) FROM range(200000)" // Two fit in 512 MiB, and three do not.

// openLarge fetches one row in a new transaction, and returns the last reply.
func openLarge(t *testing.T, conn *pgx.Conn) string {
	testkit.Must(conn.Exec(t.Context(), "BEGIN"))
	wire := conn.PgConn().Frontend()
	got := exchange(wire, "PortalSuspended", &pgproto3.Parse{Query: largeAnswer}, &pgproto3.Bind{DestinationPortal: "a"}, &pgproto3.Execute{Portal: "a", MaxRows: 1}, &pgproto3.Flush{})
	exchange(wire, "ReadyForQuery", &pgproto3.Sync{})
	return got[len(got)-1]
}

func TestAResultThatCanNoLongerBeReadGivesBackItsRoom(t *testing.T) {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key")
	makeToken(t, key, "first", "--table", "*")
	flags := []string{"--memory=512MiB", "--token-keys=" + key + ".pub"}
	gateway := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1, RouterFlags: flags}).Manifest().Gateways[0]
	as := func(client, life string) *pgx.Conn {
		address := testkit.Must(url.Parse(gateway.Postgres))
		address.User = url.UserPassword(client, makeToken(t, key, client, "--table", "*", "--valid-for", life))
		return connect(t, address.String())
	}
	mustOpen := func(conn *pgx.Conn, when string) {
		if got := openLarge(t, conn); got != "PortalSuspended" {
			t.Fatalf("%s: %s", when, got)
		}
	}
	// A tenant has room for one.
	conn := as("a", "1h")
	mustOpen(conn, "at first")
	for _, sql := range []string{"SELECT no_such_column", "COMMIT; BEGIN"} {
		_, _ = conn.PgConn().Exec(t.Context(), sql).ReadAll()
		conn = as("a", "1h")
		mustOpen(conn, "after "+sql)
	}
	brief, last := as("b", "15s"), as("c", "1h")
	mustOpen(brief, "for a second tenant")
	for end := time.Now().Add(time.Minute); openLarge(t, last) != "PortalSuspended"; time.Sleep(time.Second) {
		if testkit.Must(last.Exec(t.Context(), "ROLLBACK")); time.Now().After(end) {
			t.Fatal("an expired token keeps its room")
		}
	}
	expect(t, brief, "28000", "SELECT 1", pgx.QueryExecModeSimpleProtocol)
}

func TestAnswersThatWaitForSlowClientsKeepToABudget(t *testing.T) {
	t.Parallel()
	gateway := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1, RouterFlags: []string{"--memory=512MiB"}}).Manifest().Gateways[0]
	unread := func() *http.Response {
		response := testkit.Must(http.Post(gateway.URL+"/v1/sql", "application/json", strings.NewReader(`{"sql":"`+largeAnswer+`"}`)))
		t.Cleanup(func() { _ = response.Body.Close() })
		return response
	}
	open := func(conn *pgx.Conn) string { return openLarge(t, conn) }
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
