package upgrade

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestASickLeaderIsReplacedBesideAMemberOfTheLastRelease(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, lastRelease), Faults: true, Fronts: true})
	for _, n := range c.Nodes(cluster.Store)[1:] {
		restart(t, n, clustertest.Binary(t))
	}
	old := c.Node("store:0")
	leader := func() *cluster.Node {
		n, err := c.Leader(t.Context())
		clustertest.Must(t, err)
		return n
	}
	replacedAfter := func(fault func()) {
		t.Helper()
		reigns, err := c.WatchReigns(t.Context())
		clustertest.Must(t, err)
		defer reigns.Stop()
		fault()
		clustertest.Eventually(t, 20*time.Second, func() error {
			if len(reigns.Seen()) == 1 {
				return errors.New("it keeps the lead")
			}
			return nil
		})
	}

	for n := leader(); n != old; n = leader() {
		clustertest.Must(t, errors.Join(n.Terminate(t.Context()), n.Start(), n.WaitReady(t.Context())))
	}
	var cure func() error
	replacedAfter(func() {
		var err error
		cure, err = old.Delay(1200 * time.Millisecond)
		clustertest.Must(t, err)
	})
	clustertest.Must(t, cure())

	// The old member is no witness, so it must be the one to act.
	silent := leader()
	replacedAfter(func() {
		for _, n := range c.Nodes(cluster.Store) {
			clustertest.Must(t, n.Cut(strings.TrimPrefix(silent.URL, "http://")))
		}
	})
	clustertest.Apply(t, c, client.Op{Op: client.OpServer, Server: "elsewhere", State: client.Up})
}
