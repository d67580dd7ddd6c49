package heat

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestByDefaultEachNewDayOfAPartitionIsOnItsGroupsNextServers(t *testing.T) {
	f := startFleet(t, map[string]string{"replicas": "2", "group_size": "3"}, segment(0, 0, 0, 1), segment(1, 0, 2, 3), segment(2, 0, 4, 5))
	want := map[string]string{"p0-0": "0 1", "p1-0": "2 3", "p2-0": "4 5"}
	for day, servers := range []string{"2 3", "4 5", "0 1", "2 3"} {
		s := segment(0, (time.Duration(24*day+1) * time.Hour).Milliseconds())
		f.apply(client.Op{Op: client.OpAdd, Segment: s})
		want[s.Name] = servers
	}
	f.has(want)
	clustertest.Settle(t, f.Cluster)
	if a, err := f.Router(0).Query(t.Context(), client.Query{Table: "t", Partitions: []int32{0}}); err != nil || a.Rows != 5 {
		t.Errorf("a query gave %d rows, and %v", a.Rows, err)
	}
	f.refuses(http.StatusConflict, "first set group_band=off", set(map[string]string{"policy": "strict_groups"}))
}
