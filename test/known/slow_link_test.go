package known

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// This bug shows only while a change is on its way to a router, and a busy machine may miss that time.

// withSlowRouter starts a cluster whose router has a slow link. The function that it returns begins a change
// that takes seconds to cross the link, and gives a version that has it, as soon as the store does.
func withSlowRouter(t *testing.T) (_ *cluster.Cluster, clog func() uint64) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 2, Links: true})
	clustertest.Apply(t, c, client.Op{Op: client.OpServer, Server: "ext", State: client.Up})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _, _ = c.Inject(t.Context(), cluster.Slow, "router:0", time.Hour) }) // It ends with the test.
	var large client.Change
	for range 6 * cluster.SlowRate / 1000 {
		var name strings.Builder
		for name.Len() < 990 {
			name.WriteString(rand.Text())
		}
		large.Ops = append(large.Ops, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "wide", Name: name.String(), Replicas: []string{"ext"}}})
	}
	return c, func() (version uint64) {
		running.Go(func() {
			if _, err := c.Store().Apply(t.Context(), large); err != nil && t.Context().Err() == nil {
				t.Errorf("the large change: %v", err)
			}
		})
		clustertest.Eventually(t, clustertest.Patience, func() error {
			at, err := c.Store().Locate(t.Context(), "wide", large.Ops[0].Name, nil)
			if err == nil {
				version = at.Version
			}
			return err
		})
		return version
	}
}

func TestASlowRouterReadsNoReplicaThatTheStoreHasTakenOfflineForLag(t *testing.T) {
	c, clog := withSlowRouter(t)
	addGrowing(t, c)
	stallLaggard(t, c)
	stalled := time.Now().UnixMilli()
	clog()
	awaitOnline(t, c, laggard, false)
	var read bool
	for n := 0; n < 20 && !read; n++ {
		var a client.Answer
		clustertest.Eventually(t, clustertest.Patience, func() (err error) {
			a, err = c.Router(0).Query(t.Context(), client.Query{Table: "t", Affinity: fmt.Sprint(n)})
			return err
		})
		if a.Status != client.Complete || a.Progress == 0 {
			t.Fatalf("the answer is %+v", a)
		}
		read = a.Progress <= stalled
	}
	testkit.IntermittentBug(t, "a replica is read past max_lag until the version that takes it offline reaches the router", read)
}
