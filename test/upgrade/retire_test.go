package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// onExternal is the segment that [forceOntoExternal] moves.
var onExternal = client.Segment{Table: "t", Name: "s", Rows: 5, Content: "first", Replicas: []string{"ext"}}

// forceOntoExternal has an earlier release leave a segment to an external server.
// It returns the server that keeps the last real copy, stopped.
func forceOntoExternal(t *testing.T, old string) (*cluster.Cluster, *cluster.Node) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Binary: old, Stores: 1, Servers: 1})
	keeper := c.Nodes(cluster.Server)[0]
	kept, offline := onExternal, onExternal
	kept.Replicas = []string{keeper.Name}
	offline.Replicas, offline.Offline = nil, onExternal.Replicas
	applyOn(t, old, c, changeOf(client.Op{Op: client.OpServer, Server: "ext", State: client.Up}, client.Op{Op: client.OpAdd, Segment: kept}))
	applyOn(t, old, c, client.Change{Force: true, Ops: []client.Op{{Op: client.OpPut, Segment: offline}}})
	applyOn(t, old, c, changeOf(client.Op{Op: client.OpReplica, Segment: client.Segment{Table: "t", Name: "s"}, Server: "ext", State: client.Online}))
	must(t, keeper.Terminate(t.Context()))
	return c, keeper
}

// The causes for which a retirement is refused.
const (
	unaccounted = "has not accounted for its copies"
	lastCopy    = `segment "s"`
)

func wantKept(t *testing.T, c *cluster.Cluster, n *cluster.Node, causes ...string) {
	t.Helper()
	out, err := command(t, c, "retire", n.Name)
	if err == nil || !slices.ContainsFunc(causes, func(cause string) bool { return strings.Contains(out, cause) }) {
		t.Fatalf("retire %s gave %q; want a refusal with one of %q", n.Name, out, causes)
	}
}

// wantDoubted checks that a server is retired neither before the finish nor after it.
func wantDoubted(t *testing.T, c *cluster.Cluster, n *cluster.Node) {
	t.Helper()
	wantKept(t, c, n, lastCopy)
	clustertest.FinishUpgrade(t, c)
	runOnce(t, c, n)
	wantKept(t, c, n, lastCopy)
}

func unmount(t *testing.T, stub *cluster.Node) {
	must(t, os.WriteFile(filepath.Join(stub.Dir, "replicas.log"), []byte("tidemark-stub/3\n"), 0o600))
}

func upgradeStore(t *testing.T, c *cluster.Cluster) {
	restart(t, c.Node("store:0"), clustertest.Binary(t))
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
func retireNewcomer(t *testing.T, c *cluster.Cluster) error {
	newcomer, err := c.Add(cluster.Server, "newcomer")
	must(t, err)
	runOnce(t, c, newcomer)
	_, err = command(t, c, "retire", newcomer.Name)
	return err
}

func TestALastCopyThatAnOlderReleaseLeftUnlistedIsNotRetired(t *testing.T) {
	old := clustertest.Release(t, formatFour)

	t.Run("its volume is away for a run", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		upgradeStore(t, c)
		wantKept(t, c, keeper, lastCopy, unaccounted)
		clustertest.FinishUpgrade(t, c)
		unmount(t, keeper)
		runOnce(t, c, keeper)
		wantKept(t, c, keeper, lastCopy)
	})

	t.Run("the segment gets new content", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		upgradeStore(t, c)
		next := onExternal
		next.Content = "second"
		clustertest.Apply(t, c, client.Op{Op: client.OpPut, Segment: next})
		clustertest.FinishUpgrade(t, c)
		wantKept(t, c, keeper, lastCopy, unaccounted)
	})

	t.Run("a new server is free to go", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		upgradeStore(t, c)
		clustertest.FinishUpgrade(t, c)
		wantKept(t, c, keeper, lastCopy, unaccounted)
		must(t, retireNewcomer(t, c))
	})

	t.Run("a drop is reverted", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		dropped := applyOn(t, old, c, changeOf(client.Op{Op: client.OpDrop, Segment: client.Segment{Table: "t", Name: "s"}}))
		_, err := commandOf(t, old, c, "", "revert", strconv.FormatUint(dropped, 10))
		must(t, err)
		upgradeStore(t, c)
		clustertest.FinishUpgrade(t, c)
		wantKept(t, c, keeper, lastCopy, unaccounted)
		must(t, retireNewcomer(t, c))
	})
}

// That release noted nothing of such a copy, and retired its server without force. It is stopped before this build starts.
func TestAServerThatPassesForNewIsNotRetiredWithALastCopy(t *testing.T) {
	old := clustertest.Release(t, "a98e576")

	t.Run("it was retired once, and came back", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		retireOn(t, old, c, keeper)
		upgradeStore(t, c)
		clustertest.FinishUpgrade(t, c)
		runOnce(t, c, keeper)
		wantKept(t, c, keeper, lastCopy, unaccounted)
	})

	t.Run("it was retired once, and came back without its volume", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		retireOn(t, old, c, keeper)
		upgradeStore(t, c)
		unmount(t, keeper)
		runOnce(t, c, keeper)
		wantDoubted(t, c, keeper)
	})

	t.Run("its volume is away for a run", func(t *testing.T) {
		c, keeper := forceOntoExternal(t, old)
		upgradeStore(t, c)
		unmount(t, keeper)
		runOnce(t, c, keeper)
		wantDoubted(t, c, keeper)
	})
}

func retireOn(t *testing.T, program string, c *cluster.Cluster, n *cluster.Node) {
	_, err := commandOf(t, program, c, "", "retire", n.Name)
	must(t, err)
}

// A store of one member changes its build, so that no election decides which build leads.
func TestALastCopyIsKeptThoughTheLastReleaseLeadsAgain(t *testing.T) {
	t.Parallel()
	old := clustertest.Release(t, release06)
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
	wantKept(t, c, keeper, lastCopy, unaccounted)
	clustertest.FinishUpgrade(t, c)
	wantKept(t, c, keeper, lastCopy, unaccounted)
}
