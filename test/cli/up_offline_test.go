package cli

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestANewClusterTakesAPlacementsOfflineReplicasAsSwitchedOff(t *testing.T) {
	t.Parallel()
	const lines = `{"table":"t","segment":"a","rows":1,"replicas":["east-1"],"offline":["east-2"] }` + "\r\n\r\n" +
		`{"table":"t","segment":"b","rows":1,"replicas":["east-2"],"offline":["east-1"],"switched_off":true}`
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Placement: file(t, "placement.jsonl", lines)})
	contains(t, in(t, c.Dir()).run("export"), `"offline":["east-2"],"switched_off":true`, `"offline":["east-1"],"switched_off":true`)
}
