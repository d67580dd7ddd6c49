package router_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Each proof arrives just after the lease that it would have given has ended.
func TestARouterWhoseProofsAllComeLateIsNotReady(t *testing.T) {
	t.Parallel()
	list := segments("s", 1, "server-000")
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Fronts: true, Placement: clustertest.Placement(t, list...)})
	awaitReadiness := func(want int) {
		t.Helper()
		clustertest.Eventually(t, 20*time.Second, func() error {
			if got, _ := get(t, c, c.Node("router:0").URL+"/readyz"); got != want {
				return errors.New("/readyz says " + http.StatusText(got))
			}
			return nil
		})
	}
	cure, err := c.Node("store:0").Delay(2400 * time.Millisecond)
	clustertest.Must(t, err)
	awaitReadiness(http.StatusServiceUnavailable)
	refused := ask(t, c, client.Query{Table: table, TimeoutMS: 1000}).err != nil
	testkit.KnownBug(t, "routers refuse queries while the store is slow, and no member could lead better", refused)

	clustertest.Must(t, cure())
	awaitReadiness(http.StatusOK)
	ask(t, c, everything).covers(t, list)
}

func TestRoutersThatAllHoldTheirQueriesStayReady(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 2, Fronts: true, Placement: clustertest.Placement(t, segments("s", 1, "server-000")...)})
	awaitNeighbours(t, c)
	_, err := c.Node("store:0").Delay(2400 * time.Millisecond)
	clustertest.Must(t, err)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if got := ask(t, c, client.Query{Table: table, TimeoutMS: 2000}); got.Reason != "not_ready" {
			return errors.New("no query has been held for 2 s")
		}
		code, body := get(t, c, c.Node("router:0").URL+"/readyz")
		if code != http.StatusOK || ask(t, c, client.Query{Table: table, TimeoutMS: 1}).Reason != "not_ready" {
			return errors.New("it is not both held and ready: " + body)
		}
		return nil
	})
}
