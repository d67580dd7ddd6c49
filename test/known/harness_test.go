package known

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

const server = "server-000"

func start(t *testing.T, routers int) *cluster.Cluster {
	t.Parallel()
	return clustertest.Start(t, clustertest.Options{Stores: 1, Routers: routers, Servers: 1})
}

func set(table string, settings map[string]string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings}
}
