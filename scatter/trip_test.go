package scatter_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/scatter"
)

// farFleet has three replicas of n segments, and has learnt that a round trip to any takes so long.
func farFleet(t *testing.T, n int, trip time.Duration) *fleet {
	f := newFleet(t, source(replicated(n, 0, 1, 2)...), scatter.Config{HedgeShare: -1}).learn(n)
	f.takeTrips(400, trip)
	return f
}

func (f *fleet) takeTrips(queries int, trip time.Duration) {
	for range queries {
		request := f.ask(firstOf(1)).one()
		f.now = f.now.Add(trip + linear(0, 1))
		f.answer(request, linear(0, 1))
	}
}

func TestARequestMovesOnlyFromAWaitThatOutlastsARoundTrip(t *testing.T) {
	for _, c := range []struct {
		trip, wait time.Duration
		moves      bool
	}{
		{0, 3 * ms, true},
		{10 * ms, 3 * ms, false},
		{10 * ms, 8 * ms, false},
		{10 * ms, 15 * ms, true},
		{time.Second, 30 * ms, true}, // So long a trip is a trouble, which may be over.
	} {
		f := farFleet(t, 1, c.trip)
		request := f.ask(firstOf(1)).one()
		if told := c.wait > request.Terms.Patience; told != c.moves {
			t.Errorf("with a trip of %v, a patience of %v for a wait of %v", c.trip, request.Terms.Patience, c.wait)
		}
		f.Queued(f.now, request.Ticket, c.wait) // A server may say so anyway.
		if moved := len(f.requests()) > 0; moved != c.moves {
			t.Errorf("with a trip of %v and a wait of %v, moved: %v", c.trip, c.wait, moved)
		}
	}
}

func TestNoPieceIsShorterThanARoundTrip(t *testing.T) {
	const segments, trip = 200, 10 * ms // Their work is 40 ms.
	f := farFleet(t, segments, trip)
	f.run(firstOf(segments))
	if far := len(f.asked); far < 2 || far > 6 {
		t.Errorf("%d requests to far servers, want about 4", far)
	}
	f.takeTrips(400, 0)
	f.run(firstOf(segments))
	if near := len(f.asked); near < 12 {
		t.Errorf("%d requests once the servers are near again, want about 18", near)
	}
	f.wantAll(segments)
}
