package choice

import (
	"sync/atomic"
	"time"
)

// firstTransit is generous, so that a router that knows nothing yet does not hedge everything.
const firstTransit = 4 * time.Millisecond

// A trip under leastTrip counts as none. Tuning was chosen on such networks, and already allows for it.
const leastTrip = time.Millisecond

// network estimates the time that a request spends outside its server's queue and workers:
// on the network, and waiting for either end's loop. Its steps are relative, so the same rule suits any network.
type network struct {
	transit atomic.Int64 // less firstTransit
	trip    atomic.Int64
}

// Transit returns about the 95th percentile of that time. It says when a request is late.
func (n *network) Transit() time.Duration { return firstTransit + time.Duration(n.transit.Load()) }

// Trip returns about its median, which is what one more round of requests would add to a query.
// It is at most LeastLag, so that a trouble which has passed cannot keep long requests from being cut or moved.
func (n *network) Trip() time.Duration {
	if trip := time.Duration(n.trip.Load()); trip >= leastTrip {
		return trip
	}
	return 0
}

// SawTransit takes in one request's time.
func (n *network) SawTransit(took time.Duration) {
	// Transit steps up 19 times as far as down, so it settles where one request in 20 is slower.
	const transitStep, tripStep = 256, 32
	switch usual := n.Transit(); {
	case took > usual:
		n.transit.Add(int64(19 * usual / transitStep))
	case usual > Handling:
		n.transit.Add(-int64(usual / transitStep))
	}
	switch trip := time.Duration(n.trip.Load()); {
	case took > trip:
		n.trip.Store(int64(min(trip+max(trip, Handling)/tripStep, LeastLag)))
	case trip >= tripStep:
		n.trip.Store(int64(trip - trip/tripStep))
	}
}
