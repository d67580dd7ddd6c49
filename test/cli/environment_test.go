package cli

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestACommandActsOnlyOnTheClusterThatWasTyped(t *testing.T) {
	t.Parallel()
	start := func(segments ...string) (dir, stores string) {
		var list []client.Segment
		for _, name := range segments {
			list = append(list, client.Segment{Table: "t", Name: name, Rows: 1, Replicas: []string{"server-000"}})
		}
		c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Placement: clustertest.Placement(t, list...)})
		return c.Dir(), c.Nodes(cluster.Store)[0].URL
	}
	trial, _ := start("a")
	_, live := start("a", "b")

	shell{t: t, env: []string{"TIDEMARK_STORES=" + live}}.run("table", "set", "--dir", trial, "t", "replicas=1")
	if tables := (shell{t: t}).run("table", "list", "--stores", live); strings.Contains(tables, "replicas=1") {
		t.Errorf("--dir changed the environment's cluster:\n%s", tables)
	}
	if got := ask[client.Answer](in(t, trial), "query", "--stores", live, "t"); got.Segments != 2 {
		t.Errorf("--stores was answered by the environment's cluster: %+v", got)
	}
	shell{t: t, env: []string{"TIDEMARK_STORES=" + live, "TIDEMARK_DIR=" + trial}}.fails("each name a cluster", "table", "list")
	shell{t: t}.fails("another store", "table", "list", "--dir", trial, "--stores", live)
}
