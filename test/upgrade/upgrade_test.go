package upgrade

import (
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
)

// release is an earlier build.
type release struct {
	program string
	// lacksSizes is set if its routers cannot read a segment's bytes.
	lacksSizes bool
}

// engines is how many of the servers are sidecars. The rest are stubs.
const engines = 2

var must = clustertest.Must

func TestAnUpgradeFailsNoQueryAndNoChange(t *testing.T) {
	for _, commit := range []string{"a98e576", "abcc96d"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			old := release{clustertest.Release(t, commit), commit == "abcc96d"}
			for name, order := range map[string][]cluster.Role{
				"by the steps": {cluster.Store, cluster.Router, cluster.Server},
				"members last": {cluster.Server, cluster.Router, cluster.Store}, // Helm keeps no order.
			} {
				t.Run(name, func(t *testing.T) { upgrade(t, old, order) })
			}
		})
	}
}

func upgrade(t *testing.T, old release, order []cluster.Role) {
	current := clustertest.Binary(t)
	c := clustertest.Start(t, clustertest.Options{
		Binary: old.program, Routers: 2, Servers: servers, Engines: engines, Balancer: true,
		Nodes: map[string]cluster.NodeOptions{"engine": {Binary: current}},
	})
	var ops []client.Op
	for i := range segments {
		quiet := segment(i, 0)
		quiet.Table = "balanced"
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: segment(i, 0)}, client.Op{Op: client.OpAdd, Segment: quiet})
	}
	clustertest.Apply(t, c, ops...)
	clustertest.Settle(t, c)
	backup := filepath.Join(t.TempDir(), "backup")
	old.run(t, "backup", backup, "--stores", strings.Join(c.Store().URLs, ","))
	finish := startTraffic(t, c)
	balanceTo(t, c, 3)

	sized := client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "sized", Name: "s", Bytes: 1 << 20, Replicas: []string{"server-005"}}}
	balancer := c.Nodes(cluster.Balancer)[0]
	must(t, balancer.Terminate(t.Context()))
	for _, role := range order {
		for _, n := range c.Nodes(role) {
			restart(t, n, current)
			time.Sleep(time.Second) // Each mix of builds gets some traffic.
		}
		if old.lacksSizes && role == cluster.Store && role == order[0] {
			if _, err := c.Store().Apply(t.Context(), client.Change{Ops: []client.Op{sized}}); err == nil || !strings.Contains(err.Error(), "router-") {
				t.Errorf("a size under old routers gave %v; want a refusal that names one", err)
			}
		}
	}
	balancer.Configure(func(o *cluster.NodeOptions) { o.Binary = current })
	must(t, balancer.Start())
	clustertest.Apply(t, c, sized)
	balanceTo(t, c, 4)
	rows := segments + finish()
	if old.lacksSizes { // It cannot roll forward from a new router, so every change since the backup is undone.
		rows = segments
	}
	goBack(t, c, old, backup, int64(rows))
}

// goBack restores the backup with the old build, and returns the routers and servers to it.
func goBack(t *testing.T, c *cluster.Cluster, old release, backup string, rows int64) {
	must(t, c.Nodes(cluster.Balancer)[0].Terminate(t.Context()))
	members := c.Nodes(cluster.Store)
	for _, n := range members {
		n.Kill()
		n.Configure(func(o *cluster.NodeOptions) { o.Binary = old.program })
	}
	old.run(t, "restore", backup, "--dir", members[0].Dir, "--name", members[0].Name)
	for _, n := range members {
		must(t, n.Start())
	}
	must(t, c.WaitReady(t.Context()))
	sidecars, stubs := c.Nodes(cluster.Server)[:engines], c.Nodes(cluster.Server)[engines:]
	for _, n := range slices.Concat(c.Nodes(cluster.Router), sidecars) {
		restart(t, n, old.program)
	}
	for _, n := range stubs { // The old build refuses a stub's new journal.
		must(t, n.Wipe())
		n.Configure(func(o *cluster.NodeOptions) { o.Binary = old.program })
		must(t, n.Start())
		clustertest.Settle(t, c)
	}

	added := client.Segment{Table: table, Name: "back", Rows: 1, Replicas: []string{"server-000"}}
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: added})
	clustertest.Settle(t, c)
	for i := range c.Nodes(cluster.Router) {
		after, err := c.Router(i).Query(t.Context(), client.Query{Table: table})
		must(t, err)
		if want := rows + added.Rows; after.Rows != want {
			t.Errorf("back on the old build, router %d counts %d rows; want %d", i, after.Rows, want)
		}
	}
}

func restart(t *testing.T, n *cluster.Node, binary string) {
	must(t, n.Terminate(t.Context()))
	n.Configure(func(o *cluster.NodeOptions) { o.Binary = binary })
	must(t, n.Start())
	must(t, n.WaitReady(t.Context()))
}

func (old release) run(t *testing.T, args ...string) {
	out, err := exec.CommandContext(t.Context(), old.program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", args[0], err, out)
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
