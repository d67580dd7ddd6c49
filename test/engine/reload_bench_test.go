package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// BenchmarkReload times a wiped node, from its start until 12,000 small replicas answer again.
func BenchmarkReload(b *testing.B) {
	clustertest.Reserve(b)
	for _, wiped := range []struct {
		name, node string
		engines    int
	}{{"stub", "server:0", 0}, {"engine", "engine:0", 1}, {"folder", "server:0", 1}} {
		b.Run(wiped.name, func(b *testing.B) {
			c := clustertest.Start(b, clustertest.Options{
				Routers: 1, Servers: 1, Engines: wiped.engines,
				Nodes: map[string]cluster.NodeOptions{"engine": {Binary: clustertest.Binary(b)}},
			})
			node := c.Node(wiped.node)
			timeReloads(b, c, func() { clustertest.Must(b, node.Wipe()) }, func() { clustertest.Must(b, node.Start()) })
		})
	}
	// The lab's engine spends most of its reload creating files. This one has none.
	b.Run("memory", func(b *testing.B) {
		c, engines := startSidecars(b, 1, 1, "30s")
		e := engines[0]
		timeReloads(b, c, e.Stop, func() {
			e.Wipe()
			e.Restart(b)
		})
	})
}

func timeReloads(b *testing.B, c *cluster.Cluster, stop, startEmpty func()) {
	ops := make([]client.Op, 12_000)
	for i := range ops {
		ops[i] = addOnFirst(fmt.Sprint(i))
	}
	var version uint64
	for some := range slices.Chunk(ops, 3000) {
		version = clustertest.Apply(b, c, some...)
	}
	for b.Loop() {
		b.StopTimer()
		stop()
		b.StartTimer()
		startEmpty()
		clustertest.Eventually(b, clustertest.Patience, func() error {
			status, reply, err := post(b.Context(), c.Node("router:0").URL+"/v1/query", fmt.Sprintf(`{"table":"t","min_version":%d}`, version))
			if err == nil && status != 200 {
				err = fmt.Errorf("status %d: %.200s", status, reply)
			}
			return err
		})
	}
}
