package upgrade

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAGroupedTableGetsBandsAtTheFinishAndNoOldSegmentMoves(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, release06), Stores: 1, Routers: 1, Servers: 4, Balancer: true})
	shards := [][]string{{"server-000", "server-001"}, {"server-002", "server-003"}}
	want := map[string]string{}
	// add lists a day of a partition on the named servers, or lets the store pick. It belongs in that shard.
	add := func(partition int32, day, shard int, named []string) {
		start := (time.Duration(day) * 24 * time.Hour).Milliseconds()
		s := client.Segment{Table: table, Name: fmt.Sprint(partition, "-", day), Partition: &partition, Start: &start, End: new(start + 1), Rows: 1, Replicas: named}
		clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: s})
		want[s.Name] = fmt.Sprint(shards[shard])
	}
	set := func(settings map[string]string) error {
		_, err := c.Store().Apply(t.Context(), changeOf(client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings}))
		return err
	}
	settle := func() {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			placed, err := c.Store().Placement(t.Context(), nil)
			if err != nil {
				return err
			}
			defer placed.Close()
			got := map[string]string{}
			for s, err := range placed.All() {
				if err != nil {
					return err
				}
				got[s.Name] = fmt.Sprint(s.Replicas)
			}
			if !maps.Equal(got, want) {
				return fmt.Errorf("the segments are on %v, want %v", got, want)
			}
			return nil
		})
		clustertest.Settle(t, c)
		if a := testkit.Must(c.Router(0).Query(t.Context(), client.Query{Table: table})); a.Rows != int64(len(want)) {
			t.Fatalf("a query counts %d rows of %d", a.Rows, len(want))
		}
	}
	for day := range 4 {
		add(0, day, 0, shards[0])
		add(1, day, 1, shards[1])
	}
	must(t, set(map[string]string{"replicas": "2", "group_size": "2"}))

	// The last release's balancer would move each banded segment back, so none is banded while it may run.
	current := clustertest.Binary(t)
	for _, role := range []cluster.Role{cluster.Store, cluster.Router, cluster.Server} {
		for _, n := range c.Nodes(role) {
			restart(t, n, current)
		}
	}
	must(t, set(map[string]string{"x_edited": "yes"}))
	if err := set(map[string]string{"group_band": "6h"}); err == nil || !strings.Contains(err.Error(), unfinished) {
		t.Fatalf("got %v, want a refusal with %q", err, unfinished)
	}
	add(0, 4, 0, nil)
	add(1, 4, 1, nil)
	settle()

	balancer := c.Nodes(cluster.Balancer)[0]
	must(t, balancer.Terminate(t.Context()))
	clustertest.FinishUpgrade(t, c)
	startOn(t, balancer, current)
	add(0, 5, 1, nil)
	add(1, 5, 0, shards[1]) // This writer knows no bands.
	add(0, 6, 0, nil)
	add(1, 6, 1, shards[1])
	settle()
}
