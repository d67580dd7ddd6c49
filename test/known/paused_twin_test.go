package known

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// awaitListing waits until the store lists a server of that name which passes.
func awaitListing(t *testing.T, c *cluster.Cluster, name string, passes func(client.Server) bool) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		servers, err := c.Store().Servers(t.Context(), nil)
		if err != nil {
			return err
		}
		defer servers.Close()
		for s, err := range servers.All() {
			if err != nil || s.Name == name && passes(s) {
				return err
			}
		}
		return fmt.Errorf("the store does not list %s as awaited", name)
	})
}

func TestAServerThatIsPausedAsTheStoreReturnsKeepsItsNameFromATwin(t *testing.T) {
	c := start(t, 0)
	member, first := c.Node("store:0"), c.Node(server)
	member.Kill()
	twin, err := c.Add(cluster.Server, "twin")
	clustertest.Must(t, err)
	twin.Configure(func(o *cluster.NodeOptions) { o.Flags = []string{"--name", server} })
	clustertest.Must(t, twin.Start())

	first.Pause() // For longer than a member keeps its name for it.
	clustertest.Must(t, member.Start())
	awaitListing(t, c, server, func(s client.Server) bool { return strings.HasSuffix(twin.URL, "/"+s.Address) })
	first.Resume()
	var loser *cluster.Node
	clustertest.Eventually(t, clustertest.Patience, func() error {
		for _, loser = range []*cluster.Node{first, twin} {
			if status, _ := loser.Status(t.Context()); strings.Contains(status.Reason, "already running") {
				return nil
			}
		}
		return errors.New("neither is refused")
	})
	testkit.KnownBug(t, "a twin takes the name of a server that is paused for over 4 s as the store returns", loser == first)
}
