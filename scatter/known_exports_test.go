package scatter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// exportTimesOut streams a table from one sound server, with a timeout of a minute.
// It sizes pieces as a router does: for 2 s, and at most eight times one that has been answered.
func exportTimesOut(t *testing.T, segments, workers int, takes func(placement.SegmentID) time.Duration) bool {
	type work struct {
		scatter.Request
		ran time.Duration
		due time.Time
	}
	f := newFleet(t, source(replicated(segments, 0)...), noHedges)
	f.load.Workers = workers
	f.beat(0)
	q := streamOfAll()
	q.Timeout = time.Minute
	var working []work
	freeAt, size := slices.Repeat([]time.Time{f.now}, workers), 1
	for f.ask(q); !f.Done(); f.End() {
		for f.Release(f.now, size) {
			continue
		}
		for _, request := range f.requests() {
			ran := ms
			for _, id := range request.IDs {
				ran += takes(id)
			}
			slices.SortFunc(freeAt, time.Time.Compare)
			freeAt[0] = f.now.Add(max(freeAt[0].Sub(f.now), 0) + ran)
			working = append(working, work{request, ran, freeAt[0]})
		}
		slices.SortStableFunc(working, func(a, b work) int { return a.due.Compare(b.due) })
		if len(working) == 0 || working[0].due.After(f.Wake()) {
			f.now = f.Wake()
			f.beat(0)
			f.Tick(f.now)
			continue
		}
		next, covered := working[0], len(working[0].IDs)
		f.now, working = next.due, working[1:]
		f.answer(next.Request, next.ran)
		f.Take()
		size = max(1, min(covered*int(2*time.Second)/int(next.ran), max(size, 8*covered)))
	}
	o := f.Outcome()
	if o.Status != scatter.Complete && (o.Missing.Count == 0 || o.Missing.Segments[0].Reason != scatter.Timeout) {
		t.Fatalf("%+v", o)
	}
	return o.Status != scatter.Complete
}

func TestAnExportEndsThoughItsLaterSegmentsAreSlowerThanItsFirst(t *testing.T) {
	slowFrom := func(first placement.SegmentID) func(placement.SegmentID) time.Duration {
		return func(id placement.SegmentID) time.Duration {
			if id >= first && id < first+300 {
				return 500 * ms
			}
			return 0
		}
	}
	if exportTimesOut(t, 900, 4, slowFrom(1)) {
		t.Fatal("it timed out with the slow segments first")
	}
	testkit.KnownBug(t, "after quick segments, an export asks for more slow ones at once than its timeout allows", exportTimesOut(t, 900, 4, slowFrom(601)))
}

func TestAnExportsTimeoutLeavesOutTheWaitBehindItsOwnPieces(t *testing.T) {
	slow := func(placement.SegmentID) time.Duration { return 35 * time.Second }
	if exportTimesOut(t, 4, 4, slow) {
		t.Fatal("it timed out with a worker for each piece")
	}
	testkit.KnownBug(t, "an export's pieces time out while they wait for each other", exportTimesOut(t, 4, 2, slow))
}
