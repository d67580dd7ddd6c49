package router_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestALongRouteThatIsNotReadHoldsItsPlanAndNotItsNames(t *testing.T) {
	t.Parallel()
	// The names are 12 MB, which is more than a socket takes, and more than the router may hold.
	const n, perSegment = 13_000, 16
	list := segments(strings.Repeat("long-", 180), n, "server-000", "server-001")
	c := clustertest.Start(t, clustertest.Options{
		Stores: 1, Routers: 1, Placement: clustertest.Placement(t, list...), RouterFlags: []string{"--query-memory", fmt.Sprint(2 << 20)},
	})
	holds := func(least, most float64) {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if held := metric(t, c, "tidemark_router_query_memory_bytes"); held < least || held > most {
				return fmt.Errorf("%v bytes are held, want %v to %v", held, least, most)
			}
			return nil
		})
	}
	unread, _ := send(t, c, "/v1/route", `{"table":"events","timeout_ms":300000}`)
	_, err := unread.Read(make([]byte, 1))
	clustertest.Must(t, err)
	holds(n, n*perSegment)

	got := route(t, c, client.RouteQuery{Query: client.Query{Table: table, TimeoutMS: 300_000}})
	if got.err != nil || !slices.Equal(planned(got.Plan), names(list)) || len(got.Addresses) == 0 {
		t.Fatalf("the route beside it is not whole: %v", got.err)
	}
	clustertest.Must(t, unread.Close())
	holds(0, 0)
}
