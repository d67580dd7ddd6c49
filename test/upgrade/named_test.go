package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestNamingAVersionWaitsForTheFinish(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, lastRelease), Stores: 1, Routers: 1, Servers: 1})
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: "s", Replicas: []string{"server-000"}}})
	await := func(reason, saying string) {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			a, err := c.Router(0).Query(t.Context(), client.Query{Table: "t", Version: client.CurrentVersion})
			if err == nil && reason != "" {
				t.Fatalf("it was answered with no lease: %+v", a)
			}
			if a.Status == "" || a.Reason != reason || !strings.Contains(a.Error, saying) {
				return fmt.Errorf("got %+v", a)
			}
			return nil
		})
	}
	restart(t, c.Node("router:0"), clustertest.Binary(t))
	await("no_lease", "a member is of an earlier release")
	upgradeStore(t, c)
	await("no_lease", unfinished)
	restart(t, c.Node("server-000"), clustertest.Binary(t))
	clustertest.FinishUpgrade(t, c)
	await("", "")
}
