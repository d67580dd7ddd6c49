package known

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// bringsLaggardOnline reports whether a change's own version lists the laggard online. undo comes before each try.
func bringsLaggardOnline(t *testing.T, c *cluster.Cluster, undo []client.Op, change ...client.Op) bool {
	stallLaggard(t, c)
	var version uint64
	// A busy machine can get the other server marked down meanwhile, which brings the laggard online early.
	clustertest.Eventually(t, clustertest.Patience, func() error {
		clustertest.Apply(t, c, undo...)
		awaitOnline(t, c, laggard, false)
		forced, err := c.Store().Apply(t.Context(), client.Change{Ops: change, Force: true})
		clustertest.Must(t, err)
		version = forced
		if before := online(t, c, new(version-1)); slices.Contains(before, laggard) {
			return fmt.Errorf("%v were online before the change", before)
		}
		return nil
	})
	return slices.Contains(online(t, c, &version), laggard)
}

func TestALastResortIsOnlineInTheVersionThatMovesTheBetterServerAway(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Servers: 2})
	tier := func(name, tier string) client.Op { return client.Op{Op: client.OpServer, Server: name, Tier: &tier} }
	clustertest.Apply(t, c, tier(server, "hot"), tier(laggard, "hot"))
	addGrowing(t, c)
	clustertest.Apply(t, c, set("t", map[string]string{"require_tier": "hot"}))
	if !bringsLaggardOnline(t, c, []client.Op{tier(server, "hot")}, tier(server, "cold")) {
		t.Fatal("no replica that routers may ask is online")
	}
}

func TestALastResortIsOnlineInAVersionThatAlsoEditsItsTable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Servers: 2})
	addGrowing(t, c)
	edit := func(state client.State, lag string, rows int64) []client.Op {
		return []client.Op{
			{Op: client.OpServer, Server: server, State: state},
			set("t", map[string]string{"max_lag": lag}),
			{Op: client.OpPut, Segment: client.Segment{Table: "t", Name: "sealed", Rows: rows, Replicas: []string{laggard}}},
		}
	}
	if !bringsLaggardOnline(t, c, edit(client.Up, "2s", 1), edit(client.Down, "2001ms", 2)...) {
		t.Fatal("no replica that routers may ask is online")
	}
}
