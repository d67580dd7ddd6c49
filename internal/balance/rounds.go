package balance

import (
	"fmt"
	"time"
)

// phase is what a round spends time on.
type phase int

const (
	following  phase = iota // Waiting for a fresh snapshot.
	hearing                 // Getting the heat, and giving the status.
	planning                // The balancer's own work.
	committing              // Waiting for its changes.
	phases
)

// round is how long each phase of one took.
type round [phases]time.Duration

func (r round) total() (sum time.Duration) {
	for _, took := range r {
		sum += took
	}
	return sum
}

// MarshalText is for the log.
func (r round) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "following %d ms, hearing %d, planning %d, committing %d",
		r[following].Milliseconds(), r[hearing].Milliseconds(), r[planning].Milliseconds(), r[committing].Milliseconds()), nil
}

// rounds times a run's rounds, since new heat waits for the one under way.
type rounds struct {
	current, slowest round
	marked           time.Time
}

func (r *rounds) begin() {
	if r.current.total() > r.slowest.total() {
		r.slowest = r.current
	}
	r.current = round{}
	r.marked = time.Now()
}

// end gives a phase the time since the last one ended.
func (r *rounds) end(p phase) {
	now := time.Now()
	r.current[p] += now.Sub(r.marked)
	r.marked = now
}

// takeSlowest returns the slowest round that has ended since the last call.
func (r *rounds) takeSlowest() round {
	slowest := r.slowest
	r.slowest = round{}
	return slowest
}
