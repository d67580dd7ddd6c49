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

func isAt(s client.Server, n *cluster.Node) bool { return strings.HasSuffix(n.URL, "/"+s.Address) }

// startTwin starts a second process under the name of the cluster's server.
func startTwin(t *testing.T, c *cluster.Cluster) *cluster.Node {
	twin, err := c.Add(cluster.Server, "twin")
	clustertest.Must(t, err)
	twin.Configure(func(o *cluster.NodeOptions) { o.Flags = []string{"--name", server} })
	clustertest.Must(t, twin.Start())
	return twin
}

// refused waits until one of these says that another process has its name.
func refused(t *testing.T, nodes ...*cluster.Node) (loser *cluster.Node) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		for _, loser = range nodes {
			if status, _ := loser.Status(t.Context()); strings.Contains(status.Reason, "already running") {
				return nil
			}
		}
		return errors.New("none is refused")
	})
	return loser
}

func TestAServerThatIsPausedAsTheStoreReturnsKeepsItsNameFromATwin(t *testing.T) {
	c := start(t, 0)
	member, first := c.Node("store:0"), c.Node(server)
	member.Kill()
	twin := startTwin(t, c)

	first.Pause() // For longer than a member keeps its name for it.
	clustertest.Must(t, member.Start())
	awaitListing(t, c, server, func(s client.Server) bool { return isAt(s, twin) })
	first.Resume()
	testkit.KnownBug(t, "a twin takes the name of a server that is paused for over 4 s as the store returns", refused(t, first, twin) == first)
}

func TestAServerThatIsPausedUnderARunningStoreKeepsItsNameFromATwin(t *testing.T) {
	c := start(t, 0)
	first := c.Node(server)
	first.Pause()
	awaitListing(t, c, server, func(s client.Server) bool { return s.State == client.Down })
	twin := startTwin(t, c)
	awaitListing(t, c, server, func(s client.Server) bool { return isAt(s, twin) })
	first.Resume()
	testkit.KnownBug(t, "a twin that starts while a server is paused takes its name", refused(t, first, twin) == first)
}

// The store cannot tell this server from those above. A fix for them must leave this test passing.
func TestAServerThatHangsForGoodIsReplacedByOneThatWasRefused(t *testing.T) {
	c := start(t, 0)
	replacement := startTwin(t, c)
	refused(t, replacement)
	c.Node(server).Pause()
	awaitListing(t, c, server, func(s client.Server) bool { return isAt(s, replacement) && s.State == client.Up })
}
