package balance

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAShardsServerThatIsLowOnDiskGetsNoNewSegments(t *testing.T) {
	w, p := newWorld(t, plain(4)...), newPlanner()
	w.fill("t", 40, ring(4, 2))
	w.set("t", "replicas=2 group_size=2")
	w.settle(p)
	allLow(p, 1)
	w.fill("t", 4, func(i int) []serverID { return []serverID{1 + serverID(i%3), 1 + serverID((i+1)%3)} })
	before := w.weights()[0]
	w.settle(p)
	testkit.KnownBug(t, "the balancer moves new segments to their shard's server, though it is low on disk", w.weights()[0] > before)
}
