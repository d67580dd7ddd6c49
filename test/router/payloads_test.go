package router_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// stubRow is a row of a stub's result.
type stubRow struct {
	Bucket, Segments, Rows int
	Payload                json.RawMessage
	Pad                    string
}

func decode[T any](t *testing.T, text []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(text, &value); err != nil {
		t.Fatalf("%v: %.300s", err, text)
	}
	return value
}

func withPayload(format string, args ...any) client.Query {
	return client.Query{Table: table, Payload: fmt.Appendf(nil, format, args...), TimeoutMS: clustertest.Patience.Milliseconds()}
}

// postQuery sends a body as it is, where the client would compact it.
func postQuery(t *testing.T, c *cluster.Cluster, body string) (int, []byte) {
	t.Helper()
	response, err := c.HTTP().Post(c.Node("router:0").URL+"/v1/query", "application/json", strings.NewReader(body))
	clustertest.Must(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	clustertest.Must(t, err)
	return response.StatusCode, reply
}

func awaitMetric(t *testing.T, c *cluster.Cluster, node *cluster.Node, series string, want float64) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if got := clustertest.Metric(t, c, node, series); got != want {
			return fmt.Errorf("%s of %s is %v, want %v", series, node.Name, got, want)
		}
		return nil
	})
}

// awaitNothingHeld checks that the router has let go of every query, and of their memory.
func awaitNothingHeld(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	awaitMetric(t, c, c.Node("router:0"), "tidemark_router_queries_in_flight", 0)
	awaitMetric(t, c, c.Node("router:0"), "tidemark_router_query_memory_bytes", 0)
}

// onThreeServers has 30 segments, and each server the only replica of ten.
var onThreeServers = slices.Concat(segments("a", 10, "server-000"), segments("b", 10, "server-001"), segments("c", 10, "server-002"))

func overThreeServers(t *testing.T, test func(*testing.T, *cluster.Cluster)) {
	t.Parallel()
	overBothTransports(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, onThreeServers...)}, func(t *testing.T, c *cluster.Cluster) {
		test(t, c)
		awaitNothingHeld(t, c)
	})
}

func TestAPayloadReachesEveryServerUnchanged(t *testing.T) {
	overThreeServers(t, func(t *testing.T, c *cluster.Cluster) {
		const odd = "{ \"echo\" : true,\n\t\"n\": 1.50e+400, \"big\": 18446744073709551617, \"s\": \"\\u00e9é<\\/>\", \"s\": \"%s\" }"
		for _, size := range []int{200, 17 << 10, datawire.MaxPayload} {
			payload := fmt.Sprintf(odd, strings.Repeat("x", size-len(odd)+len("%s")))
			code, reply := postQuery(t, c, `{"table":"events","timeout_ms":120000,"payload": `+payload+` }`)
			if n := bytes.Count(reply, []byte(`"payload":`+payload+`}`)); code != http.StatusOK || n != 3 {
				t.Errorf("%d servers of 3 echoed a payload of %d bytes: %d %.300s", n, len(payload), code, reply)
			}
		}
		code, reply := postQuery(t, c, `{"table":"events","payload":"`+strings.Repeat("x", datawire.MaxPayload-1)+`"}`)
		if code != http.StatusRequestEntityTooLarge || !bytes.Contains(reply, []byte("payload is over the limit of 1048576 bytes")) {
			t.Errorf("a payload one byte too long got %d %s", code, reply)
		}
	})
}

func TestResultsAreListedOrMerged(t *testing.T) {
	overThreeServers(t, func(t *testing.T, c *cluster.Cluster) {
		// The first is merged on the loop, and the second beside it.
		for _, buckets := range []int{4, 5000} {
			q := withPayload(`{"buckets":%d}`, buckets)
			listed := ask(t, c, q).covers(t, onThreeServers)
			if len(listed.Results) != 3 || listed.Result != nil {
				t.Fatalf("got %d results, and the result %.100s", len(listed.Results), listed.Result)
			}
			want, total := make([]int, buckets), 0
			for _, result := range listed.Results {
				for _, row := range decode[[]stubRow](t, result) {
					want[row.Bucket] += row.Rows
					total += row.Rows
				}
			}

			q.Merge = &client.Merge{By: []string{"bucket"}, Sum: []string{"rows"}}
			merged := ask(t, c, q).covers(t, onThreeServers)
			rows, got := decode[[]stubRow](t, merged.Result), make([]int, buckets)
			for _, row := range rows {
				got[row.Bucket] = row.Rows
			}
			if total != len(onThreeServers) || len(rows) != buckets || !slices.Equal(got, want) || merged.Results != nil {
				t.Errorf("%d buckets with %d rows in all were merged as %.300s", buckets, total, merged.Result)
			}
		}

		nothing := withPayload(`{}`)
		nothing.Start = new(int64(1000))
		if got := ask(t, c, nothing).counts(t, 0); got.Results == nil || len(got.Results) > 0 {
			t.Errorf("the results of no segments are %v", got.Results)
		}
		wrong := withPayload(`{"pad":1}`)
		wrong.Merge = &client.Merge{Sum: []string{"pad"}}
		if got := ask(t, c, wrong).refused(t, http.StatusUnprocessableEntity, "rejected"); !strings.Contains(got.Error, "pad") {
			t.Errorf("a sum of strings got %q", got.Error)
		}
	})
}

func TestResultsUpToTheLimitAreWholeAndPastItAreRefused(t *testing.T) {
	overThreeServers(t, func(t *testing.T, c *cluster.Cluster) {
		const pad = dataserver.MaxResult/3 - 100
		for _, result := range ask(t, c, withPayload(`{"pad":%d}`, pad)).covers(t, onThreeServers).Results {
			if got := bytes.Count(result, []byte("x")); got != pad {
				t.Errorf("a result has %d of its %d bytes", got, pad)
			}
		}
		got := ask(t, c, withPayload(`{"pad":%d}`, pad+200)).refused(t, http.StatusUnprocessableEntity, "result_too_large")
		if !strings.Contains(got.Error, strconv.Itoa(dataserver.MaxResult)) || got.Results != nil {
			t.Errorf("got %q and %d results", got.Error, len(got.Results))
		}
	})
}

func TestARejectedQueryIsNotRetriedAndCountsAgainstNoServer(t *testing.T) {
	t.Parallel()
	list := segments("s", 1, "server-000", "server-001", "server-002")
	opts := clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, list...), RouterFlags: []string{"--hedge-after", "1m"}}
	overBothTransports(t, opts, func(t *testing.T, c *cluster.Cluster) {
		const queries, words = 20, "no column \"é\"\n<b>"
		for range queries {
			if got := ask(t, c, withPayload(`{"reject":%q}`, words)).refused(t, http.StatusUnprocessableEntity, "rejected"); got.Error != words {
				t.Fatalf("got %q", got.Error)
			}
		}
		rejected := 0.0
		for _, server := range c.Nodes(cluster.Server) {
			rejected += clustertest.Metric(t, c, server, "tidemark_server_rejected_total")
		}
		held := metric(t, c, "tidemark_router_server_failures_total") + metric(t, c, "tidemark_router_resting_servers")
		if rejected != queries || held > 0 {
			t.Errorf("servers rejected %v requests of %d queries, and %v things are held against them", rejected, queries, held)
		}
	})
}

func TestATimeoutOrAHangUpStopsTheServersWork(t *testing.T) {
	t.Parallel()
	// A late request for several segments may be joined by a probe, which must be stopped too.
	for _, each := range []struct {
		name           string
		segments, most int
	}{{"of a request", 1, 1}, {"and of its probe", 10, 2}} {
		t.Run(each.name, func(t *testing.T) {
			t.Parallel()
			n := each.segments
			list := slices.Concat(segments("a", n, "server-000"), segments("b", n, "server-001"), segments("c", n, "server-002"))
			overBothTransports(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, list...)}, func(t *testing.T, c *cluster.Cluster) {
				stopsTheServersWork(t, c, each.most)
				awaitNothingHeld(t, c)
			})
		})
	}
}

// stopsTheServersWork expects each server to have a request in hand, and the busiest so many of the first query's.
func stopsTheServersWork(t *testing.T, c *cluster.Cluster, most int) {
	const inHand = "tidemark_server_requests_in_hand"
	idle := func() {
		for _, server := range c.Nodes(cluster.Server) {
			awaitMetric(t, c, server, inHand, 0)
		}
	}
	// The second payload is large, and takes other paths through the router.
	for i, size := range []int{1, 100 << 10} {
		q := withPayload(`{"delay_ms":3600000,"x":%q}`, strings.Repeat("x", size))
		q.TimeoutMS = 300_000 // Longer than this test waits, so the deadline cannot be what stops them.
		ctx, hangUp := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			_, err := c.Router(0).Query(ctx, q)
			ended <- err
		}()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			var held []int
			for _, server := range c.Nodes(cluster.Server) {
				held = append(held, int(clustertest.Metric(t, c, server, inHand)))
			}
			if slices.Min(held) < 1 || slices.Max(held) > most || i == 0 && slices.Max(held) < most {
				return fmt.Errorf("the servers have %v requests in hand, want 1 to %d", held, most)
			}
			return nil
		})
		hangUp()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		idle()

		q.TimeoutMS = 2000
		ask(t, c, q).refused(t, http.StatusServiceUnavailable, "incomplete")
		idle()
	}
}

func TestALostHedgeStopsItsServersWork(t *testing.T) {
	t.Parallel()
	overBothTransports(t, oneRouter, func(t *testing.T, c *cluster.Cluster) {
		silent := declare(t, c, "silent", func(_ uint64, _ []uint64, reply *scriptedReply) { reply.Silent = true })
		declare(t, c, "sound", holdsAll)
		add(t, c, segments("s", 1, "silent", "sound"))
		lastResort(t, c, "sound")
		ask(t, c, client.Query{Table: table, TimeoutMS: 300_000}).counts(t, 1)
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if asked, stopped := silent.asked.Load(), silent.stopped.Load(); asked != 1 || stopped != 1 {
				return fmt.Errorf("the silent server was asked %d times, and stopped %d", asked, stopped)
			}
			return nil
		})
	})
}

func TestKeysPruneAndRoutesCanNameSegmentsByID(t *testing.T) {
	t.Parallel()
	list := segments("s", 4, "server-000", "server-001")
	for i := range list {
		list[i].Partition = new(int32(i))
	}
	overBothTransports(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, list...)}, func(t *testing.T, c *cluster.Cluster) {
		version := commit(t, c, client.Op{
			Op: client.OpTable, Segment: client.Segment{Table: table},
			Settings: map[string]string{"partition_function": "murmur2", "partition_count": "4"}, FromRows: true,
		})
		// Kafka's murmur2 of "foobar" is -790332482, which without its sign bit leaves 2 when divided by 4.
		keyed := client.Query{Table: table, Keys: []string{"foobar"}}
		ask(t, c, keyed).covers(t, list[2:3])

		all := route(t, c, client.RouteQuery{Query: everything, ByID: true})
		one := planned(route(t, c, client.RouteQuery{Query: keyed, ByID: true}).Plan)
		if ids := slices.Compact(planned(all.Plan)); len(ids) != len(list) || len(one) != 1 || !slices.Contains(ids, one[0]) {
			t.Fatalf("got %v and %v, %v", ids, one, all.err)
		}
		retry := client.RouteQuery{Query: everything, ByID: true, Version: &version, Segments: one, ExcludeServers: []string{"server-000"}}
		if got := route(t, c, retry); len(got.Plan) != 1 || !slices.Equal(got.Plan["server-001"], one) {
			t.Errorf("the retry of %v is %v, %v", one, got.Plan, got.err)
		}
		retry.Segments = []string{"s-2"}
		if got := route(t, c, retry); got.err == nil || !strings.Contains(got.err.Error(), "is not an id") {
			t.Errorf("a name in place of an id got %v", got.err)
		}
	})
}

// The results of the version that was given up were once added to those of the next.
func TestAQueryThatBeginsAgainMayHaveTheWholeLimitOfResultsAgain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, RouterFlags: []string{"--hedge-after", "1m"}})
	long := []byte(`"` + strings.Repeat("x", dataserver.MaxResult*2/3) + `"`)
	declare(t, c, "long", func(version uint64, ids []uint64, reply *scriptedReply) {
		holdsAll(version, ids, reply)
		reply.Body = long
	})
	asked, dropped := make(chan struct{}), make(chan struct{})
	declare(t, c, "lacking", func(_ uint64, ids []uint64, reply *scriptedReply) {
		close(asked)
		<-dropped
		reply.Missing = ids
	})
	add(t, c, slices.Concat(segments("kept", 1, "long"), segments("gone", 1, "lacking")))

	answered := hold(t, c, everything)
	<-asked
	commit(t, c, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "gone-0"}})
	close(dropped)
	if got := (<-answered).counts(t, 1); len(got.Results) != 1 || !bytes.Equal(got.Results[0], long) {
		t.Errorf("got %d results", len(got.Results))
	}
	awaitNothingHeld(t, c)
}

func TestALargePayloadReachesMoreServersThanTheBudgetHasCopiesFor(t *testing.T) {
	t.Parallel()
	const servers = 100
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, RouterFlags: []string{"--query-memory", fmt.Sprint(80 << 20)}})
	var ops []client.Op
	var list []client.Segment
	for i := range servers {
		name := fmt.Sprint("s", i)
		// They take long enough that every request would be out at once.
		s := listen(t, c, "127.0.0.1:0", name, c.Identity(), func(version uint64, ids []uint64, reply *scriptedReply) {
			time.Sleep(time.Second)
			holdsAll(version, ids, reply)
		})
		ops = append(ops, client.Op{Op: client.OpServer, Server: name, State: client.Up, Address: s.address})
		list = append(list, segments(name, 1, name)...)
	}
	commit(t, c, ops...)
	add(t, c, list)
	ask(t, c, withPayload(`%q`, strings.Repeat("x", datawire.MaxPayload-2))).counts(t, servers)
	awaitNothingHeld(t, c)
}
