package known

import (
	"net/url"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The bug does not show if the lead happens to move during the cut.
func TestAServerThatOnlyTheLeaderCannotHearStaysUp(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 3, Servers: 2, Faults: true})
	leader, err := c.Leader(t.Context())
	clustertest.Must(t, err)
	address, err := url.Parse(leader.URL)
	clustertest.Must(t, err)
	cut := c.Nodes(cluster.Server)[0]
	clustertest.Must(t, cut.Cut(address.Host))

	var down bool
	for end := time.Now().Add(10 * time.Second); !down && time.Now().Before(end) && backoff.Sleep(t.Context(), 100*time.Millisecond); {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			servers, err := c.Store().Servers(t.Context(), nil)
			if err != nil {
				return err
			}
			for s, err := range servers.All() {
				if err != nil {
					return err
				}
				down = down || s.Name == cut.Name && s.State == client.Down
			}
			return nil
		})
	}
	testkit.IntermittentBug(t, "a server that reaches every member but the leader is marked down", down)
}
