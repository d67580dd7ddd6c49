package router_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/query/columns"
	"github.com/tidemark/tidemark/internal/query/columns/arrowtest"
)

func TestEitherFormatFromServersGivesTheSameRowsInEither(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, onThreeServers...)})
	type row struct {
		Page        string
		Views, Last int64
		Revenue     float64
	}
	for _, groups := range []int{3, 1500, 10_000} { // on the loop, beside it, and as they arrive
		seen := map[string]bool{}
		for _, fromServers := range []bool{false, true} {
			q := withPayload(`{"groups":%d,"arrow":%t}`, groups, fromServers)
			q.Merge = &client.Merge{By: []string{"page"}, Sum: []string{"views", "revenue"}, Max: []string{"last"}}
			q.Explain, q.TimeoutMS = true, 300_000
			answer, stream, err := c.Router(0).QueryArrow(t.Context(), q)
			result{answer, err}.covers(t, onThreeServers)
			_, text, err := arrowtest.Read(stream)
			clustertest.Must(t, err)
			rows := decode[[]row](t, text)
			if len(rows) != groups || len(answer.Plan) != 3 {
				t.Fatalf("%d of %d groups, and the plan %v", len(rows), groups, answer.Plan)
			}
			seen[fmt.Sprint(rows)] = true
			seen[fmt.Sprint(decode[[]row](t, ask(t, c, q).covers(t, onThreeServers).Result))] = true
		}
		if len(seen) != 1 {
			t.Errorf("%d groups came out in %d ways", groups, len(seen))
		}
	}

	const merged = `"payload":{},"merge":{"sum":["rows"]},"timeout_ms":300000`
	for fields, want := range map[string]string{
		`"table":"events","format":"arrow",` + merged:  "200 " + columns.MediaType,
		`"table":"events","format":"json",` + merged:   "200 application/json",
		`"table":"unknown","format":"arrow",` + merged: "404 application/json",
		`"table":"events","format":"Arrow",` + merged:  "400 application/json",
		`"table":"events","format":"arrow"`:            "400 application/json",
	} {
		reply, err := c.HTTP().Post(c.Node("router:0").URL+"/v1/query", "application/json", strings.NewReader("{"+fields+"}"))
		clustertest.Must(t, err)
		reply.Body.Close()
		if got := fmt.Sprint(reply.StatusCode, " ", reply.Header.Get("Content-Type")); got != want {
			t.Errorf("%s: got %s, want %s", fields, got, want)
		}
	}
	answer, _, err := c.Router(0).QueryArrow(t.Context(), client.Query{Table: "unknown", Merge: countEach})
	result{answer, err}.refused(t, http.StatusNotFound, "unknown_table")
	awaitNothingHeld(t, c)
}

func TestQueriesShareARunOnlyInTheirOwnFormat(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, oneRouter)
	open := make(chan struct{})
	declareEngine(t, c, "gated", gated{open})
	q := withPayload(`1`)
	q.Merge, q.TimeoutMS, q.MinVersion = countEach, 300_000, add(t, c, segments("s", 2, "gated"))
	answered := make(chan result, 4)
	for range 2 {
		go func() { answered <- ask(t, c, q) }()
		go func() {
			answer, stream, err := c.Router(0).QueryArrow(t.Context(), q)
			if err == nil {
				_, answer.Result, err = arrowtest.Read(stream)
			}
			answered <- result{answer, err}
		}()
	}
	awaitMetric(t, c, c.Node("router:0"), "tidemark_router_queries_in_flight", 4)
	close(open)
	for range 4 {
		(<-answered).countsEachOnce(t, 2)
	}
}

// gated is an engine that answers with rowForEach once it is open.
type gated struct{ open chan struct{} }

func (g gated) Start(_ time.Time, call *dataserver.Call) {
	go func() {
		<-g.open
		call.Result.SetSums(dataserver.Sums{Segments: uint64(len(call.IDs))})
		_, err := call.Result.Write(rowForEach(call.IDs, 0, false))
		call.FinishAsync(err)
	}()
}

func (gated) Stop(time.Time, *dataserver.Call) {}
func (gated) Turn(time.Time) time.Time         { return time.Time{} }
