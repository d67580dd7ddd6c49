package sql

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestEachKindOfScanFollowsAStreamAsItGrowsAndIsCommitted(t *testing.T) {
	f := newFeed(t)
	for round := range 3 {
		f.produce(30)
		if round == 1 {
			f.commit(0)
			f.commit(1)
		}
		rows := rowsBetween(0, 0, len(f.entries(0))) + " UNION ALL " + rowsBetween(1, 0, len(f.entries(1)))
		for _, sql := range []string{
			"SELECT tenant, count(DISTINCT n), median(n), sum(CASE WHEN n > 20 THEN 1 ELSE 0 END) FROM live GROUP BY 1",
			"SELECT n % 7, sum(n) / count(*) FROM live GROUP BY 1",
			"SELECT ts, n, tenant FROM live WHERE ts > '1969-01-01' ORDER BY ts DESC, n, tenant LIMIT 25",
		} {
			want := f.plain(sqltest.Query{SQL: "WITH live AS (" + rows + ") " + sql})
			clustertest.Eventually(t, clustertest.Patience, func() error { // Servers read the new rows within moments.
				r := f.ask(sqltest.Query{SQL: sql})
				if err := r.differs(want); err != nil || !r.Scanned {
					return fmt.Errorf("%s\nscanned: %t, %w", sql, r.Scanned, err)
				}
				return nil
			})
		}
	}
}

// Every server has the segment and is cold, so the router comes to the paused one in any order. If that is marked down sooner, the answer is the same.
func TestAScanThatColdServersLeftToAHungOneIsAnswered(t *testing.T) {
	for name, storeIsUp := range map[string]bool{"the store is up": true, "the store is down": false} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.write("large/all.parquet", "SELECT range % 9 AS n FROM range(140000)") // A statement does not wait for so many.
			s.sync("large")
			var replicas []string
			clustertest.Eventually(t, clustertest.Patience, func() error {
				if replicas = s.lines("large")[0].Replicas; len(replicas) < 3 {
					return fmt.Errorf("it is only on %v", replicas)
				}
				return nil
			})
			s.check("SELECT 1") // The gateway now has that version.
			if !storeIsUp {
				s.cluster.Nodes(cluster.Store)[0].Kill()
			}
			hung := s.cluster.Node(replicas[0])
			hung.Pause()
			defer hung.Resume()
			q := sqltest.Query{SQL: "SELECT sum(n) FROM large"}
			r := testkit.Must(post(s.cluster.Manifest().Gateways[0].URL, map[string]any{"sql": q.SQL}))
			if err := r.differs(s.plain(q)); err != nil {
				t.Error(err)
			}
		})
	}
}
