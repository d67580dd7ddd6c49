package feedsim

import (
	"flag"
	"maps"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

var (
	schedules = flag.Int("schedules", 2000, "how many schedules to run")
	onlySeed  = flag.Int("seed", -1, "run just this schedule, with a trace")
)

func TestPromisesHoldInEverySchedule(t *testing.T) {
	if *onlySeed >= 0 {
		if err := simulate(uint64(*onlySeed), noBug, t.Logf).violation; err != nil {
			t.Fatal(err)
		}
		return
	}
	clustertest.Reserve(t) // so as not to starve the real clusters of other packages
	var (
		mu      sync.Mutex
		seen    = tally{}
		running sync.WaitGroup
		workers = min(runtime.GOMAXPROCS(0), 6)
	)
	for worker := range workers {
		running.Go(func() {
			for seed := worker; seed < *schedules; seed += workers {
				w := simulate(uint64(seed), noBug, nil)
				if w.violation != nil {
					t.Errorf("seed %d: %v", seed, w.violation)
				}
				mu.Lock()
				for what, n := range w.seen {
					seen[what] += n
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	t.Log(seen)
	for _, what := range []string{"2 s check", "stale answer", "repair", "overdue", "forged checkpoint", "checkpoint from a peer", "restore", "excerpt", "packed batch", "hold put off"} {
		if seen[what] < *schedules/20 {
			t.Errorf("only %d cases of %q in %d schedules", seen[what], what, *schedules)
		}
	}
}

// Only at thousands of changes a second do a member's frames count as a backlog,
// which is a follower's reason to stay with it.
func TestPromisesHoldUnderHeavyChange(t *testing.T) {
	heavy := func(w *world) { w.burst, w.keep = 600, 100_000 }
	for seed := range uint64(*schedules / 200) {
		if err := simulate(seed, noBug, nil, heavy).violation; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	for seed := range uint64(10) {
		a, b := simulate(seed, noBug, nil), simulate(seed, noBug, nil)
		if a.count != b.count || a.store.log.Position != b.store.log.Position || !maps.Equal(a.seen, b.seen) {
			t.Errorf("seed %d ran %d events and then %d", seed, a.count, b.count)
		}
	}
}

// A bug is a mistake that such systems have made. Each is planted by changing what
// a state machine is told, so the product carries no hooks for it.
type bug string

const (
	noBug            bug = ""
	freshOnReceipt   bug = "an answer proves freshness as of its arrival"
	readsLocally     bug = "a member answers from its own copy"
	reusesRead       bug = "a member answers from a read begun before the question"
	clockStops       bug = "the clock stops during a pause"
	neverLeaves      bug = "a follower stays with its member while that lives"
	trustsCheckpoint bug = "a checkpoint is not checked against the store's digest"
	ignoresHold      bug = "the log is not held during a transfer"
	forgetsAcks      bug = "a survey misses what was acknowledged"
)

func TestPlantedBugsAreCaught(t *testing.T) {
	for planted, check := range map[bug]string{
		freshOnReceipt: "age", readsLocally: "barrier", reusesRead: "age", clockStops: "stale|age",
		neverLeaves: "lag", trustsCheckpoint: "content", ignoresHold: "recovery", forgetsAcks: "hold",
	} {
		t.Run(string(planted), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2000) {
				if err := simulate(seed, planted, nil, func(w *world) { w.only = check }).violation; err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Errorf("no schedule failed the check %q", check)
		})
	}
}

// Time is simulated, so this holds the shape of the tree, whatever the machine.
func TestACrowdOfEmptyFollowersIsReadyInLogarithmicTime(t *testing.T) {
	for _, c := range []struct {
		members, followers int
		transfer           time.Duration
		rounds             time.Duration
	}{{3, 40, second, 4}, {5, 40, second, 4}, {3, 300, second, 6}, {3, 40, 8 * second, 4}} {
		w := newWorld(1, c.members, c.followers, noBug)
		w.transferTime, w.keep = c.transfer, 4
		w.run(100 * ms)
		took := w.converge(c.rounds * (c.transfer + 400*ms))
		sent := w.seen["checkpoint from the store"]
		if w.violation != nil || sent > 2 || sent+w.seen["checkpoint from a peer"] != c.followers {
			t.Errorf("%+v: %v, with %v", c, w.violation, w.seen)
		}
		t.Logf("%+v: ready in %v; the store sent %d", c, took, sent)
	}
}
