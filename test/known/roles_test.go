package known

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheBalancerNeedsNoCertificateThatCanActAsANode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Servers: 1, TLS: true})
	balance := func(role string) (string, error) {
		out, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "balance",
			"--stores", c.Node("store:0").URL, "--tls-dir", filepath.Join(c.Dir(), "certs", role)).CombinedOutput()
		return string(out), err
	}
	if out, err := balance("node"); err != nil {
		t.Fatalf("as a node: %v: %s", err, out)
	}
	out, err := balance("writer")
	if err != nil && !strings.Contains(out, "node role") {
		t.Fatalf("as a writer: %v: %s", err, out)
	}
	testkit.KnownBug(t, "the balancer needs a node's certificate, which can act as any node", err != nil)
}
