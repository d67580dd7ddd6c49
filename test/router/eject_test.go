package router_test

import (
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAnEjectedRouterFreesWritersAndRefusesUntilItHasTheirChanges(t *testing.T) {
	t.Parallel()
	list, more := segments("s", 1, "server-000"), segments("more", 9000, "server-000")
	c := clustertest.Start(t, clustertest.Options{
		Stores: 1, Routers: 3, Links: true, StoreFlags: []string{"--eject-routers-after", "2s"}, Placement: clustertest.Placement(t, list...),
	})
	slow := c.Node("router:0")
	cure, err := slow.Narrow(1000) // The change would take longer to cross than the test waits.
	clustertest.Must(t, err)
	var ops []client.Op
	for _, s := range more {
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: s})
	}
	clustertest.Apply(t, c, ops...)
	awaitProbe(t, c, slow.URL, "catching up")
	ask(t, c, everything).refused(t, http.StatusServiceUnavailable, "not_ready")

	clustertest.Must(t, cure())
	awaitProbe(t, c, slow.URL, isReady)
	ask(t, c, everything).covers(t, append(list, more...))
}
