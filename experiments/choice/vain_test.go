package main

import (
	"flag"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/scatter"
)

var firstStory = flag.Int("first-story", 0, "seed of the first story of trouble")

// Every other query is of a kind that takes 60 ms more for a request of any size, as the lab's crowds do.
// In every other story a third of the servers are spared that, as the lab's engines are.
func TestNoTroubleLeavesQueriesCutInVainUntilServersAreFull(t *testing.T) {
	const delay = 60 * time.Millisecond
	stories := 200
	if testing.Short() || raceDetector {
		stories = 20
	}
	sc := storyScene()
	fleet, flat := testkit.Must(newFleet(sc.spec("groups"), 0)), []byte(`"flat"`)

	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	var missed int
	var p95, p99 float64
	for seed := *firstStory; seed < *firstStory+stories; seed++ {
		group.Go(func() error {
			s := newStory(sc, fleet, seed)
			for _, server := range s.servers[seed%2*len(s.servers)/3:] {
				server.delays = map[uint64]time.Duration{scatter.KindOf(flat): delay}
			}
			queries := sc.queries(fleet, seed, calmRate)
			names := s.drawTroubles(slices.Clone(queries)) // A flood is sized by the model alone.
			for i := 1; i < len(queries); i += 2 {
				queries[i].Payload = flat
			}
			after := judge(s.run(queries, testkit.Must(sc.demand(fleet, s.model, queries))))
			if after.missed > 0 {
				t.Errorf("seed %d, %s: %v", seed, names, after)
			}
			mu.Lock()
			defer mu.Unlock()
			missed += after.missed
			p95 += min(after.p95, millis(scatter.DefaultTimeout)) / float64(stories)
			p99 += min(after.p99, millis(scatter.DefaultTimeout)) / float64(stories)
			return nil
		})
	}
	_ = group.Wait() // None returns an error.
	t.Logf("after %d stories, %d queries were missed; the mean p95 was %.0f ms, and the mean p99 %.0f", stories, missed, p95, p99)
	if stories >= 200 && p99 > 4*millis(delay) { // The mean of fewer is mostly chance.
		t.Error("that is over four times what a request takes")
	}
}
