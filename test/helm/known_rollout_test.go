package helm

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// Under the Parallel policy, Kubernetes' own rollout looks only at the pods that it has replaced. So it stops the last ready one.
func TestNoSetIsRolledWithoutRegardToItsPodsThatAreDown(t *testing.T) {
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("helm is not on PATH")
	}
	heedless := func(set string) bool {
		out, err := exec.CommandContext(t.Context(), "helm", "template", release, chart, "--show-only=templates/"+set+".yaml",
			"--set=image=tidemark:test,tlsSecret=node,sql.data=s3://lake/v1,gateway.tokenKeysSecret=keys").CombinedOutput()
		text := string(out)
		if err != nil || !strings.Contains(text, "kind: StatefulSet") {
			t.Fatalf("%s: %v\n%s", set, err, text)
		}
		return strings.Contains(text, "podManagementPolicy: Parallel") && !strings.Contains(text, "type: OnDelete")
	}
	if heedless("store") {
		t.Fatal("the members are left to Kubernetes' own rollout")
	}
	for _, set := range []string{"gateway", "server", "router"} {
		testkit.KnownBug(t, "with one "+set+" down, an upgrade stops another", heedless(set))
	}
}
