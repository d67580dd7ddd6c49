package upgrade

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAnUpgradeFromTheLastReleaseFailsNoQueryAndKeepsANamedVersion(t *testing.T) {
	t.Parallel()
	old, current := clustertest.Release(t, lastRelease), clustertest.Binary(t)
	for name, order := range map[string][]cluster.Role{
		"by the steps": {cluster.Store, cluster.Router, cluster.Server},
		"members last": {cluster.Server, cluster.Router, cluster.Store}, // Helm keeps no order.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{
				Binary: old, Routers: 2, Servers: servers, Engines: engines,
				Nodes: map[string]cluster.NodeOptions{"engine": {Binary: current}}, // Only a build for tests has this engine.
			})
			var ops []client.Op
			for i := range segments {
				ops = append(ops, client.Op{Op: client.OpAdd, Segment: segment(i, 0)})
			}
			clustertest.Apply(t, c, ops...)
			clustertest.Settle(t, c)
			endTraffic := startTraffic(t, c, nil)
			stillReads := useBoundsAndLeases(t, c)
			for _, role := range order {
				for _, n := range c.Nodes(role) {
					restart(t, n, current)
					time.Sleep(time.Second) // Each mix of builds gets some traffic.
				}
			}
			if accepted := clustertest.FinishUpgrade(t, c); len(accepted) > 0 {
				t.Errorf("the finish had to accept %q", accepted)
			}
			stillReads()
			endTraffic()
		})
	}
}
