package lab_test

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestKeysAndHybridTablesUnderFaultsBreakNoPromise(t *testing.T) {
	t.Parallel()
	out, err := lab(t, "bench", "--routing", "--shape", "overlap", "--segments", "1200", "--tables", "3", "--servers", "6", "--routers", "2",
		"--rate", "60", "--changes", "15", "--faults", "6", "--duration", "15s", "--operator", "off", "--dir", filepath.Join(t.TempDir(), "cluster"))
	clustertest.Must(t, err)
	var result struct{ History recording.Dir }
	clustertest.Must(t, json.Unmarshal(out, &result))
	var byKey, split int
	for x, err := range recording.Read[recording.Exchange](result.History, recording.Answers) {
		clustertest.Must(t, err)
		if x.Answer.Status == client.Complete && x.Answer.Segments > 0 {
			byKey += min(len(x.Query.Keys), 1)
			split += len(x.Answer.Halves) / 2
		}
	}
	if byKey == 0 || split == 0 {
		t.Errorf("%d complete answers were by key, and %d from two halves", byKey, split)
	}
}
