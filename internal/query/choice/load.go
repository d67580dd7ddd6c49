// Package choice holds what a router has learnt about its servers and queries,
// from which package scatter chooses replicas. It has no clock and does no I/O.
//
//	servers' replies ──▶ Servers: how long each would keep a request waiting, and its pace
//	                 └─▶ Tables:  what a request costs, the budget for hedges, and which replicas fail
package choice

import "time"

// Load is what a server says of itself with every reply. A router sees a small
// share of a server's requests, so it could not work this out alone.
type Load struct {
	// Wait is how long a request that arrived now would wait for a worker.
	Wait time.Duration
	// UsualWait has a place in the protocol, and is neither set nor read.
	UsualWait time.Duration
	// Pace is the time that requests have lately taken, over the time that
	// routers expected. It is 1 for an ordinary server, and 3 for one at a third of the speed.
	Pace float32
	// Busy is the share of its workers' time that was lately in use, from 0 to 1.
	Busy float32
	// Workers is how many requests it runs at once, and Requests how many it has in hand.
	Workers, Requests int
}

// Reports come from other programs. These bounds keep one absurd figure from making an
// estimate negative, infinite or not a number, from which it would never come back.
const (
	// Longest bounds every time that enters an estimate.
	Longest = time.Hour
	// LeastPace bounds Load.Pace from below.
	LeastPace = 0.01
	// MostPace bounds it from above. That is slow enough to be avoided, and ten sound requests undo it.
	MostPace = 32
)

func bounded(d time.Duration) time.Duration { return min(max(d, 0), Longest) }

func boundedPace(pace float32) float32 {
	if pace > 0 {
		return min(max(pace, LeastPace), MostPace)
	}
	return 1 // It was left out, or is not a number.
}

// Report is a server's account of one request, and of itself.
type Report struct {
	Load
	// Queued is how long the request waited for a worker, or is expected to.
	// Ran is how long it had one.
	Queued, Ran time.Duration
	// Progress is the least among the growing replicas that it read, in epoch milliseconds, or 0 for none.
	Progress int64
}

// MostYield bounds Terms.Yield.
const MostYield = 500 * time.Millisecond

// Terms are what a router tells a server about a request, so that the server can
// order its queue and estimate waits without knowing what the query means.
type Terms struct {
	// Expect is the time that an ordinary server would take, with Handling. Zero is unknown.
	Expect time.Duration
	// Yield is how much later another request may arrive and still go first.
	Yield time.Duration
	// Patience is the longest expected wait that the server keeps to itself.
	// Zero means that it never says.
	Patience time.Duration
}

// Priority ranks a query against others that wait for the same server.
type Priority int8

// The priorities.
const (
	Low Priority = iota - 1
	Normal
	High
)
