package router_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// whenRunning returns the queries under way, newest first, once the newest of so many is doing something.
func whenRunning(t *testing.T, c *cluster.Cluster, n int, doing string) (running []client.QueryRecord) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		queries, err := c.Router(0).Queries(t.Context(), "")
		if running = queries.Running; len(running) != n || running[0].Doing != doing {
			return fmt.Errorf("running: %+v, %w", running, err)
		}
		return nil
	})
	return running
}

func TestOperatorsSeeAndCancelQueries(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, RouterFlags: []string{"--slow-after=20ms", "--hedge-share=-1"}})
	var silent atomic.Bool
	var unanswered atomic.Int64
	server := declare(t, c, "slow", func(version uint64, ids []uint64, reply *scriptedReply) {
		time.Sleep(30 * time.Millisecond)
		holdsAll(version, ids, reply)
		if reply.Silent = silent.Load(); reply.Silent {
			unanswered.Add(1)
		}
	})
	add(t, c, segments("s", 10, "slow"))
	router := c.Router(0)
	private := client.Query{Table: table, Client: "acme", Affinity: "private", Payload: json.RawMessage(`"private"`), TimeoutMS: clustertest.Patience.Milliseconds()}
	start := func() <-chan result {
		answered := make(chan result, 1)
		go func() { answered <- ask(t, c, private) }()
		return answered
	}
	cancel := func(id string, answered <-chan result) {
		t.Helper()
		if !testkit.Must(router.Cancel(t.Context(), id)) {
			t.Fatalf("%s was not found", id)
		}
		if got := <-answered; got.Status != client.Refused || got.Reason != "cancelled" || got.RequestID != id {
			t.Fatalf("the cancelled query %s got %+v", id, got)
		}
	}

	id := ask(t, c, private).counts(t, 10).RequestID
	account := testkit.Must(cli.FindAccount(t.Context(), router.HTTP, []string{router.URL}, c.Store(), id))
	if len(account.Slow) != 1 || account.Slow[0].Slowest[0].Outcome != "answered" || account.Slow[0].Slowest[0].Took < 15_000 || account.Slow[0].Timings.Server != "slow" {
		t.Errorf("the slow query's record is %+v", account.Slow)
	}
	if words := account.String(); !strings.Contains(words, "from acme") || !strings.Contains(words, "The largest share was spent") {
		t.Errorf("why says:\n%s", words)
	}

	// Whether a run's leader or a joiner is cancelled, the others still get their answer.
	silent.Store(true)
	leader := start()
	leaderID := whenRunning(t, c, 1, "waiting for servers")[0].RequestID
	joiner := start()
	joinerID := whenRunning(t, c, 2, "waiting for an identical query")[0].RequestID
	if _, listed := get(t, c, router.URL+"/v1/queries"); strings.Contains(listed, "private") || !strings.Contains(listed, `"outcome":"waiting"`) {
		t.Errorf("the router lists %s", listed)
	}
	cancel(joinerID, joiner)
	joiner = start()
	whenRunning(t, c, 2, "waiting for an identical query")
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if unanswered.Load() == 0 {
			return errors.New("the server has yet to hold the request")
		}
		return nil
	})
	silent.Store(false)
	cancel(leaderID, leader)
	(<-joiner).counts(t, 10)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if server.stopped.Load() == 0 {
			return errors.New("the server was not told to stop")
		}
		return nil
	})
	if testkit.Must(router.Cancel(t.Context(), leaderID)) || len(testkit.Must(router.Queries(t.Context(), "")).Running) > 0 {
		t.Error("a query that has ended is still listed")
	}
}
