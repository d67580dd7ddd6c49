package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

func TestAFirstRowIsRecordedInOneVersionAndOutlastsEveryReplica(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		g.put(growing, 0, 1)
		v := g.version()
		for _, s := range g.servers {
			s.firstRow.Store(new("old"))
			time.Sleep(2 * time.Second)
		}
		g.wantAlways(v, "[0 1] []")
		if got := g.version() - v; got != 1 {
			t.Errorf("it took %d versions", got)
		}
		for _, s := range g.servers {
			s.kill()
			s.firstRow.Store(new("new"))
			s.restartWith(nil)
		}
		time.Sleep(5 * time.Second)
		g.wantPlaced(growing, "[] [0 1]")
		g.wantProblem(0, holdings.OtherData)

		g.servers[0].firstRow.Store(new("old"))
		time.Sleep(time.Minute)
		g.wantPlaced(growing, "[0] [1]")
	})
}

func TestAReplicaThatWasEmptyGoesOfflineAtAnotherFirstRow(t *testing.T) {
	run(t, 2, func(_ *testing.T, g *rig) {
		g.put(growing, 0, 1)
		for i, row := range []string{"old", "new"} {
			g.servers[i].firstRow.Store(&row)
			time.Sleep(2 * time.Second)
		}
		v := g.version()
		g.servers[0].stall() // Its file has lost the name.
		time.Sleep(time.Minute)
		g.wantAlways(v, "[0] [1]")
		g.wantProblem(1, holdings.OtherData)
	})
}
