package upgrade

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The last release can run a store of format 4, whose own upgrade is unfinished.
func TestAnOlderStoreIsMigratedOnlyOnceEveryMemberHasStopped(t *testing.T) {
	t.Parallel()
	current := clustertest.Binary(t)
	for name, running := range map[string]string{"under its own release": formatFour, "under the last": release06} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := clustertest.Release(t, running)
			c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, formatFour), Routers: 1, Servers: 1})
			clustertest.AllowExits(c)
			members := c.Nodes(cluster.Store)
			for _, n := range members {
				restart(t, n, old)
			}
			add := func(name string) {
				segment := client.Segment{Table: table, Name: name, Rows: 1, Replicas: []string{"server-000"}}
				applyOn(t, old, c, changeOf(client.Op{Op: client.OpPut, Segment: segment}))
			}
			add("before")

			must(t, members[0].Terminate(t.Context()))
			startOn(t, members[0], current)
			awaitComplaint(t, members[0], "stop every node and start them all on this build")
			add("beside it")
			if status := testkit.Must(members[1].Status(t.Context())); status.Format >= build.PreviousFormat {
				t.Fatalf("the store was migrated to format %d under an older member", status.Format)
			}

			all := slices.Concat(members, c.Nodes(cluster.Router), c.Nodes(cluster.Server))
			for _, n := range all {
				n.Kill()
			}
			for _, n := range all {
				startOn(t, n, current)
			}
			must(t, c.WaitReady(t.Context()))
			commit(t, c, "after", members...)
			wantUnfinished(t, c, true)
			clustertest.FinishUpgrade(t, c)
			clustertest.Settle(t, c)
			if a, err := c.Router(0).Query(t.Context(), client.Query{Table: table}); err != nil || a.Segments != 3 || a.Rows != 2 {
				t.Errorf("got %+v, %v", a, err)
			}
		})
	}
}
