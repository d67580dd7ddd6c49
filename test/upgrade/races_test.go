package upgrade

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFinishUnderTLSMayRaceAnImportAndReturningOldNodes(t *testing.T) {
	t.Parallel()
	const size = 30_000 // An import stages so many, and then switches.
	old, current := clustertest.Release(t, release06), clustertest.Binary(t)
	c := clustertest.Start(t, clustertest.Options{Binary: old, Routers: 1, Servers: 1, TLS: true})
	load := func(rows int, base uint64) (client.ImportProgress, error) {
		var file bytes.Buffer
		for i := range size {
			fmt.Fprintf(&file, `{"table":"large","segment":"s%d","rows":%d,"replicas":["ext"]}`+"\n", i, rows)
		}
		return c.Store().Import(t.Context(), &file, client.ImportOptions{External: true, Base: base})
	}
	for _, ops := range clustertest.ReleasedTables("server-000") {
		clustertest.Apply(t, c, ops...)
	}
	clustertest.Settle(t, c)
	want := testkit.Must(c.Router(0).Query(t.Context(), client.Query{Table: "sales"}))
	sleepers := []*cluster.Node{c.Node("router:0"), c.Node("server:0")}
	for _, n := range slices.Concat(c.Nodes(cluster.Store), sleepers) {
		restart(t, n, current)
	}
	convert(t, c)
	for _, n := range sleepers {
		must(t, n.Terminate(t.Context()))
	}
	base := testkit.Must(load(1, 0)).Version
	awaitUnready(t, c)

	var racing sync.WaitGroup
	racing.Go(func() {
		if done, err := load(2, base); err != nil || done.Changed != size {
			t.Errorf("the import gave %+v, %v", done, err)
		}
	})
	var finish client.Finish
	for _, u := range testkit.Must(c.Store().CheckUpgrade(t.Context())).Unready {
		finish.Accept = append(finish.Accept, u.Label())
	}
	for _, n := range sleepers {
		startOn(t, n, old)
	}
	_, refused := c.Store().FinishUpgrade(t.Context(), finish)
	racing.Wait()
	// Either an old node was in time to stop the finish, or it is turned away.
	if refused != nil {
		awaitUnready(t, c, "router/"+sleepers[0].Name, "server/"+sleepers[1].Name)
	}
	for _, n := range sleepers {
		if refused == nil {
			awaitComplaint(t, n, storeTooNew)
		}
		restart(t, n, current)
	}

	clustertest.FinishUpgrade(t, c)
	clustertest.Settle(t, c)
	if got, err := c.Router(0).Query(t.Context(), client.Query{Table: "sales"}); err != nil || got.Checksum != want.Checksum {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	if again, err := load(2, base); err != nil || again.Unchanged != size {
		t.Errorf("the import's repeat gave %+v, %v", again, err)
	}
}
