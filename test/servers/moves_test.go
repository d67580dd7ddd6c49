package servers

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestMovingTheOnlyReplicaToASlowServerIsCompleteThroughout(t *testing.T) {
	s := start(t, 1, 2, segment(0, 0))
	s.keepQuerying()
	s.delayLoads(1, 2*time.Second)
	began := time.Now()
	clustertest.Apply(t, s.Cluster, move(0, 0, 1))
	s.must(is("the target holds", s.holds(1), "[s0]"))
	s.awaitHolds(0, "[]")
	if took := time.Since(began); took < 2*time.Second+grace {
		t.Errorf("the source unloaded %v after the move began, before the load and the grace period were over", took)
	}
}

func TestMoveToAServerThatNeverConfirmsChangesNothingAndIsCleanedUp(t *testing.T) {
	s := start(t, 1, 2, segment(0, 0))
	s.keepQuerying()
	s.delayLoads(1, 8*time.Second)
	before := s.head()
	if status, reply := s.attempt(move(0, 0, 1)); status != http.StatusServiceUnavailable {
		t.Fatalf("the move gave %d %s", status, reply)
	}
	s.awaitHolds(1, "[s0]")
	s.awaitHolds(1, "[]")
	s.must(is("new versions", s.logAfter(before), "[]"))
	s.must(is("the source holds", s.holds(0), "[s0]"))
}

func TestTargetWipedAfterItConfirmsNeverCostsTheOnlyCopy(t *testing.T) {
	s := start(t, 1, 3, segment(0, 0), segment(1, 0))
	s.keepQuerying()
	// The second move holds the commit back while the first one's target is wiped.
	s.delayLoads(2, 4*time.Second)
	// It must never confirm again, since a change waits anew for a server that has lost its session. Package sim bounds that wait.
	s.server(1).Configure(func(o *cluster.NodeOptions) { o.Flags = []string{"--load-delay", "1h"} })
	statuses := make(chan int, 1)
	go func() {
		status, _ := s.attempt(move(0, 0, 1), move(1, 0, 2))
		statuses <- status
	}()
	s.awaitHolds(1, "[s0]")
	s.must(s.server(1).Wipe())
	s.restart(s.server(1))
	if status := <-statuses; status != http.StatusServiceUnavailable {
		t.Fatalf("the move gave %d", status)
	}
	s.awaitHolds(2, "[s1]")
	s.awaitHolds(2, "[]") // A whole grace period has passed.
	s.must(is("the source holds", s.holds(0), "[s0 s1]"))
}

func TestReplicaThatMovesAwayAndBackWithinTheGracePeriodIsNeverUnloaded(t *testing.T) {
	s := start(t, 1, 2, segment(0, 0))
	s.keepQuerying()
	clustertest.Apply(t, s.Cluster, move(0, 0, 1))
	s.delayLoads(0, time.Hour) // So only the copy that it already has will do.
	// The sequencer that orders it back is not the one that released it.
	leader, err := s.Leader(t.Context())
	s.must(err)
	leader.Kill()
	clustertest.Apply(t, s.Cluster, move(0, 1, 0))
	s.awaitHolds(1, "[]")
	s.must(is("the first server holds", s.holds(0), "[s0]"))
}

func TestReplicaSetOfflineStaysOfflineThroughRestartsAndWipes(t *testing.T) {
	s := start(t, 1, 2, segment(0, 0, 1), segment(1, 0, 1))
	s.keepQuerying()
	op := client.Op{Op: client.OpReplica, Segment: client.Segment{Table: table, Name: "s0"}, Server: name(0), State: client.Offline}
	clustertest.Apply(t, s.Cluster, op)
	s.must(s.server(0).Wipe())
	s.slowFromNextStart(0)
	s.restart(s.server(0))
	s.must(is("offline", s.offline(), "[s0 s1]"))
	s.awaitHolds(0, "[s0 s1]")
	s.eventually(func() error { return is("offline", s.offline(), "[s0]") })
	op.State = client.Online
	clustertest.Apply(t, s.Cluster, op)
	s.must(is("offline", s.offline(), "[]"))
}

func TestAddThatLoadsForLongerThanTheConfirmTimeoutSucceedsWhenRepeated(t *testing.T) {
	s := start(t, 0, 1, segment(0, 0))
	s.delayLoads(0, 8*time.Second)
	change := client.Change{ID: "slow", Ops: []client.Op{{Op: client.OpAdd, Segment: segment(1, 0)}}}
	if status, reply := s.post(s.Node("store:0").URL+"/v1/changes", change); status != http.StatusServiceUnavailable {
		t.Fatalf("the first attempt gave %d %s", status, reply)
	}
	s.awaitHolds(0, "[s0 s1]")
	// Under a new id the segment would have to be loaded all over again.
	if status, reply := s.post(s.Node("store:0").URL+"/v1/changes", change); status != http.StatusOK {
		t.Fatalf("the second attempt gave %d %s", status, reply)
	}
}
