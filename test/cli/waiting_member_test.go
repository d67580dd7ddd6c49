package cli

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAWaitingMemberDoesNotPassForAnEmptyStore(t *testing.T) {
	t.Parallel()
	c, sh := start(t, clustertest.Options{Routers: 1, Faults: true})
	members := c.Nodes(cluster.Store)
	first := members[0]
	first.Kill()
	must(t, first.Cut("stores", members[1].Name, members[2].Name))
	must(t, first.Start())
	until(t, "it answers", func() bool { _, err := first.Status(t.Context()); return err == nil })

	contains(t, sh.run("table", "list"), "orders")
	until(t, "status is the others'", func() bool { out, _, _ := sh.try("status"); return strings.Contains(out, "49 segments") })
	sh.fails("quorum", "table", "list", "--stores", first.URL, "--timeout=2s")
	sh.fails("has loaded the placement", "status", "--stores", first.URL)
}
