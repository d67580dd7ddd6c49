package known

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/lab/stub"
)

const laggard = "server-001"

// addGrowing puts a growing segment on two servers.
func addGrowing(t *testing.T, c *cluster.Cluster) {
	clustertest.Apply(t, c,
		client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: "s", Growing: true, Replicas: []string{server, laggard}}},
		set("t", map[string]string{"max_lag": "2s"}))
}

// stallLaggard stops one server's consumer.
func stallLaggard(t *testing.T, c *cluster.Cluster) {
	resp, err := c.HTTP().Post(c.Node(laggard).URL+stub.DelaysPath, "application/json", strings.NewReader(`{"stall_ms":3600000}`))
	clustertest.Must(t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Fatalf("the stall got %s", resp.Status)
	}
}

// online lists the growing segment's online replicas at a version, or at the head.
func online(t *testing.T, c *cluster.Cluster, version *uint64) []string {
	t.Helper()
	lines, err := c.Store().Placement(t.Context(), version)
	clustertest.Must(t, err)
	defer lines.Close()
	for s, err := range lines.All() {
		if clustertest.Must(t, err); s.Growing {
			return s.Replicas
		}
	}
	t.Fatal("no growing segment is listed")
	return nil
}

func awaitOnline(t *testing.T, c *cluster.Cluster, name string, want bool) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if got := online(t, c, nil); slices.Contains(got, name) != want {
			return fmt.Errorf("the online replicas are %v", got)
		}
		return nil
	})
}

func TestALastResortIsOnlineInTheVersionThatDeclaresTheBetterServerDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Servers: 2})
	addGrowing(t, c)
	stallLaggard(t, c)
	awaitOnline(t, c, laggard, false)
	var version uint64
	// A busy machine can get the other server marked down meanwhile, which brings the laggard online early.
	clustertest.Eventually(t, clustertest.Patience, func() error {
		declare := func(state client.State) uint64 {
			return clustertest.Apply(t, c, client.Op{Op: client.OpServer, Server: server, State: state})
		}
		declare(client.Up)
		version = declare(client.Down)
		if before := online(t, c, new(version-1)); slices.Contains(before, laggard) {
			return fmt.Errorf("%v were online before the change", before)
		}
		return nil
	})
	if got := online(t, c, &version); !slices.Contains(got, laggard) {
		t.Fatalf("only %v are online", got)
	}

	// A revert undoes the writer's part, and leaves the replicas to their lag.
	_, err := c.Store().Revert(t.Context(), client.Revert{From: version, To: version})
	clustertest.Must(t, err)
	awaitOnline(t, c, laggard, false)
	clustertest.Apply(t, c, client.Op{Op: client.OpServer, Server: server, State: client.Down})
	awaitOnline(t, c, laggard, true)
}
