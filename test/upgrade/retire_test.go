package upgrade

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// onExternal is the segment that [forceOntoExternal] moves.
var onExternal = client.Segment{Table: "t", Name: "s", Rows: 5, Content: "first", Replicas: []string{"ext"}}

// forceOntoExternal has an earlier release leave a segment to an external server and note nothing.
// It returns the server that keeps the last real copy, stopped.
func forceOntoExternal(t *testing.T, old string) (*cluster.Cluster, *cluster.Node) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Binary: old, Stores: 1, Servers: 1})
	keeper := c.Nodes(cluster.Server)[0]
	kept, offline := onExternal, onExternal
	kept.Replicas = []string{keeper.Name}
	offline.Replicas, offline.Offline = nil, onExternal.Replicas
	clustertest.Apply(t, c, client.Op{Op: client.OpServer, Server: "ext", State: client.Up}, client.Op{Op: client.OpAdd, Segment: kept})
	_, err := c.Store().Apply(t.Context(), client.Change{Force: true, Ops: []client.Op{{Op: client.OpPut, Segment: offline}}})
	must(t, err)
	clustertest.Apply(t, c, client.Op{Op: client.OpReplica, Segment: client.Segment{Table: "t", Name: "s"}, Server: "ext", State: client.Online})
	must(t, keeper.Terminate(t.Context()))
	return c, keeper
}

func wantKept(t *testing.T, c *cluster.Cluster, n *cluster.Node) {
	t.Helper()
	if out, err := command(t, c, "retire", n.Name); err == nil || !strings.Contains(out, `may keep the last copy of segment "s"`) {
		t.Fatalf("retire %s: %v: %s", n.Name, err, out)
	}
}

// runOnce starts a server on this build, lets the store hear some of its beats, and stops it.
func runOnce(t *testing.T, c *cluster.Cluster, n *cluster.Node) {
	n.Configure(func(o *cluster.NodeOptions) { o.Binary = clustertest.Binary(t) })
	must(t, n.Start())
	must(t, n.WaitReady(t.Context()))
	clustertest.Settle(t, c)
	time.Sleep(3 * holdings.BeatEvery)
	must(t, n.Terminate(t.Context()))
}

// retireNewcomer adds a server, stops it, and tries to retire it.
func retireNewcomer(t *testing.T, c *cluster.Cluster) (string, error) {
	newcomer, err := c.Add(cluster.Server, "newcomer")
	must(t, err)
	runOnce(t, c, newcomer)
	return command(t, c, "retire", newcomer.Name)
}

func TestALastCopyThatAnEarlierReleaseLeftUnlistedIsNotRetired(t *testing.T) {
	old := clustertest.Release(t, "a98e576")
	upgradeStore := func(t *testing.T, c *cluster.Cluster) { restart(t, c.Node("store:0"), clustertest.Binary(t)) }

	t.Run("its volume is away for a run", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		upgradeStore(t, c)
		must(t, os.WriteFile(filepath.Join(keeper.Dir, "replicas.log"), []byte("tidemark-stub/3\n"), 0o600)) // A stub with no data.
		runOnce(t, c, keeper)
		wantKept(t, c, keeper)
	})

	t.Run("the segment gets new content", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		upgradeStore(t, c)
		next := onExternal
		next.Content = "second"
		clustertest.Apply(t, c, client.Op{Op: client.OpPut, Segment: next})
		wantKept(t, c, keeper)
	})

	t.Run("it was retired once, and came back", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		clustertest.Apply(t, c, client.Op{Op: client.OpRetireServer, Server: keeper.Name})
		upgradeStore(t, c)
		runOnce(t, c, keeper)
		wantKept(t, c, keeper)
	})

	t.Run("a new server is free to go", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		upgradeStore(t, c)
		wantKept(t, c, keeper)
		if out, err := retireNewcomer(t, c); err != nil {
			t.Fatalf("retire: %v: %s", err, out)
		}
	})

	t.Run("a drop is reverted", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		dropped, err := c.Store().Apply(t.Context(), client.Change{Ops: []client.Op{{Op: client.OpDrop, Segment: client.Segment{Table: "t", Name: "s"}}}})
		must(t, err)
		upgradeStore(t, c)
		if out, err := command(t, c, "revert", strconv.FormatUint(dropped, 10)); err != nil {
			t.Fatalf("revert: %v: %s", err, out)
		}
		wantKept(t, c, keeper)

		out, err := retireNewcomer(t, c)
		if err != nil && !strings.Contains(out, `may keep the last copy of segment "s"`) {
			t.Fatalf("retire: %v: %s", err, out)
		}
		testkit.KnownBug(t, "once a segment has come back on external servers, even a server that joins later needs force to retire", err != nil)
	})
}
