package lab_test

import (
	"encoding/json"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/lab/run"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

func TestEveryFeatureUnderEveryKindOfFaultBreaksNoPromise(t *testing.T) {
	t.Parallel()
	out, err := lab(t, "bench", "--segments", "600", "--tables", "3", "--servers", "6", "--routers", "2", "--rate", "30", "--changes", "10",
		"--faults", "12", "--duration", "40s", "--recovery", "15s", "--dir", clustertest.Dir(t))
	clustertest.Must(t, err)
	var r run.Result
	clustertest.Must(t, json.Unmarshal(out, &r))
	if r.Judged[check.Generation] == 0 || r.Judged[check.Gap] == 0 || r.Judged[check.Streams] == 0 || r.Judged[check.Shared] == 0 || r.Balanced == 0 || r.Restores == 0 {
		t.Errorf("some feature left nothing to check: %s", out)
	}
	injected := map[trace.FaultKind]bool{}
	for f, err := range recording.Read[recording.Fault](recording.Dir(r.History), recording.Faults) {
		clustertest.Must(t, err)
		injected[f.Kind] = true
	}
	if len(injected) != len(trace.FaultKinds) {
		t.Errorf("the only kinds of fault were %v", injected)
	}
}
