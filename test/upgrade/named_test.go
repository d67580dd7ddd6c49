package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/lab/stub/timed"
)

func TestNamingAVersionWaitsForTheFinish(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, release06), Stores: 1, Routers: 1, Servers: 1})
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

var setBounds = client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{"bounds": timed.Column}}

func refusesBoundsAndLeases(t *testing.T, c *cluster.Cluster) {
	if _, err := c.Store().Apply(t.Context(), client.Change{Ops: []client.Op{setBounds}}); err == nil || !strings.Contains(err.Error(), unfinished) {
		t.Errorf("bounds before the finish: %v", err)
	}
	if a, _ := c.Router(0).Query(t.Context(), client.Query{Table: table, Version: client.CurrentVersion}); a.Reason != "no_lease" {
		t.Errorf("a named version before the finish: %+v", a)
	}
}

// useBoundsAndLeases names a version of the table that is being refreshed, and returns a check that it has not changed.
func useBoundsAndLeases(t *testing.T, c *cluster.Cluster) (stillReads func()) {
	clustertest.Apply(t, c, setBounds)
	var first client.Answer
	clustertest.Eventually(t, clustertest.Patience, func() (err error) {
		a, err := c.Router(0).Query(t.Context(), client.Query{Table: table, Where: []client.Condition{{Column: timed.Column, Max: -1}}})
		if err != nil || a.RuledOut.ByBounds == 0 {
			return fmt.Errorf("nothing is ruled out in %+v: %w", a, err)
		}
		first, err = c.Router(0).Query(t.Context(), client.Query{Table: table, Version: client.CurrentVersion})
		return err
	})
	return func() {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if a, err := c.Router(1).Query(t.Context(), client.Query{Table: table}); err != nil || a.Rows <= first.Rows {
				return fmt.Errorf("nothing has been refreshed in %+v: %w", a, err)
			}
			return nil
		})
		if a, err := c.Router(1).Query(t.Context(), client.Query{Table: table, Version: *first.Version}); err != nil || !a.Named || a.Rows != first.Rows {
			t.Errorf("it was %+v, and is %+v: %v", first, a, err)
		}
	}
}
