package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// overAnyDisk makes a server low on disk, if it wants so much left.
const overAnyDisk = "900PB"

func restartKeepingFree(t *testing.T, server *cluster.Node, room string) {
	server.Kill()
	server.Configure(func(o *cluster.NodeOptions) { o.Flags = []string{"--label=keep_free=" + room} })
	must(t, server.Start())
}

func TestStatusNamesAServerThatIsLowOnDiskAndTheBalancerGivesItNothing(t *testing.T) {
	t.Parallel()
	c, sh := start(t, clustertest.Options{Stores: 1, Routers: 1})
	sh.run("table", "set", "orders", "replicas=2")
	low := server(3) // It has one replica, and each other has 32.
	restartKeepingFree(t, c.Node(low), overAnyDisk)
	until(t, "status names it", func() bool {
		out := sh.run("status")
		return strings.Contains(out, "LOW ON DISK, and passed over for new replicas: "+low+".") && strings.Contains(out, "4 of 4 servers up")
	})
	row := func() client.ClusterServer {
		servers := ask[client.Cluster](sh, "status").Servers
		return servers[slices.IndexFunc(servers, func(s client.ClusterServer) bool { return s.Name == low })]
	}
	balanced := func() (replicas int) {
		sh.run("balance")
		s := row()
		return s.Replicas + s.Offline
	}
	if n := balanced(); n > 1 {
		t.Errorf("it has been given %d replicas", n-1)
	}

	restartKeepingFree(t, c.Node(low), "1B")
	until(t, "it has room", func() bool { s := row(); return s.State == client.Up && s.Disk.KeepFree == 1 && !s.Disk.Low() })
	if n := balanced(); n < 10 {
		t.Errorf("with room, it has only %d replicas", n)
	}
}
