package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// retires reports whether a server is retired without force. Only its last copy may be the cause of a refusal.
func retires(t *testing.T, c *cluster.Cluster, n *cluster.Node) bool {
	t.Helper()
	out, err := command(t, c, "retire", n.Name)
	if err != nil && !strings.Contains(out, `may keep the last copy of segment "s"`) {
		t.Fatalf("retire %s: %v: %s", n.Name, err, out)
	}
	return err == nil
}

func TestAServerThatPassesForNewIsNotRetiredWithALastCopy(t *testing.T) {
	old := clustertest.Release(t, "a98e576")

	t.Run("it was retired once, and came back without its volume", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		clustertest.Apply(t, c, client.Op{Op: client.OpRetireServer, Server: keeper.Name})
		restart(t, c.Node("store:0"), clustertest.Binary(t))
		must(t, os.WriteFile(filepath.Join(keeper.Dir, "replicas.log"), []byte("tidemark-stub/3\n"), 0o600)) // A stub with no data.
		runOnce(t, c, keeper)
		testkit.KnownBug(t, "a retired server that returns without its volume is retired again without force, though the volume has a last copy", retires(t, c, keeper))
	})

	// A store of one member changes its build, so that no election decides which build leads.
	t.Run("the earlier release leads again", func(t *testing.T) {
		t.Parallel()
		c := clustertest.Start(t, clustertest.Options{Binary: old, Stores: 1})
		member := c.Node("store:0")
		restart(t, member, clustertest.Binary(t))
		keeper, err := c.Add(cluster.Server, "newcomer")
		must(t, err)
		keeper.Configure(func(o *cluster.NodeOptions) { o.Binary = clustertest.Binary(t) })
		must(t, keeper.Start())
		must(t, keeper.WaitReady(t.Context()))
		clustertest.Settle(t, c)
		kept, offline := onExternal, onExternal
		kept.Replicas = []string{keeper.Name}
		offline.Replicas, offline.Offline = nil, onExternal.Replicas
		clustertest.Apply(t, c, client.Op{Op: client.OpServer, Server: "ext", State: client.Up}, client.Op{Op: client.OpAdd, Segment: kept})
		must(t, keeper.Terminate(t.Context()))

		restart(t, member, old)
		_, err = c.Store().Apply(t.Context(), client.Change{Force: true, Ops: []client.Op{{Op: client.OpPut, Segment: offline}}})
		must(t, err)
		clustertest.Apply(t, c, client.Op{Op: client.OpReplica, Segment: client.Segment{Table: "t", Name: "s"}, Server: "ext", State: client.Online})
		restart(t, member, clustertest.Binary(t))
		testkit.KnownBug(t, "a new server is retired without force over a last copy that a member of the earlier release left unlisted", retires(t, c, keeper))
	})
}
