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
			ops := make([]client.Op, 12_000)
			for i := range ops {
				ops[i] = client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: fmt.Sprint(i), Replicas: []string{c.Nodes(cluster.Server)[0].Name}}}
			}
			var version uint64
			for some := range slices.Chunk(ops, 3000) {
				version = clustertest.Apply(b, c, some...)
			}
			node := c.Node(wiped.node)
			for b.Loop() {
				b.StopTimer()
				node.Kill()
				clustertest.Must(b, node.Wipe())
				b.StartTimer()
				clustertest.Must(b, node.Start())
				clustertest.Eventually(b, clustertest.Patience, func() error {
					status, reply, err := post(b.Context(), c.Node("router:0").URL+"/v1/query", fmt.Sprintf(`{"table":"t","min_version":%d}`, version))
					if err == nil && status != 200 {
						err = fmt.Errorf("status %d: %.200s", status, reply)
					}
					return err
				})
			}
		})
	}
}
