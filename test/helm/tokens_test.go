package helm

import (
	"os/exec"
	"strings"
	"testing"
)

// A reader's certificate, which Prometheus has, can query any table of a plain router.
func TestNoPlainRouterFollowsTheTablesThatTokensGuard(t *testing.T) {
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("helm is not on PATH")
	}
	const plain = "image=tidemark:test,tlsSecret=node"
	const guarded = plain + ",sql.data=s3://lake/v1,gateway.tokenKeysSecret=keys"
	for values, want := range map[string]string{
		plain:                          "replicas: 3",
		plain + ",router.replicas=0":   "replicas: 0",
		guarded:                        "replicas: 0",
		guarded + ",router.replicas=0": "replicas: 0",
		guarded + ",router.replicas=2": "with no token",
		guarded + ",router.replicas=2,router.extraArgs={--tables=}":       "with no token",
		guarded + ",router.replicas=2,router.extraArgs={--tables=orders}": "replicas: 2",
		guarded + ",router.extraArgs={--tables,orders}":                   "replicas: 3",
	} {
		out, err := exec.CommandContext(t.Context(), "helm", "template", release, chart, "--show-only=templates/router.yaml", "--set="+values).CombinedOutput()
		if !strings.Contains(string(out), want) {
			t.Errorf("%s: want %q, got %v\n%s", values, want, err, out)
		}
	}
}
