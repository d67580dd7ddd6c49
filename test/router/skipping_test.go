package router_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/lab/stub/timed"
	"github.com/tidemark/tidemark/internal/testkit"
)

// overlapping makes segments of 50 timed rows, each of which reaches into the next.
func overlapping(n int) []client.Segment {
	list := segments("timed", n)
	for i := range list {
		s := &list[i]
		s.Start, s.End, s.Rows = new(int64(10*i)), new(int64(10*i+15)), 50
		s.Replicas = []string{fmt.Sprintf("server-%03d", i%3), fmt.Sprintf("server-%03d", (i+1)%3)}
	}
	return list
}

func setBounds(columns string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{"bounds": columns}}
}

// noValue is a query that rules out every segment which has bounds.
var noValue = client.Query{Table: table, Where: []client.Condition{{Column: timed.Column, Max: -1}}}

func awaitBounds(t *testing.T, c *cluster.Cluster, q client.Query, segments int) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if got := ask(t, c, q); got.err != nil || got.RuledOut.ByBounds != segments {
			return fmt.Errorf("got %+v, want %d segments ruled out: %w", got.Answer, segments, got.err)
		}
		return nil
	})
}

func TestSkippingSegmentsChangesNoAnswer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 3})
	list := append(overlapping(120), client.Segment{Table: table, Name: "growing", Growing: true, Replicas: []string{"server-000"}})
	add(t, c, list)
	commit(t, c, setBounds(timed.Column))
	awaitBounds(t, c, noValue, len(list)-1)

	r, byOrder, byBounds := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 300 {
		asked := timed.Ask{Limit: []int{1, 20, 500}[r.IntN(3)], Oldest: r.IntN(2) == 0, OneIn: []int64{1, 1, 10, 2000}[r.IntN(4)]}
		if least := r.Int64N(2 * timed.MostValue); least < timed.MostValue {
			asked.Values = &[2]int64{least, least + r.Int64N(timed.MostValue)}
		}
		q := asked.Query(table)
		q.TimeoutMS = clustertest.Patience.Milliseconds()
		if r.IntN(2) == 0 {
			q.Start, q.End = new(r.Int64N(300)), new(800+r.Int64N(500))
		}
		got := ask(t, c, q)
		q.Where, q.TimeColumn = nil, ""
		want := ask(t, c, q)
		if got.err != nil || want.err != nil || !bytes.Equal(got.Result, want.Result) || got.Segments+got.RuledOut.Count() != want.Segments || got.Progress == 0 {
			t.Fatalf("%s: read %d of %d segments and ruled out %+v: %v, %v\n%.200s\n%.200s", q.Payload, got.Segments, want.Segments, got.RuledOut, got.err, want.err, got.Result, want.Result)
		}
		byOrder, byBounds = byOrder+min(got.RuledOut.ByOrder, 1), byBounds+min(got.RuledOut.ByBounds, 1)
	}
	if min(byOrder, byBounds) < 50 {
		t.Errorf("only %d queries stopped early, and %d were pruned", byOrder, byBounds)
	}

	route, err := c.Router(0).Route(t.Context(), client.RouteQuery{Query: noValue})
	if err != nil || fmt.Sprint(route.Plan) != "map[server-000:[growing]]" || route.RuledOut.ByBounds != len(list)-1 {
		t.Errorf("the route is %+v, %v", route, err)
	}
	for cause, spoil := range map[string]func(*client.Query){
		"time_column":     func(q *client.Query) { q.Merge.Limit = 0 },
		"must begin with": func(q *client.Query) { q.TimeColumn = "id" },
		"no by":           func(q *client.Query) { q.Merge.By = []string{"time", "id"} },
		"min is above":    func(q *client.Query) { q.Where = []client.Condition{{Column: "value", Min: 2, Max: 1}} },
	} {
		q := timed.Ask{Limit: 5}.Query(table)
		spoil(&q)
		if got := ask(t, c, q); got.err == nil || !strings.Contains(got.err.Error(), cause) {
			t.Errorf("got %v, want a refusal with %q", got.err, cause)
		}
	}
}

func TestAnUnreadSegmentIsRuledOutOrMissing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 3})
	list := overlapping(40)
	list[0].Replicas, list[0].Offline = nil, list[0].Replicas
	add(t, c, list)

	// The oldest segment has no replica online, which matters only if the query gets that far.
	if got := ask(t, c, timed.Ask{Limit: 5}.Query(table)); got.err != nil || got.Segments+got.RuledOut.ByOrder != len(list) {
		t.Errorf("got %+v, %v", got.Answer, got.err)
	}
	rare := timed.Ask{Limit: 5, OneIn: math.MaxInt32}.Query(table)
	ask(t, c, rare).refused(t, http.StatusServiceUnavailable, "incomplete")

	// With no time for a second try, nothing shows that the rest cannot matter.
	rare.Payload, rare.AllowPartial, rare.TimeoutMS = json.RawMessage(`{"timed":{"limit":5},"delay_ms":60000}`), true, 200
	got := ask(t, c, rare)
	if got.Status != client.Partial || got.RuledOut.Count() != 0 || got.Missing.Count != len(list) || len(got.Missing.Segments) != len(list) {
		t.Errorf("got %+v, missing %+v, %v", got.Answer, got.Missing, got.err)
	}
}

func TestBoundsComeOnlyFromServersAndFollowTheData(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 3})
	list := overlapping(100)
	add(t, c, list)
	awaitBounds(t, c, noValue, 0)
	commit(t, c, setBounds("unheard of,"+timed.Column))
	awaitBounds(t, c, noValue, len(list))

	hasBoundsAt := func(version uint64, name string) bool {
		t.Helper()
		least, _ := timed.Segment{Name: name}.Values()
		got := testkit.Must(c.Store().Locate(t.Context(), table, name, &version)).Bounds
		if len(got) > 0 && (got[0].Kind != "unknown" || got[1].Min != fmt.Sprint(least)) {
			t.Errorf("%s has the bounds %+v", name, got)
		}
		return len(got) > 0
	}
	first := client.Segment{Table: table, Name: list[0].Name}
	if !hasBoundsAt(commit(t, c, client.Op{Op: client.OpMove, Segment: first, From: "server-000", To: "server-002"}), first.Name) {
		t.Error("a move lost the bounds")
	}
	dropped := commit(t, c, client.Op{Op: client.OpDrop, Segment: first})
	if !hasBoundsAt(testkit.Must(c.Store().Revert(t.Context(), client.Revert{From: dropped, To: dropped})).Version, first.Name) {
		t.Error("a revert brought the segment back without bounds")
	}

	// An export has the setting alone, so its import has the segments measured again.
	var file bytes.Buffer
	export := testkit.Must(c.Store().Export(t.Context(), nil))
	defer export.Close()
	for line, err := range export.All() {
		line.Table = "copy"
		clustertest.Must(t, json.NewEncoder(&file).Encode(testkit.Must(line, err)))
	}
	testkit.Must(c.Store().Import(t.Context(), &file, client.ImportOptions{}))
	awaitBounds(t, c, client.Query{Table: "copy", Where: noValue.Where}, len(list))

	declare(t, c, "elsewhere", holdsAll)
	if hasBoundsAt(add(t, c, segments("unchecked", 1, "elsewhere")), "unchecked-0") {
		t.Error("a segment on an external server has bounds")
	}
	ask(t, c, noValue).counts(t, 1)

	// With the servers gone, bounds can come only from the backup and the checkpoints.
	for _, n := range c.Nodes(cluster.Server) {
		n.Kill()
	}
	testkit.Must(c.Inject(t.Context(), cluster.Restore, "store-0", 0))
	router := c.Nodes(cluster.Router)[0]
	router.Kill()
	clustertest.Must(t, router.Wipe())
	clustertest.Must(t, router.Start())
	awaitBounds(t, c, noValue, len(list))
}
