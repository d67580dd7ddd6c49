package router

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/query/admit"
	"github.com/tidemark/tidemark/internal/query/fair"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARouterThatFollowsOneTableSaysThatItsWatcherHasDied(t *testing.T) {
	all, afterTheLease := markedTables(synced.Trouble{}), time.Unix(3600, 0)
	if behind(new(synced.Memo), all, all, "watched", afterTheLease) == nil {
		t.Fatal("a router with every table says nothing either")
	}
	narrow := all.Only([]string{"watched"})
	testkit.KnownBug(t, "a router with --tables misses the death of a watcher whose lease is in another table", behind(new(synced.Memo), narrow, narrow, "watched", afterTheLease) == nil)
}

func TestOneClientsExportsLeaveAStreamForAnother(t *testing.T) {
	const memory = 128 << 20
	r := &Router{cfg: Config{Memory: memory}, memory: admit.NewPool(memory, memoryMultiple), metrics: newMetrics(prometheus.NewRegistry())}
	begin := func(client uint32) bool {
		j := r.newJob()
		j.flow = fair.FlowOf("events", client, 0)
		s := &stream{job: j}
		if !s.takeRoom() {
			r.streamRooms.Add(-streamRoom) // As the stream does when it stops.
			return false
		}
		return true
	}
	const greedy, other = 1, 2
	open := 0
	for begin(greedy) {
		open++
	}
	if open < 2 {
		t.Fatalf("the first client got %d streams", open)
	}
	testkit.KnownBug(t, "one client's open exports take every stream", !begin(other))
}
