package scatter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// eachOn returns segments 1 and up, of which server i has the only replica of counts[i].
func eachOn(counts ...int) *memory {
	var segments []placement.Segment
	for server, n := range counts {
		for range n {
			segments = append(segments, segment(uint64(len(segments)+1), placement.ServerID(server)))
		}
	}
	return source(segments...)
}

func TestRequestsThatTakeAsLongAtAnySizeAreNotCutForOneQuickServer(t *testing.T) {
	for _, share := range []int{8, 6, 4} { // Under 8 there are no probes.
		f := newFleet(t, eachOn(share, share, share, 1), scatter.Config{})
		f.takes = func(server placement.ServerID, _ int) time.Duration {
			if server == 3 {
				return 2 * ms
			}
			return 60 * ms
		}
		const queries = 500
		requests := 0
		for range queries {
			f.run(all)
			requests += f.wantAll(3*share + 1).Requests
		}
		if requests > queries*9/2 {
			t.Errorf("with shares of %d, %d queries took %d requests, where 4 each would do", share, queries, requests)
		}
	}
}

func TestAQueuedRequestIsNotCutOnTheWordOfAnotherServer(t *testing.T) {
	f := newFleet(t, eachOn(16, 16), noHedges)
	f.beat(0, 1)
	first := f.ask(all).requests()
	queued := first[slices.IndexFunc(first, func(r scatter.Request) bool { return r.Server == 1 })]
	f.Queued(f.now, queued.Ticket, 100*ms)
	probed := false
	for end := f.now.Add(time.Second); f.now.Before(end); {
		f.now = f.now.Add(10 * ms)
		f.beat(0, 1)
		f.Tick(f.now)
		for _, request := range f.requests() {
			if request.Server == 0 {
				probed = true
				f.answer(request, ms)
			}
		}
	}
	if !probed || !f.Awaits(queued.Ticket) {
		t.Errorf("the other server was probed: %v; the queued request kept its place: %v", probed, f.Awaits(queued.Ticket))
	}
}

func TestAnImpatientQueryRestsNoServerForOthers(t *testing.T) {
	f := newFleet(t, source(segment(1, 0, 1)), scatter.Config{})
	f.takes = func(placement.ServerID, int) time.Duration { return 30 * ms }
	f.learn(1)
	patient := firstOf(1)
	patient.Affinity = "a key"
	f.run(patient)
	usual := f.asked[0].Server

	impatient := patient
	impatient.Timeout = 15 * ms
	f.run(impatient)
	if f.run(patient); f.asked[0].Server != usual {
		t.Error("a server that was on time was avoided")
	}
}

// afterNarrowQueries returns a fleet whose requests take 60 ms at any size, and a query of all its segments.
// That kind has been seen only on one segment, and after a cheap kind.
func afterNarrowQueries(t *testing.T, share int, cheap time.Duration) (*fleet, scatter.Query) {
	f, narrow, wide := newFleet(t, eachOn(share, share, share), scatter.Config{}), firstOf(1), all
	f.takes = func(placement.ServerID, int) time.Duration { return cheap }
	for range 120 {
		f.run(narrow)
	}
	f.takes = func(placement.ServerID, int) time.Duration { return 60 * ms }
	narrow.Kind, wide.Kind = 7, 7
	for range 60 {
		f.run(narrow)
	}
	return f, wide
}

// Requests of one segment cannot show that a larger one would take no longer.
func TestAKindFirstSeenOnSingleSegmentsIsNotCutInVainForEver(t *testing.T) {
	for _, share := range []int{12, 40} {
		f, wide := afterNarrowQueries(t, share, 2*ms)
		for i := range 100 {
			if took := f.run(wide); took > 60*ms {
				t.Fatalf("with shares of %d, query %d took %v in %d requests", share, i, took, len(f.asked))
			}
			f.wantAll(3 * share)
		}
	}
}

func costly(_ placement.ServerID, n int) time.Duration { return time.Duration(n) * 60 * ms }

func flat(placement.ServerID, int) time.Duration { return 60 * ms }

// A piece of one segment takes 60 ms both before and after, so no piece shows the change.
func TestQueriesAreNoLongerCutOnceTheirSegmentsCostNothing(t *testing.T) {
	for _, share := range []int{6, 12, 40} {
		f := newFleet(t, eachOn(share, share, share), scatter.Config{})
		f.takes = costly
		f.learn(3 * share)
		f.takes = flat
		slow := 0
		for range 100 {
			if f.run(all) > 60*ms {
				slow++
			}
			f.wantAll(3 * share)
		}
		if slow > 5 {
			t.Errorf("with shares of %d, %d queries of 100 were slowed by cutting", share, slow)
		}
	}
}

func TestQueriesAreCutAgainOnceOnlyThatMeetsTheirTimeout(t *testing.T) {
	const share = 12
	f, q := newFleet(t, eachOn(share), scatter.Config{}), all
	f.takes = costly
	f.learn(share)
	f.takes = flat
	for range 10 {
		f.run(q)
	}
	f.takes, q.Timeout = costly, 600*ms
	for range 50 {
		f.run(q)
		f.wantAll(share)
	}
}

func TestALongQueryIsNotCutBecauseOneServerIsSlow(t *testing.T) {
	const share = 26
	f := newFleet(t, eachOn(share, share, share), scatter.Config{})
	f.takes = func(placement.ServerID, int) time.Duration { return ms }
	f.learn(3 * share)
	f.takes = func(server placement.ServerID, _ int) time.Duration {
		if server == 2 {
			return 4500 * ms
		}
		return time.Second
	}
	q := all
	q.Timeout = time.Minute
	if took := f.run(q); took > 4500*ms {
		t.Errorf("it took %v in %d requests", took, len(f.asked))
	}
	f.wantAll(3 * share)
}

func TestCostlySegmentsStayCutApartAtLittleCost(t *testing.T) {
	const share, queries = 40, 100
	f := newFleet(t, eachOn(share), scatter.Config{})
	f.takes = func(_ placement.ServerID, n int) time.Duration { return ms + time.Duration(n)*60*ms }
	f.learn(share)
	segments := 0
	for i := range queries {
		if took := f.run(all); took > 700*ms {
			t.Fatalf("query %d took %v in %d requests", i, took, len(f.asked))
		}
		f.wantAll(share)
		for _, request := range f.asked {
			segments += len(request.IDs)
		}
	}
	if segments > queries*share*21/20 {
		t.Errorf("%d queries of %d segments asked for %d", queries, share, segments)
	}
}

// Server 0 falls silent. Server 1 has the first segments too, but no server has its last pieces.
func TestAPieceWithNoOtherReplicaHoldsUpNoPieceThatHasOne(t *testing.T) {
	const count, shared = 480, 400
	f := newFleet(t, source(slices.Concat(replicated(shared, 0, 1), replicated(count, 0)[shared:])...), noHedges).learn(count)
	f.c.Heard(f.now, 1, &scatter.Load{Wait: 50 * ms, Pace: 1, Workers: 4}, false)
	q := all
	q.AllowPartial = true
	for f.ask(q); !f.Done(); {
		requests := f.requests()
		for _, request := range requests {
			if request.Server == 1 {
				f.answer(request, linear(1, len(request.IDs)))
			}
		}
		if len(requests) == 0 {
			f.now = f.Wake()
			f.Tick(f.now)
		}
	}
	if missing := f.Outcome().Missing.Count; missing != count-shared {
		t.Errorf("%d segments are missing, and only %d have no sound replica", missing, count-shared)
	}
}
