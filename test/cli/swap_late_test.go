package cli

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARoutersAnswerSaysThatAStreamHasBroughtRowsOfASwappedTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 1})
	sh := in(t, c.Dir())
	clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: stream("g0")}, client.Op{Op: client.OpAdd, Segment: hours("day", 0, 24)})
	sh.run("table", "set", "sales", "history_table=history", "live_table=live", "handover=segments")
	sh.run("table", "swap", "sales", "--start=0", fmt.Sprint("--end=", 24*hour), "--from-table=day", "--keep=g0")
	clustertest.Apply(t, c, replacing("g0", hours("live", 23, 24), stream("g1")))
	head := testkit.Must(c.Store().CurrentCluster(t.Context())).Version
	a, err := c.Router(0).Query(t.Context(), client.Query{Table: "sales", MinVersion: head})
	testkit.KnownBug(t, "a router's answer reads live rows of a swapped time, and has no mark", err == nil && a.Status == "complete" && a.Segments == 3)
}
