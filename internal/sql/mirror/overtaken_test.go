package mirror

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// A watcher of a busy folder is stood in for by a write to the table as each listing ends.
func TestASingleRunOutlastsAWatcherThatOvertakesItsPasses(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Servers: 2})
	p, folder := newPass(t)
	p.cfg.Store = c.Store()
	m := New(p.cfg)
	folder.write("first.parquet", 1)
	testkit.Must(m.Once(t.Context()))

	folder.write("second.parquet", 1)
	races := mostTries + 2
	folder.after = func(walk int, seen []source.Entry) []source.Entry {
		if races--; races >= 0 {
			settings := placement.Attrs{settingBase: fmt.Sprint("rival-", walk)}
			clustertest.Apply(t, c, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "t"}, Settings: settings})
		}
		return seen
	}
	if results, err := m.Once(t.Context()); err != nil || results[0].Files != 2 {
		t.Errorf("got %v and %v", results, err)
	}
}

func TestASingleRunThatIsOvertakenNeverPausesAndEndsAllTheSame(t *testing.T) {
	run := tries{occasion: explicit}
	for race := 1; race <= mostRaces; race++ {
		if pause, again := run.after(errAnnounced); pause != 0 || again != (race < mostRaces) {
			t.Fatalf("after race %d it pauses for %v, and again is %t", race, pause, again)
		}
	}
}
