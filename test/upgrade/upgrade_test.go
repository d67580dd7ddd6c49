package upgrade

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// engines is how many of the servers are sidecars. The rest are stubs.
const engines = 2

func TestAnUpgradeFailsNoQueryAndNoChange(t *testing.T) {
	t.Parallel()
	old := clustertest.Release(t, release06)
	for name, order := range map[string][]cluster.Role{
		"by the steps": {cluster.Store, cluster.Router, cluster.Server},
		"members last": {cluster.Server, cluster.Router, cluster.Store}, // Helm keeps no order.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			upgrade(t, old, order)
		})
	}
}

func upgrade(t *testing.T, old string, order []cluster.Role) {
	current := clustertest.Binary(t)
	c := clustertest.Start(t, clustertest.Options{
		Binary: old, Routers: 2, Servers: servers, Engines: engines, Balancer: true,
		Nodes: map[string]cluster.NodeOptions{"engine": {Binary: current}}, // Engines are upgraded first.
	})
	var ops []client.Op
	for i := range segments {
		quiet := segment(i, 0)
		quiet.Table = "balanced"
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: segment(i, 0)}, client.Op{Op: client.OpAdd, Segment: quiet})
	}
	clustertest.Apply(t, c, ops...)
	clustertest.Settle(t, c)
	special := newTables(t, c, old)
	backup := filepath.Join(t.TempDir(), "backup")
	_, err := commandOf(t, old, c, "", "backup", backup)
	must(t, err)
	endTraffic := startTraffic(t, c, special.probes())
	balanceTo(t, c, 3)

	balancer := c.Nodes(cluster.Balancer)[0]
	must(t, balancer.Terminate(t.Context()))
	for _, role := range order {
		for _, n := range c.Nodes(role) {
			restart(t, n, current)
			special.commit()
			time.Sleep(time.Second) // Each mix of builds gets some traffic.
		}
	}
	convert(t, c)
	refusesBoundsAndLeases(t, c)
	t.Logf("the finish accepted %q", clustertest.FinishUpgrade(t, c))
	if out, err := command(t, c, "revert", fmt.Sprint(special.commits[0])); err == nil || !strings.Contains(out, "finished the upgrade") {
		t.Errorf("a revert across the finish gave %q", out)
	}
	startOn(t, balancer, current)
	stillReads := useBoundsAndLeases(t, c)
	balanceTo(t, c, 4)
	stillReads()
	endTraffic()
	goBack(t, c, old, backup)
}

// goBack restores the backup with the old build, and returns the routers and servers to it.
func goBack(t *testing.T, c *cluster.Cluster, old, backup string) {
	must(t, c.Nodes(cluster.Balancer)[0].Terminate(t.Context()))
	members, last := c.Nodes(cluster.Store), testkit.Must(c.Store().Cluster(t.Context())).Version
	for _, n := range members {
		n.Kill()
		n.Configure(func(o *cluster.NodeOptions) { o.Binary = old })
	}
	if out, err := exec.CommandContext(t.Context(), old, "restore", backup, "--no-roll-forward", "--above", fmt.Sprint(last), "--dir", members[0].Dir, "--name", members[0].Name).CombinedOutput(); err != nil {
		t.Fatalf("restore: %v\n%s", err, out)
	}
	for _, n := range members[1:] {
		must(t, n.Wipe())
	}
	for _, n := range members {
		must(t, n.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	must(t, c.WaitReady(ctx))
	for _, n := range slices.Concat(c.Nodes(cluster.Router), c.Nodes(cluster.Server)) {
		restart(t, n, old)
	}

	added := client.Segment{Table: table, Name: "back", Rows: 1, Replicas: []string{"server-000"}}
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: added})
	clustertest.Settle(t, c)
	for i := range c.Nodes(cluster.Router) {
		after, err := c.Router(i).Query(t.Context(), client.Query{Table: table})
		must(t, err)
		if want := segments + added.Rows; after.Rows != want {
			t.Errorf("back on the old build, router %d counts %d rows; want %d", i, after.Rows, want)
		}
	}
}

// balanceTo raises both tables' replicas, and waits for the balancer to bring the one that no writer changes to it.
func balanceTo(t *testing.T, c *cluster.Cluster, replicas int) {
	for _, name := range []string{table, "balanced"} {
		clustertest.Apply(t, c, client.Op{Op: client.OpTable, Segment: client.Segment{Table: name}, Settings: map[string]string{"replicas": strconv.Itoa(replicas)}})
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		placed, err := c.Store().Placement(t.Context(), nil)
		if err != nil {
			return err
		}
		defer placed.Close()
		for s, err := range placed.All() {
			if err != nil {
				return err
			}
			if s.Table == "balanced" && len(s.Replicas) < replicas {
				return fmt.Errorf("%s is on %v", s.Name, s.Replicas)
			}
		}
		return nil
	})
}
