package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/lab/stub/timed"
)

const unfinished = "must wait until the upgrade has finished"

// The last release cannot read a version that has bounds, even in a table that is only being staged.
func TestNoBoundsAreStoredBeforeTheFinish(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, release06), Stores: 1, Routers: 1, Servers: 1})
	commit(t, c, "before", c.Node("store:0"))
	upgradeStore(t, c)
	restart(t, c.Node("server-000"), clustertest.Binary(t))

	const segments = 8000 // So many are staged.
	var file strings.Builder
	for i := range segments {
		fmt.Fprintf(&file, `{"table":"measured","segment":"%0100d","replicas":["server-000"],"settings":{"bounds":%q}}`+"\n", i, timed.Column)
	}
	load := func() error {
		_, err := c.Store().Import(t.Context(), strings.NewReader(file.String()), client.ImportOptions{})
		return err
	}
	if err := load(); err == nil || !strings.Contains(err.Error(), unfinished) {
		t.Fatalf("got %v, want a refusal with %q", err, unfinished)
	}
	version := clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: table, Name: "after", Replicas: []string{"server-000"}}})
	await := func(q client.Query, read, ruledOut int) {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if a, err := c.Router(0).Query(t.Context(), q); err != nil || a.Segments != read || a.RuledOut.ByBounds != ruledOut {
				return fmt.Errorf("got %+v: %w", a, err)
			}
			return nil
		})
	}
	await(client.Query{Table: table, MinVersion: version}, 2, 0)

	restart(t, c.Node("router:0"), clustertest.Binary(t))
	clustertest.FinishUpgrade(t, c)
	must(t, load())
	await(client.Query{Table: "measured", Where: []client.Condition{{Column: timed.Column, Max: -1}}}, 0, segments)
}
