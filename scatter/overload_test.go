package scatter_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/backlog"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// A small request on a quick server and a large one on a slow server look as if segments
// cost much. Pieces that are cut on that belief each pay the slow server's whole fixed cost.
func TestServersOfUnlikeSpeedsDoNotMultiplyAQuerysWork(t *testing.T) {
	const servers, quick, segments = 8, 3, 2000
	const seeds, queries = 10, 1000
	total := 0
	for seed := range uint64(seeds) {
		chance := rand.New(rand.NewPCG(seed, 0))
		var placed []placement.Segment
		for _, id := range upTo(segments) {
			first := placement.ServerID(chance.IntN(servers))
			second := (first + 1 + placement.ServerID(chance.IntN(servers-1))) % servers
			placed = append(placed, segment(id, min(first, second), max(first, second)))
		}
		f := newFleet(t, source(placed...), noHedges)
		f.takes = func(server placement.ServerID, n int) time.Duration {
			took := 7*ms + time.Duration(n)*5*time.Microsecond
			if server < quick {
				took = 200*time.Microsecond + time.Duration(n)*time.Microsecond
			}
			return time.Duration(float64(took) * math.Exp(0.3*chance.NormFloat64()))
		}
		var meters [servers]*backlog.Queue[int]
		for i := range meters {
			meters[i] = backlog.New[int](backlog.Config{Workers: 4})
		}
		f.loadAfter = func(request scatter.Request, ran time.Duration) scatter.Load {
			meter, it := meters[request.Server], &backlog.Item[int]{Terms: request.Terms}
			meter.Add(f.now.Add(-ran), it)
			return meter.Remove(f.now, it, true).Load
		}
		for range queries {
			f.run(firstOf([]int{segments, 240, 70, 10, 2}[chance.IntN(5)]))
			total += len(f.asked)
			f.now = f.now.Add(time.Duration(chance.ExpFloat64() * float64(50*ms)))
		}
	}
	// No query gains from more than one request to each server.
	if total > seeds*queries*servers {
		t.Errorf("%d queries made %d requests", seeds*queries, total)
	}
}

// Cutting then adds work just where there is too much, and the longer queues have more requests cut.
func TestAWaitThatWasNotForeseenHasNoQueryCut(t *testing.T) {
	const segments = 400
	f := newFleet(t, source(replicated(segments, 0)...), noHedges)
	var stalledUntil time.Time
	f.takes = func(_ placement.ServerID, n int) time.Duration {
		f.load.Wait = max(stalledUntil.Sub(f.now), 0)
		return 7*ms + time.Duration(n)*5*time.Microsecond
	}
	for range 10 {
		f.learn(segments)
	}
	stalledUntil = f.now.Add(300 * ms)
	for i := range 20 {
		if f.run(all); len(f.asked) > 2 { // One may be a probe.
			t.Errorf("query %d made %d requests", i, len(f.asked))
		}
	}
}

func TestARefusalForOverloadNamesTheFullServer(t *testing.T) {
	f := newFleet(t, source(replicated(4, 3)...), noHedges)
	f.ask(all)
	f.Full(f.now, f.one().Ticket)
	if o := f.Outcome(); o.Reason != scatter.Overloaded || !strings.Contains(o.Message, "server s3 ") {
		t.Fatalf("%+v", o)
	}
}
