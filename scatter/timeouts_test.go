package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// In these tests one server has all the segments, and a query meets its timeout only if it is cut.

// misses runs so many queries, and counts those that are not answered.
func (f *fleet) misses(queries, segments int, timeout time.Duration) (missed int) {
	f.t.Helper()
	q := all
	q.Timeout = timeout
	for range queries {
		if f.run(q); f.Outcome().Status == scatter.Complete {
			f.wantAll(segments)
		} else {
			missed++
		}
	}
	return missed
}

// Queries that differ only in their numbers are one kind, and a number may decide whether an index answers.
func TestCheapQueriesCostNoCostlyOneOfTheirKindItsAnswer(t *testing.T) {
	for _, share := range []int{12, 30} {
		for _, cheapRun := range []int{1, 4, 10} {
			f := newFleet(t, eachOn(share), scatter.Config{})
			f.takes = costly
			f.learn(share)
			missed := 0
			for range 10 {
				f.takes = flat
				missed += f.misses(cheapRun, share, scatter.DefaultTimeout)
				f.takes = costly
				missed += f.misses(5, share, 300*ms)
			}
			if missed > 0 {
				t.Errorf("%d segments, %d cheap queries in a row: %d timed out", share, cheapRun, missed)
			}
		}
	}
}

// The probe asks for the first segment, and the first piece adds only free ones to it.
func TestSegmentsOfUnlikeCostsAreNotKeptTogetherPastATimeout(t *testing.T) {
	const share = 100
	f := newFleet(t, eachOn(share), scatter.Config{})
	f.segmentTakes = func(id placement.SegmentID) time.Duration {
		if id == 1 || id > share/2 {
			return 60 * ms
		}
		return 0
	}
	if missed := f.learn(share).misses(200, share, 300*ms); missed > 0 {
		t.Errorf("%d queries of 200 timed out", missed)
	}
}

func TestAKindThatHasNeverBeenCostlyIsCutOnceItIs(t *testing.T) {
	const share = 30
	f := newFleet(t, eachOn(share), scatter.Config{})
	f.takes = flat
	f.learn(share)
	f.takes = func(_ placement.ServerID, n int) time.Duration { return time.Duration(n) * 300 * ms }
	if missed := f.misses(100, share, scatter.DefaultTimeout); missed > 0 {
		t.Errorf("%d queries of 100 timed out", missed)
	}
}

// turnedCostly is a fleet that has learnt that a request takes 60 ms at any size, and now takes that for each segment.
func turnedCostly(t *testing.T, share int) *fleet {
	f := newFleet(t, eachOn(share), scatter.Config{})
	f.takes = flat
	f.learn(share)
	f.takes = costly
	return f
}

func TestAKindThatTurnsCostlyIsCutThoughItsTimeoutIsFiveSegmentsLong(t *testing.T) {
	for _, share := range []int{8, 12, 30} {
		for timeout := 300 * ms; timeout <= 600*ms; timeout += 50 * ms {
			if missed := turnedCostly(t, share).misses(100, share, timeout); missed > 1 {
				t.Errorf("%d segments in %v: %d queries of 100 timed out", share, timeout, missed)
			}
		}
	}
}

// A running request is cut only once it has taken four times as long as the probe, so here the timeout must teach.
func TestAKindThatTurnsCostlyIsCutThoughItsTimeoutIsFourSegmentsLong(t *testing.T) {
	for _, share := range []int{8, 12, 30} {
		for timeout := 160 * ms; timeout < 300*ms; timeout += 20 * ms {
			if missed := turnedCostly(t, share).misses(100, share, timeout); missed > 2 {
				t.Errorf("%d segments in %v: %d queries of 100 timed out", share, timeout, missed)
			}
		}
	}
}

// A stalled request outlasts its probe as a costly one does, and the pieces then seem to bear that out.
func TestAFewStalledRequestsLeaveNoKindCut(t *testing.T) {
	const share = 12
	f := newFleet(t, eachOn(share), scatter.Config{})
	f.takes = flat
	f.learn(share)
	stalls := 3
	f.takes = func(server placement.ServerID, n int) time.Duration {
		if n < share || stalls == 0 {
			return flat(server, n)
		}
		stalls--
		return 2 * time.Second
	}
	f.misses(100, share, 300*ms)
	testkit.KnownBug(t, "stalled requests leave their kind cut", len(f.asked) > 2)
}
