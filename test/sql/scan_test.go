package sql

import (
	"fmt"
	"testing"
	"time"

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
	for name, storeIsUp := range map[string]bool{"it is marked down": true, "the store is down": false} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.write("large/all.parquet", "SELECT range % 9 AS n FROM range(140000)") // A statement does not wait for so many.
			s.sync("large")
			hung := s.cluster.Node(s.awaitReplicas("large", 3)[0])
			ask := s.askerWithNoStore()
			if !storeIsUp {
				s.cluster.Nodes(cluster.Store)[0].Kill()
			}
			hung.Pause()
			defer hung.Resume()
			if err := ask("SELECT sum(n) FROM large"); err != nil {
				t.Error(err)
			}
		})
	}
}

// The store is down, so only its silence could rule the server out.
func TestAScanWaitsForAPausedServerThatHasASegmentsOnlyReplica(t *testing.T) {
	t.Parallel()
	s := sceneOn(t, cluster.Options{Balancer: true})
	s.write("t/all.parquet", "SELECT range AS n FROM range(10)")
	s.sync("t")
	s.set("t", map[string]string{"replicas": "1"})
	paused := s.cluster.Node(s.awaitReplicas("t", 1)[0])
	ask := s.askerWithNoStore()
	s.cluster.Nodes(cluster.Store)[0].Kill()
	paused.Pause()
	defer paused.Resume()
	defer time.AfterFunc(3*time.Second, paused.Resume).Stop()
	if err := ask("SELECT sum(n) FROM t"); err != nil {
		t.Error(err)
	}
}

// awaitReplicas returns the servers of a table's first segment, once they are so many.
func (s *scene) awaitReplicas(table string, count int) (replicas []string) {
	clustertest.Eventually(s.t, clustertest.Patience, func() error {
		if replicas = s.lines(table)[0].Replicas; len(replicas) != count {
			return fmt.Errorf("it is on %v", replicas)
		}
		return nil
	})
	return replicas
}

// askerWithNoStore brings the gateway to the present version, and returns a check of a statement that needs no more of the store.
func (s *scene) askerWithNoStore() func(sql string) error {
	s.check("SELECT 1")
	return func(sql string) error {
		r := testkit.Must(post(s.cluster.Manifest().Gateways[0].URL, map[string]any{"sql": sql}))
		return r.differs(s.plain(sqltest.Query{SQL: sql}))
	}
}
