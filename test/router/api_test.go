package router_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func (r result) refused(t *testing.T, code int, reason string) result {
	t.Helper()
	if e, ok := errors.AsType[*client.Error](r.err); !ok || e.StatusCode != code || r.Status != client.Refused || r.Reason != reason || r.Missing == nil || r.Error == "" {
		t.Fatalf("got %+v, %v; want %d %s", r.Answer, r.err, code, reason)
	}
	return r
}

func route(t *testing.T, c *cluster.Cluster, q client.RouteQuery) result {
	answer, err := c.Router(0).Route(t.Context(), q)
	return result{answer, err}
}

func planned(plan map[string][]string) []string {
	return slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(plan))...)))
}

func names(list []client.Segment) (out []string) {
	for _, s := range list {
		out = append(out, s.Name)
	}
	slices.Sort(out)
	return out
}

func TestTheQueryInterface(t *testing.T) {
	t.Parallel()
	// Enough segments for both a small query and a large one, under names that need escaping.
	list := segments("a \"b\"\\\t<é>", 30_000, "server-000", "server-001")
	for i := range list {
		list[i].Partition = new(int32(i % 3))
	}
	other := client.Segment{Table: "other", Name: "s", Replicas: []string{"server-000"}}
	c := clustertest.Start(t, clustertest.Options{
		Stores: 1, Routers: 1, Placement: clustertest.Placement(t, append(list, other)...),
		RouterFlags: []string{"--tables", table + ",absent"},
	})
	small := client.Query{Table: table, Start: new(int64(10)), End: new(int64(20))}

	t.Run("prunes by time and partition", func(t *testing.T) {
		ask(t, c, everything).covers(t, list)
		ask(t, c, small).covers(t, list[10:20])
		ask(t, c, client.Query{Table: table, End: new(int64(6)), Partitions: []int32{2, 2, 7}}).covers(t, []client.Segment{list[2], list[5]})
		ask(t, c, client.Query{Table: table, End: new(int64(0))}).covers(t, nil)
	})

	t.Run("explains and routes", func(t *testing.T) {
		for q, want := range map[*client.Query][]client.Segment{&small: list[10:20], &everything: list} {
			explained := *q
			explained.Explain = true
			if got := slices.Compact(planned(ask(t, c, explained).covers(t, want).Plan)); !slices.Equal(got, names(want)) {
				t.Fatalf("explained %d segments, want %d", len(got), len(want))
			}
			got := route(t, c, client.RouteQuery{Query: *q})
			if got.err != nil || got.Status != client.Complete || got.Missing.Count != 0 || !slices.Equal(planned(got.Plan), names(want)) {
				t.Fatalf("routed %d segments, want %d: %v", len(planned(got.Plan)), len(want), got.err)
			}
			for server := range got.Plan {
				if "http://"+got.Addresses[server] != c.Node(server).URL {
					t.Fatalf("%s is at %q", server, got.Addresses[server])
				}
			}
		}
	})

	t.Run("retries a route on its version", func(t *testing.T) {
		first := route(t, c, client.RouteQuery{Query: small})
		commit(t, c, client.Op{Op: client.OpReplica, Segment: client.Segment{Table: table, Name: list[10].Name}, Server: "server-001", State: client.Offline})
		retry := client.RouteQuery{Query: small, Version: first.Version, Segments: names(list[10:12]), ExcludeServers: []string{"server-000"}}
		if got := route(t, c, retry); got.err != nil || *got.Version != *first.Version || len(got.Plan) != 1 || !slices.Equal(planned(got.Plan), retry.Segments) || got.Plan["server-001"] == nil {
			t.Fatalf("got %+v, %v", got.Answer, got.err)
		}
		none := retry
		none.Segments = []string{}
		if got := route(t, c, none); got.err != nil || len(got.Plan) != 0 {
			t.Fatalf("a retry of no segments got %+v, %v", got.Answer, got.err)
		}
		retry.ExcludeServers = append(retry.ExcludeServers, "server-001")
		if missing := route(t, c, retry).refused(t, http.StatusServiceUnavailable, "incomplete").Missing; missing.Count != 2 || missing.Segments[0].Reason != "unreachable" {
			t.Fatalf("missing %+v", missing)
		}
		retry.Version = new(*first.Version + 1000)
		route(t, c, retry).refused(t, http.StatusGone, "version_gone")
	})

	t.Run("waits for min_version", func(t *testing.T) {
		q := small
		q.MinVersion, q.TimeoutMS = *ask(t, c, q).Version+1, 50
		ask(t, c, q).refused(t, http.StatusServiceUnavailable, "behind")
		answered := hold(t, c, q)
		add(t, c, segments("later", 1, "server-000"))
		if got := (<-answered).covers(t, list[10:20]); *got.Version < q.MinVersion {
			t.Fatalf("answered on %d, below %d", *got.Version, q.MinVersion)
		}
	})

	t.Run("tells an unknown table from one that it does not follow", func(t *testing.T) {
		if got := ask(t, c, client.Query{Table: "absent"}).refused(t, http.StatusNotFound, "unknown_table"); got.Version == nil || got.Stale {
			t.Fatalf("got %+v", got.Answer)
		}
		ask(t, c, client.Query{Table: "other"}).refused(t, http.StatusServiceUnavailable, "table_not_followed")
	})

	t.Run("names what is wrong with a request", func(t *testing.T) {
		for body, want := range map[string]string{
			``:                                         "must be a JSON object",
			`{"table":"events","table":"other"}`:       "twice",
			`{"Table":"events"}`:                       "unknown field",
			`{"table":"\udfff"}`:                       "surrogate",
			"{\"table\":\"\xff\"}":                     "UTF-8",
			`{"table":"events","partitions":[null]}`:   "partitions: entry 0",
			`{"table":"events","min_version":-1}`:      "min_version: -1 is outside 0 to",
			`{"table":"events"`:                        "EOF",
			`{"table":"events"} {}`:                    "more data follows the JSON object",
			`{}`:                                       "table is required",
			`{"table":"events","stat":1}`:              "stat",
			`{"table":"events","version":0}`:           "version",
			`{"table":"events","version":"1"}`:         "version",
			`{"table":"events","retry_version":1}`:     "version",
			`{"table":"events","start":"1"}`:           "start",
			`{"table":"events","start":1.5}`:           "start",
			`{"table":"events","start":0,"end":0}`:     "start 0 is not before end 0",
			`{"table":"events","partitions":[1,-1]}`:   "partition -1",
			`{"table":"events","partitions":[1e10]}`:   "partitions",
			`{"table":"events","timeout_ms":-1}`:       "timeout_ms",
			`{"table":"events","timeout_ms":86400000}`: "timeout_ms",
			`{"table":"events","max_age_ms":-1}`:       "max_age_ms",
		} {
			response, err := c.HTTP().Post(c.Node("router:0").URL+"/v1/query", "application/json", strings.NewReader(body))
			clustertest.Must(t, err)
			var said struct{ Error string }
			clustertest.Must(t, errors.Join(json.NewDecoder(response.Body).Decode(&said), response.Body.Close()))
			if response.StatusCode != http.StatusBadRequest || !strings.Contains(said.Error, want) {
				t.Errorf("%s: got %d %q, want 400 about %q", body, response.StatusCode, said.Error, want)
			}
		}
	})

	t.Run("keeps a table to its quota", func(t *testing.T) {
		quota := func(qps string) {
			commit(t, c, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{"quota_qps": qps}})
		}
		quota("0.001")
		ask(t, c, small).covers(t, list[10:20])
		ask(t, c, small).refused(t, http.StatusTooManyRequests, "over_quota")
		quota("1000")
		ask(t, c, small).covers(t, list[10:20])
	})

	t.Run("refuses a view older than max_age_ms", func(t *testing.T) {
		q := small
		q.MaxAgeMS = time.Minute.Milliseconds()
		c.Node("store:0").Pause()
		defer c.Node("store:0").Resume()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if age := ask(t, c, q).covers(t, list[10:20]).AgeMS; age < 500 {
				return fmt.Errorf("age_ms is %d", age)
			}
			return nil
		})
		q.MaxAgeMS = 400
		ask(t, c, q).refused(t, http.StatusServiceUnavailable, "too_old")
	})
}

func TestQueriesPastTheLimitInFlightAreRefusedAtOnce(t *testing.T) {
	t.Parallel()
	list := segments("s", 3, "server-000")
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, list...), RouterFlags: []string{"--max-in-flight", "1"}})
	waiting := hold(t, c, client.Query{Table: table, MinVersion: *ask(t, c, everything).Version + 1})
	ask(t, c, everything).refused(t, http.StatusTooManyRequests, "overloaded")
	commit(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "other", Name: "s", Replicas: []string{"server-000"}}})
	(<-waiting).covers(t, list)
	ask(t, c, everything).covers(t, list)
}
