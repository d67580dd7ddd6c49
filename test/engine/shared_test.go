package engine

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// awaitReason waits for a server to say why it is not ready.
func awaitReason(t *testing.T, n *cluster.Node, words string) (stats client.HolderStats) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		response, err := http.DefaultClient.Do(testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+"/v1/status", nil)))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if err := json.NewDecoder(response.Body).Decode(&stats); err != nil || stats.Ready || !strings.Contains(stats.Reason, words) {
			return fmt.Errorf("%s has the status %+v: %w", n.Name, stats, err)
		}
		return nil
	})
	return stats
}

func TestSidecarsThatShareAnEngineFromTwoMachinesKeepItsLastCopy(t *testing.T) {
	t.Parallel()
	c, engines := startSidecars(t, 0, 1, "100ms")
	// A second address is as good as a second machine.
	alias, listener := &http.Server{Handler: engines[0]}, testkit.Must(net.Listen("tcp", addSidecar(t, c)))
	go func() { _ = alias.Serve(listener) }()
	t.Cleanup(func() { alias.Close() })
	if awaitReason(t, c.Node("server:1"), fmt.Sprintf("belongs to server %q", server(0))).Registered {
		t.Error("the second sidecar has registered")
	}

	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: "s", Rows: 1, Replicas: []string{server(0)}}})
	move := client.Op{Op: client.OpMove, Segment: client.Segment{Table: "t", Name: "s"}, From: server(0), To: server(1)}
	if _, err := c.Store().Apply(t.Context(), client.Change{Ops: []client.Op{move}}); err == nil {
		t.Error("the engine's one copy was moved onto itself")
	}
	awaitHeld(t, engines[0], "s")
}

func TestAnEngineThatGivesNoNameIsDownUntilItDoes(t *testing.T) {
	t.Parallel()
	c, engines := startSidecars(t, 0, 1, "100ms")
	engines[0].SetName("")
	awaitReason(t, c.Node("server:0"), "reply to GET /segments with")
	awaitState(t, c, server(0), client.Down)
	engines[0].SetName(server(0))
	awaitState(t, c, server(0), client.Up)
}
