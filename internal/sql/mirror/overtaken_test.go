package mirror

import (
	"fmt"
	"strings"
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

	runOvertaken := func(times int) ([]Result, error) {
		folder.write(fmt.Sprint(times, ".parquet"), 1)
		folder.after = func(walk int, seen []source.Entry) []source.Entry {
			if times--; times >= 0 {
				settings := placement.Attrs{settingBase: fmt.Sprint("rival-", walk)}
				clustertest.Apply(t, c, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "t"}, Settings: settings})
			}
			return seen
		}
		return m.Once(t.Context())
	}
	if results, err := runOvertaken(3 * mostTries); err != nil || results[0].Files != 2 {
		t.Errorf("got %v and %v", results, err)
	}
	if _, err := runOvertaken(10 * mostRaces); !strings.Contains(fmt.Sprint(err), "stop its watcher") {
		t.Errorf("a run that never wins got %v", err)
	}
}
