package fitness

import (
	"sync"
	"time"
)

// Stopwatch times a thing that is done again and again. It is safe for concurrent use.
type Stopwatch struct {
	mu    sync.Mutex
	last  time.Duration
	began time.Time // Zero between two tries.
}

// Start begins a try.
func (s *Stopwatch) Start(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began = now
}

// Stop ends the try. One that failed has taken [Never].
func (s *Stopwatch) Stop(now time.Time, worked bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = Never
	if worked {
		s.last = now.Sub(s.began)
	}
	s.began = time.Time{}
}

// Read returns what the last try took, or what the present one has so far if that is more.
// A delay thus shows as it grows, and not only once it is over.
func (s *Stopwatch) Read(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.began.IsZero() {
		return s.last
	}
	return max(s.last, now.Sub(s.began))
}
