package router_test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func at(version uint64, q client.Query) client.Query {
	q.Version, q.TimeoutMS = version, clustertest.Patience.Milliseconds()
	return q
}

// nameCurrent leases the router's version, and returns it.
func nameCurrent(t *testing.T, c *cluster.Cluster) (version uint64) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		r := ask(t, c, at(client.CurrentVersion, client.Query{Table: "absent"}))
		if r.Reason != "unknown_table" || !r.Named {
			return fmt.Errorf("%+v", r)
		}
		version = *r.Version
		return nil
	})
	return version
}

func addRouter(t *testing.T, c *cluster.Cluster, flags ...string) *cluster.Node {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	late := testkit.Must(c.Add(cluster.Router, "late"))
	late.Configure(func(o *cluster.NodeOptions) { o.Flags = flags })
	clustertest.Must(t, late.Start())
	clustertest.Must(t, late.WaitReady(ctx))
	return late
}

func TestPagesOfANamedVersionAgreeOnEveryRouterUnderReplacesAndMoves(t *testing.T) {
	t.Parallel()
	const pages, perPage = 8, 4
	list := segments("old", pages*perPage, "server-000")
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 2, Servers: 2, Placement: clustertest.Placement(t, list...), StoreFlags: []string{"--grace=500ms"}})
	version := nameCurrent(t, c)
	readPage := func(router, page int) {
		t.Helper()
		q := at(version, client.Query{Table: table, Start: new(int64(page * perPage)), End: new(int64((page + 1) * perPage)), Explain: true})
		answer, err := c.Router(router).Query(t.Context(), q)
		r := result{answer, err}.covers(t, list[page*perPage:][:perPage])
		if *r.Version != version || !r.Named || len(r.Plan) != 1 || r.Plan["server-000"] == nil {
			t.Fatalf("page %d of version %d: %+v", page, version, r.Answer)
		}
	}
	for page := range pages {
		some := list[page*perPage:][:perPage]
		merged := client.Segment{Name: fmt.Sprint("merged-", page), Start: some[0].Start, End: some[2].End, Rows: 3, Replicas: []string{"server-001"}}
		commit(t, c, client.Op{Op: client.OpReplace, Segment: client.Segment{Table: table}, Drop: names(some[:3]), Add: []client.Segment{merged}})
		commit(t, c, client.Op{Op: client.OpMove, Segment: client.Segment{Table: table, Name: some[3].Name}, From: "server-000", To: "server-001"})
		readPage(page%2, page)
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if n := clustertest.Metric(t, c, c.Node("store:0"), "tidemark_roster_unloads_refused_total"); n < float64(2*len(list)) {
			return fmt.Errorf("%v unloads have been put off", n)
		}
		return nil
	})

	late := addRouter(t, c, "--tables", table)
	for page := range 3 * pages {
		readPage(page/pages, page%pages)
	}
	if r := ask(t, c, at(0, everything)); r.Segments != 2*pages || r.Named || *r.Version <= version {
		t.Errorf("a plain query after those: %+v", r)
	}
	out, err := exec.CommandContext(t.Context(), c.Binary(), "query", "--routers", late.URL, table, "--version", fmt.Sprint(version)).CombinedOutput()
	if text := string(out); err != nil || !strings.Contains(text, "32 segments") || !strings.Contains(text, "was named") {
		t.Errorf("the command: %v\n%s", err, out)
	}
	ask(t, c, at(1, everything)).refused(t, http.StatusGone, "version_gone")
}

func TestANamedVersionHasItsOwnHybridTableAndReadsNoGrowingSegment(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 1})
	growing := client.Segment{Table: "live", Name: "g", Growing: true, Partition: new(int32(1)), Replicas: []string{"server-000"}}
	commit(t, c, span("history", 0, 100, "server-000"), span("live", 100, 200, "server-000"))
	commit(t, c, setTable("both", map[string]string{"history_table": "history", "live_table": "live", "handover": "segments"}))
	sealed := nameCurrent(t, c)
	commit(t, c, client.Op{Op: client.OpAdd, Segment: growing})
	version := nameCurrent(t, c)
	dropped := testkit.Must(c.Store().Apply(t.Context(), client.Change{Force: true, Ops: []client.Op{{Op: client.OpDropTable, Segment: client.Segment{Table: "both"}}}}))
	clustertest.Must(t, c.WaitVersion(t.Context(), dropped))
	addRouter(t, c)

	for i := range 2 {
		answer, err := c.Router(i).Query(t.Context(), at(sealed, client.Query{Table: "both"}))
		if err != nil || answer.Segments != 2 || len(answer.Halves) != 2 {
			t.Errorf("router %d read the halves as %+v, %v", i, answer, err)
		}
		answer, err = c.Router(i).Query(t.Context(), at(version, client.Query{Table: "both", AllowPartial: true}))
		result{answer, err}.refused(t, http.StatusUnprocessableEntity, "growing")
		// A late row can have any time, so only a partition rules a stream out.
		answer, err = c.Router(i).Query(t.Context(), at(version, client.Query{Table: "both", End: new(int64(50))}))
		result{answer, err}.refused(t, http.StatusUnprocessableEntity, "growing")
		answer, err = c.Router(i).Query(t.Context(), at(version, client.Query{Table: "both", Partitions: []int32{0}}))
		if err != nil || answer.Segments != 2 || !answer.Named {
			t.Errorf("router %d read the partition with no stream as %+v, %v", i, answer, err)
		}
	}
}

func TestQueriesShareARunOnlyWithThoseThatNameTheSameVersion(t *testing.T) {
	s := newTurnstile(t, false)
	version := nameCurrent(t, s.Cluster)
	later := commit(t, s.Cluster, client.Op{Op: client.OpServer, Server: "y", State: client.Down})
	first := s.send(t.Context(), 1, at(version, panel))
	s.await(1)
	joiner := s.send(t.Context(), 1, at(version, panel))
	s.inFlight(2)
	plain := s.send(t.Context(), 1, at(0, panel))
	s.await(2)
	s.pass(1)
	s.pass(2)
	s.from(1, first)
	if r := s.from(1, joiner); !r.Shared || !r.Named || *r.Version != version {
		t.Errorf("the second to name version %d: %+v", version, r.Answer)
	}
	if r := s.from(2, plain); r.Named || *r.Version < later {
		t.Errorf("a plain query after version %d: %+v", later, r.Answer)
	}
}

func TestAVersionPastTheCapOnDiskIsRefusedAndItsCopiesGo(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 1, StoreFlags: []string{"--grace=500ms", "--version-lease-bytes=1000000"}})
	large, small := span("large", 0, 1, "server-000"), span("small", 0, 1, "server-000")
	large.Bytes = 2_000_000
	commit(t, c, large, small, span("large", 1, 2, "server-000"), span("small", 1, 2, "server-000"))
	version := nameCurrent(t, c)
	drop := func(table string) client.Op {
		return client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "s0"}}
	}
	commit(t, c, drop("large"), drop("small"))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		unloads := clustertest.Metric(t, c, c.Node("store:0"), "tidemark_roster_unloads_total")
		if r := ask(t, c, at(version, client.Query{Table: "large", AllowPartial: true})); r.Reason != "version_gone" || unloads != 1 {
			return fmt.Errorf("after %v unloads: %+v", unloads, r)
		}
		return nil
	})
	if r := ask(t, c, at(version, client.Query{Table: "small"})); r.Status != client.Complete || r.Segments != 2 {
		t.Errorf("the table within the cap: %+v", r)
	}
}
