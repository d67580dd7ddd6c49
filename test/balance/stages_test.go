package balance

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestOldSegmentsMoveToTheColdTierAndNoQueryFails(t *testing.T) {
	t.Parallel()
	hot, cold := []string{server(0), server(1), server(2)}, []string{server(3), server(4)}
	// Each is half a day from a whole number of days old, so none changes its stage while the test runs.
	aged := func(name string, days int, on []string) client.Segment {
		end := time.Now().Add(-time.Duration(24*days+12) * time.Hour).UnixMilli()
		return client.Segment{Table: "t", Name: name, Start: new(end - 1000), End: &end, Rows: 1, Replicas: on}
	}
	var segments []client.Segment
	want := map[string][]string{"late": cold, "new": hot}
	for days := range 20 {
		segments = append(segments, aged(fmt.Sprint("s", days), days, hot))
		if want[segments[days].Name] = hot; days >= 7 {
			want[segments[days].Name] = cold
		}
	}
	s := scene{clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 5, Placement: clustertest.Placement(t, segments...)}), t}
	label := func(tier string, servers []string) {
		for _, name := range servers {
			clustertest.Apply(t, s.Cluster, client.Op{Op: client.OpServer, Server: name, Tier: &tier})
		}
	}
	wantShort := func(n int) {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			if view := s.view(); view.Short.Count != n {
				return fmt.Errorf("%d segments are short, want %d", view.Short.Count, n)
			}
			return nil
		})
	}
	label("hot", hot)
	s.set("t", "age_tiers=hot:3:7d,cold:4")
	wantShort(13)
	s.set("t", "age_tiers=hot:3:7d,cold:2")
	s.fails("13 segments: they stay outside the tier")

	label("cold", cold)
	s.does("+26 -39 x0", "--dry-run")
	clustertest.Apply(t, s.Cluster, client.Op{Op: client.OpAdd, Segment: aged("late", 30, nil)}, client.Op{Op: client.OpAdd, Segment: aged("new", 0, nil)})
	clustertest.Settle(t, s.Cluster)
	moving, moved := context.WithCancel(t.Context())
	var queries sync.WaitGroup
	defer queries.Wait()
	defer moved()
	queries.Go(func() {
		for last := false; !last; time.Sleep(5 * time.Millisecond) {
			last = moving.Err() != nil
			query := client.Query{Table: "t", TimeoutMS: clustertest.Patience.Milliseconds()}
			if answer, err := s.Router(0).Query(context.Background(), query); err != nil || answer.Rows != 22 {
				t.Errorf("a query gives %+v, %v", answer, err)
				return
			}
		}
	})
	s.does("+26 -39 x0", "--rate", "50")
	for _, segment := range s.segments() {
		if got := slices.Sorted(slices.Values(segment.Replicas)); !slices.Equal(got, want[segment.Name]) {
			t.Errorf("%s is on %v, want %v", segment.Name, got, want[segment.Name])
		}
	}
	wantShort(0)
}
