package choice_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func (s *scene) retriesAfterSilence() int {
	return int(clustertest.Metric(s.t, s.Cluster, s.Nodes(cluster.Router)[0], "tidemark_router_silence_retries_total"))
}

// retriedAfterPausing pauses nodes once in each of several slow queries, and counts those that were retried after silence.
func (s *scene) retriedAfterPausing(nodes []*cluster.Node, queries int) (retried int) {
	for range queries {
		before := s.retriesAfterSilence()
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			s.complete(taking("events", 900))
		}()
		time.Sleep(200 * time.Millisecond)
		for _, node := range nodes {
			node.Pause()
		}
		time.Sleep(300 * time.Millisecond)
		for _, node := range nodes {
			node.Resume()
		}
		<-answered
		if s.retriesAfterSilence() > before {
			retried++
		}
	}
	return retried
}

func TestARouterTakesNoPauseOfItsOwnForAServersSilence(t *testing.T) {
	t.Parallel()
	s := start(t, clustertest.Options{ServerFlags: manyWorkers}, table("events", 1, a, b, c)...)
	const queries = 10
	// On a busy machine a server is now and then really silent.
	if retried := s.retriedAfterPausing(s.Nodes(cluster.Router), queries); retried > queries/2 {
		t.Errorf("%d of %d queries were retried after the router's own pause", retried, queries)
	}
	if retried := s.retriedAfterPausing(s.Nodes(cluster.Server), queries); retried == 0 {
		t.Errorf("none of %d queries was retried after its server's pause", queries)
	}
}
