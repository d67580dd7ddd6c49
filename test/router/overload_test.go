package router_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
)

// neighbour is a query of a table with one segment, which no other table's load may hurt.
var neighbour = client.Query{Table: "neighbour"}

// withNeighbour starts a router with one loop, on a table of so many segments and the neighbour.
func withNeighbour(t *testing.T, n int, flags ...string) (*cluster.Cluster, []client.Segment) {
	list := segments("a-name-of-the-usual-length", n)
	for i := range list {
		list[i].Replicas = []string{fmt.Sprint("server-00", i%3), fmt.Sprint("server-00", 3+i%2)}
	}
	own := client.Segment{Table: neighbour.Table, Name: "s", Rows: 1, Replicas: []string{"server-005"}}
	return clustertest.Start(t, clustertest.Options{
		Stores: 1, Routers: 1, Placement: clustertest.Placement(t, append(slices.Clip(list), own)...),
		RouterFlags: append([]string{"--loops", "1", "--query-timeout", "2m"}, flags...),
	}), list
}

// send opens a connection and writes a request, and reads nothing.
func send(t *testing.T, c *cluster.Cluster, path, body string) (net.Conn, []byte) {
	t.Helper()
	router, err := url.Parse(c.Node("router:0").URL)
	clustertest.Must(t, err)
	conn, err := c.Network().Dial(t.Context(), netx.Routers, router.Host)
	clustertest.Must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", path, router.Host, len(body), body)
	_, err = conn.Write(request)
	clustertest.Must(t, err)
	return conn, request
}

// flood is clients that each send a query again the moment that they have any reply.
type flood struct {
	answered, refused atomic.Int64
	stop              func()
}

func startFlood(t *testing.T, c *cluster.Cluster, clients int, body string) *flood {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	f := &flood{stop: func() {
		cancel()
		running.Wait()
	}}
	t.Cleanup(f.stop)
	for range clients {
		conn, request := send(t, c, "/v1/query", body)
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		running.Go(func() {
			if err := f.repeat(conn, request); ctx.Err() == nil {
				t.Error(err)
			}
		})
	}
	return f
}

func (f *flood) repeat(conn net.Conn, request []byte) error {
	for in := bufio.NewReader(conn); ; {
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return err
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		switch {
		case err != nil:
			return err
		case response.StatusCode == http.StatusOK:
			f.answered.Add(1)
		case response.StatusCode == http.StatusTooManyRequests:
			f.refused.Add(1)
		default:
			return fmt.Errorf("%s %.300s", response.Status, body)
		}
		if _, err := conn.Write(request); err != nil {
			return err
		}
	}
}

func (f *flood) awaitRefusals(t *testing.T, n int64) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if got := f.refused.Load(); got < n {
			return fmt.Errorf("%d were refused, and %d answered", got, f.answered.Load())
		}
		return nil
	})
}

func TestAFloodOfCostlyQueriesIsRefusedAndNobodyElse(t *testing.T) {
	t.Parallel()
	c, list := withNeighbour(t, 10_000)
	f := startFlood(t, c, 600, `{"table":"events"}`)
	f.awaitRefusals(t, 1)
	refused, answered := f.refused.Load(), f.answered.Load()
	few := client.Query{Table: table, End: new(int64(5))}
	for n := 0; n < 100 || f.refused.Load() < refused+2000 || f.answered.Load() < answered+100; n++ {
		ask(t, c, neighbour).counts(t, 1)
		// The same table is open to another client, and to the same one at another priority.
		for _, other := range []client.Query{{Client: "reports"}, {Priority: client.High}} {
			few.Client, few.Priority = other.Client, other.Priority
			ask(t, c, few).covers(t, list[:5])
		}
	}
	f.stop()
	awaitNothingHeld(t, c)
	ask(t, c, everything).covers(t, list)
}

// The bound is one that a slower machine only makes easier.
func TestClientsThatRetryAtOnceCannotFillARouterWithRefusals(t *testing.T) {
	t.Parallel()
	const clients = 256
	c, _ := withNeighbour(t, 3)
	commit(t, c, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{"quota_qps": "1"}})
	began := time.Now()
	f := startFlood(t, c, clients, `{"table":"events"}`)
	f.awaitRefusals(t, 16*clients)
	ask(t, c, neighbour).counts(t, 1)
	// A thousand a second leave at once. Beyond those, a client gets its first, and one each 50 ms at most.
	refused := f.refused.Load()
	if most := 100 + clients + time.Since(began).Seconds()*(1000+20*clients); float64(refused) > most {
		t.Errorf("%d refusals in %v", refused, time.Since(began))
	}
}

func TestLargeQueriesThatWaitHoldUpNoOther(t *testing.T) {
	t.Parallel()
	c, list := withNeighbour(t, 13_000)
	const each = 5
	declare(t, c, "silent", func(_ uint64, _ []uint64, reply *scriptedReply) { reply.Silent = true })
	stuck := segments("s", 13_000, "silent")
	for i := range stuck {
		stuck[i].Table = "stuck"
	}
	for part := range slices.Chunk(stuck, 5000) {
		add(t, c, part)
	}
	padding := strings.Repeat(" ", 900<<10)
	for range each {
		send(t, c, "/v1/query", `{"table":"stuck"}`)
		send(t, c, "/v1/query", `{"table":"events","min_version":1000000}`)
	}
	awaitMetric(t, c, c.Node("router:0"), "tidemark_router_queries_in_flight", 2*each)
	ask(t, c, client.Query{Table: table, TimeoutMS: 20_000}).covers(t, list)

	// Together these bodies are more than the router reads at once.
	const bodies = 40
	for i := range bodies {
		send(t, c, "/v1/query", `{"table":"events","min_version":1000000`+padding+`}`)
		awaitMetric(t, c, c.Node("router:0"), "tidemark_router_queries_in_flight", float64(2*each+i+1))
	}
	if code, reply := postQuery(t, c, `{"table":"neighbour"`+padding+`}`); code != http.StatusOK {
		t.Errorf("got %d %s", code, reply)
	}
}

func TestATableWhoseServersAreSlowCannotTakeEveryPlaceInFlight(t *testing.T) {
	t.Parallel()
	c, _ := withNeighbour(t, 3, "--max-in-flight", "40")
	for _, server := range c.Nodes(cluster.Server)[:5] {
		server.Pause()
	}
	startFlood(t, c, 60, `{"table":"events"}`).awaitRefusals(t, 100)
	for range 50 {
		ask(t, c, neighbour).counts(t, 1)
	}
}

func TestAClientsQueriesUnderWayAreLimitedOverAllTables(t *testing.T) {
	t.Parallel()
	c, _ := withNeighbour(t, 1, "--max-client-in-flight", "1")
	conn, _ := send(t, c, "/v1/query", `{"table":"events","client":"acme","min_version":999999}`)
	for range 2 { // Queries that name no client have no such limit.
		send(t, c, "/v1/query", `{"table":"events","min_version":999999}`)
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if n := metric(t, c, "tidemark_router_queries_in_flight"); n != 3 {
			return fmt.Errorf("%v queries are under way", n)
		}
		return nil
	})
	own, other := neighbour, neighbour
	own.Client, other.Client = "acme", "zeta"
	for range 2 { // A refusal must free no place.
		if answer, err := c.Router(0).Query(t.Context(), own); answer.Reason != "overloaded" {
			t.Errorf("past its limit a client got %+v, %v", answer, err)
		}
		ask(t, c, other).counts(t, 1)
	}
	clustertest.Must(t, conn.Close())
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if answer, _ := c.Router(0).Query(t.Context(), own); answer.Status != client.Complete {
			return fmt.Errorf("after hanging up it got %+v", answer)
		}
		return nil
	})
}

func TestRoutesThatAreNeverReadFitTheBudgetAndStarveNobody(t *testing.T) {
	t.Parallel()
	// A route here is about 5 MB, which is more than a socket takes.
	const budget, clients = 48 << 20, 40
	c, list := withNeighbour(t, 150_000, "--query-memory", fmt.Sprint(budget))
	for range clients {
		send(t, c, "/v1/route", `{"table":"events"}`)
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if held := metric(t, c, "tidemark_router_query_memory_bytes"); held > budget*2/3 {
			t.Fatalf("one client holds %v bytes of %d", held, budget)
		}
		if n := metric(t, c, "tidemark_router_answers_total"); n < clients {
			return fmt.Errorf("%v answers", n)
		}
		return nil
	})
	if metric(t, c, `tidemark_router_overloads_total`) == 0 {
		t.Error("no route was refused")
	}

	whole := func(q client.Query) error {
		got := route(t, c, client.RouteQuery{Query: q})
		if got.err == nil && !slices.Equal(planned(got.Plan), names(list)) {
			t.Fatal("the route is not whole")
		}
		return got.err
	}
	clustertest.Must(t, whole(client.Query{Table: table, Client: "another"}))
	// A client that cannot be told from them gets its turn once they have been dropped.
	clustertest.Eventually(t, clustertest.Patience, func() error { return whole(everything) })
}

func TestARouterIsReadyOnceItHasTriedEveryServerThoughSomeAreSilent(t *testing.T) {
	t.Parallel()
	list := segments("s", 6, "server-000", "server-001")
	opts := clustertest.Options{Stores: 1, Routers: 1, Servers: 24, Placement: clustertest.Placement(t, list...), RouterFlags: []string{"--loops", "2"}}
	overBothTransports(t, opts, func(t *testing.T, c *cluster.Cluster) {
		for _, server := range c.Nodes(cluster.Server)[2:5] {
			server.Pause()
		}
		router := c.Node("router:0")
		router.Kill()
		clustertest.Must(t, router.Start())
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			if status, _ := router.Status(t.Context()); status.Ready {
				break
			}
			if time.Since(began) > clustertest.Patience {
				t.Fatal("the router is not ready")
			}
		}
		if dials := metric(t, c, "tidemark_router_dials_total"); dials < 2*21 {
			t.Errorf("ready after %v dials, with 2 loops and 21 sound servers", dials)
		}
		ask(t, c, everything).covers(t, list)
	})
}
