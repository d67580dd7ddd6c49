package lab_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/lab/fleet/tally"
)

const tinyScene = `{
	"fleet": {"shape": "groups", "seed": 1, "tables": 3, "segments": 600, "largest": 300, "servers": 6, "growing": 2},
	"routers": 3, "machines": {"loads": 1, "members": 1, "routers": 3, "servers": 3},
	"senders": 1, "stubs_in_process": 2, "router_procs": 1,
	"runs": {"calm": {"queries": 50, "echoes": 50, "changes": 10, "heat": "drift", "warmup_s": 0, "length_s": 2}}
}`

func TestMachinesCheckTheirOwnShares(t *testing.T) {
	t.Parallel()
	clustertest.Reserve(t)
	dir := clustertest.Dir(t)
	scene := filepath.Join(dir, "scene.json")
	clustertest.Must(t, os.WriteFile(scene, []byte(tinyScene), 0o644))
	// The command also fails for a missed wait, which is not this test's concern.
	out, failure := lab(t, "fleet", "local", scene, filepath.Join(dir, "fleet"), "calm", "--lead=10s")
	all, err := tally.Read(filepath.Join(dir, "fleet", "out"), "calm")
	if err != nil {
		t.Fatal(err, failure)
	}
	counts := map[string]int{}
	for _, s := range all {
		for what, n := range s.Counts {
			counts[what] += n
		}
		if len(s.ByRule) > 0 {
			t.Errorf("machine %d found %v", s.Machine.Index, s.Examples)
		}
	}
	for _, what := range []string{"answers checked, with probes", "segments in receipts, checked", "changes acknowledged and checked"} {
		if counts[what] == 0 {
			t.Errorf("no %s:\n%s", what, out)
		}
	}
}
