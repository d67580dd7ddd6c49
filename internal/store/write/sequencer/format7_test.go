package sequencer_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestBoundsAndLeasesWaitForTheirFormat(t *testing.T) {
	for name, w := range map[string]write{
		"a setting":      change(set("t", `"bounds":"x"`)),
		"an import":      importOf(prune, `{"table":"u","segment":"s","replicas":["SERVER"],"settings":{"bounds":"x"}}`),
		"ending a lease": change(`{"op":"end_leases"}`),
	} {
		for _, format := range []uint64{upgrade.Format5, upgrade.Format6} {
			synctest.Test(t, func(t *testing.T) {
				s := newStoreIn(t, format, change(add("t", "am", 1)))
				if err := w(s, "a"); err == nil || !strings.Contains(err.Error(), "upgrade finish") {
					t.Errorf("%s in format %d got %v", name, format, err)
				}
				s.rig.Finish()
				testkit.Check(w(s, "a"))
			})
		}
	}
}
