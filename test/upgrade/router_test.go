package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARouterKeepsItsFolderThroughAnUpgradeAndBackAcrossATrim(t *testing.T) {
	t.Parallel()
	old := clustertest.Release(t, lastRelease)
	c := clustertest.Start(t, clustertest.Options{
		Binary: old, Stores: 1, Routers: 1, Servers: 1,
		StoreFlags: []string{"--log-keep=4"}, RouterFlags: []string{"--checkpoint-every=100ms"},
	})
	router, member := c.Nodes(cluster.Router)[0], c.Nodes(cluster.Store)[0]
	for turn, next := range []struct{ binary, saves string }{{old, "checkpoint 1"}, {clustertest.Binary(t), "checkpoint 2"}, {old, "checkpoint 1"}} {
		router.Kill()
		restart(t, member, next.binary)
		status, err := member.Status(t.Context())
		must(t, err)
		for i := 0; uint64(clustertest.Metric(t, c, member, "tidemark_store_log_trimmed_version")) <= status.Version; i++ {
			commit(t, c, fmt.Sprint(turn, "-", i), member)
		}
		startOn(t, router, next.binary)
		clustertest.Settle(t, c)
		clustertest.Eventually(t, clustertest.Patience, func() error {
			saved, err := os.ReadFile(filepath.Join(router.Dir, "checkpoint"))
			if line, _, _ := strings.Cut(string(saved), "\n"); err == nil && !strings.HasSuffix(line, next.saves) {
				err = fmt.Errorf("the router has saved a %q, want a %q", line, next.saves)
			}
			return err
		})
	}
}
