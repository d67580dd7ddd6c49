package engine

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// An engine lists only ids, so nothing but a fresh id tells the new segment from the forgotten one.
func TestAnOlderEngineDiskIsNotReadAsASegmentThatARewoundStoreAdded(t *testing.T) {
	c, engines := startSidecars(t, 1, 1, "1s")
	e, sidecar, router, members := engines[0], c.Node("server:0"), c.Node("router:0"), c.Nodes(cluster.Store)
	restart := func(between func(*cluster.Node) error, nodes ...*cluster.Node) {
		for _, node := range nodes {
			node.Kill()
		}
		for _, node := range nodes {
			clustertest.Must(t, between(node))
			clustertest.Must(t, node.Start())
		}
	}
	add := func(name string) (query string) {
		clustertest.Settle(t, c)
		version := clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: name, Replicas: []string{sidecar.Name}}})
		return fmt.Sprintf(`{"table":"t","min_version":%d,"merge":{"by":["segment"],"sum":["n"]}}`, version)
	}
	restart((*cluster.Node).SaveDisk, members...)
	add("old")
	olderDisk := e.Held()

	// No node is left that remembers the old segment.
	sidecar.Kill()
	router.Kill()
	e.Wipe()
	restart((*cluster.Node).RestoreDisk, members...)
	restart((*cluster.Node).Wipe, sidecar, router)
	query := add("new")

	e.Stop()
	e.Wipe()
	for id, name := range olderDisk {
		e.Gain(id, name)
	}
	e.Restart(t)
	expectResult(t, c, query, `[{"segment":"new","n":1}]`)
}
