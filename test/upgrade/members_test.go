package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
)

func TestOldMembersCutOffFromAnExternalEtcdHoldUpNoChange(t *testing.T) {
	t.Parallel()
	old := cluster.NodeOptions{Binary: clustertest.Release(t, "a98e576")}
	etcd := membertest.PlainEtcd(t, 1)
	c := clustertest.Start(t, clustertest.Options{
		Routers: 1, Servers: 1, Faults: true, StoreFlags: []string{"--etcd=" + etcd[0].URL},
		Nodes: map[string]cluster.NodeOptions{"store:1": old, "store:2": old},
	})
	members := c.Nodes(cluster.Store)
	commit(t, c, "first", members...)
	for _, n := range members[1:] {
		must(t, n.Cut(consensus.ExternalClass))
	}
	commit(t, c, "second", members[0])
	members[1].Kill()
	commit(t, c, "third", members[0])
}

// A leader that stops picks its heir by raft's progress, which a member that cannot read the log keeps up with.
func TestAMemberThatMissedAnUpgradeDoesNotKeepTheLead(t *testing.T) {
	t.Parallel()
	older := clustertest.Release(t, "abcc96d")
	c := clustertest.Start(t, clustertest.Options{Binary: older, Routers: 1, Servers: 1})
	members := c.Nodes(cluster.Store)
	late, upgraded := members[0], members[1:]
	commit(t, c, "first", members...)
	for _, n := range slices.Concat(members, c.Nodes(cluster.Router)) {
		restart(t, n, clustertest.Binary(t))
	}
	// The old build cannot read a size.
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: table, Name: "sized", Bytes: 1 << 20, Replicas: []string{"server-000"}}})
	must(t, late.Terminate(t.Context()))
	late.Configure(func(o *cluster.NodeOptions) { o.Binary = older })
	must(t, late.Start())
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if log := late.Tail(20); !strings.Contains(log, "loading the log again") {
			return fmt.Errorf("the old member has not failed to load the log:\n%s", log)
		}
		return nil
	})

	reigns := func() int { return strings.Count(late.Tail(10_000), "leader="+late.Name) }
	for turn, before := 0, reigns(); reigns() == before; turn++ {
		n := upgraded[turn%len(upgraded)]
		must(t, n.Terminate(t.Context()))
		must(t, n.Start())
		must(t, n.WaitReady(t.Context()))
	}
	commit(t, c, "second", upgraded...)
}

// commit adds a segment through the given members.
func commit(t *testing.T, c *cluster.Cluster, name string, through ...*cluster.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	store := &client.Store{HTTP: c.HTTP()}
	for _, n := range through {
		store.URLs = append(store.URLs, n.URL)
	}
	_, err := store.Apply(ctx, client.Change{Ops: []client.Op{{Op: client.OpAdd, Segment: client.Segment{Table: table, Name: name, Replicas: []string{"server-000"}}}}})
	must(t, err)
}
