package upgrade

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
)

func TestARouterOfTheLastReleaseReadsAnUnheardServerOfThatRelease(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		Binary: clustertest.Release(t, lastRelease), Faults: true, Routers: 2, Servers: 1,
		Placement: clustertest.Placement(t, client.Segment{Table: "t", Name: "s", Rows: 7, Replicas: []string{"server-000"}}),
	})
	for _, n := range append(c.Nodes(cluster.Store), c.Node("router:1")) {
		restart(t, n, clustertest.Binary(t))
	}
	clustertest.Must(t, c.Node("server:0").Cut(netx.Stores))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		view, err := c.Store().Cluster(t.Context())
		if err == nil && (len(view.Servers) == 0 || !view.Servers[0].Unheard) {
			return errors.New("the server is not listed as unheard")
		}
		return err
	})
	time.Sleep(5 * time.Second)
	if answer, err := c.Router(0).Query(t.Context(), client.Query{Table: "t"}); err != nil || answer.Rows != 7 || answer.Stale {
		t.Errorf("the old router gave %+v, %v", answer, err)
	}
}
