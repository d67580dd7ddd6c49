package upgrade

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
)

func TestOldMembersCutOffFromAnExternalEtcdHoldUpNoChange(t *testing.T) {
	t.Parallel()
	old := clustertest.Release(t, lastRelease)
	etcd := membertest.PlainEtcd(t, 1)
	c := clustertest.Start(t, clustertest.Options{Binary: old, Routers: 1, Servers: 1, Faults: true, StoreFlags: []string{"--etcd=" + etcd[0].URL}})
	members := c.Nodes(cluster.Store)
	restart(t, members[0], clustertest.Binary(t))
	commit(t, c, "first", members...)
	for _, n := range members[1:] {
		must(t, n.Cut(consensus.ExternalClass))
	}
	commit(t, c, "second", members[0])
	members[1].Kill()
	commit(t, c, "third", members[0])
}
